package collector

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

const withLight, withoutLight = "ifInErrors=7,rx_power_dbm=-20", "ifInErrors=7"

// pollTwo writes some fields of L0 and others of L1 at each poll, and returns the story of L0 meanwhile.
func (b *bench) pollTwo(polls int, every time.Duration, own, others string) string {
	before := len(b.sent())
	for range polls {
		b.write("port,line=L0 %s\nport,line=L1 %s", own, others)
		time.Sleep(every)
	}
	return story(b.sent()[before:], 0)
}

func TestALineIsBlindOnceItsOnlySeriesOfAGaugeStops(t *testing.T) {
	eachCase(t, map[string]time.Duration{"fast": window / 2, "each window": window, "slow": time.Minute}, func(t *testing.T, _ string, every time.Duration) {
		data, duty := t.TempDir(), assignment(0, names(0, 2))
		b := newBench(t, data, duty)
		b.pollTwo(60, every, withLight, withLight)
		wantLetters(t, b.pollTwo(20, every, withoutLight, withLight), `\.{0,10}\?{5,}`)
		b.wantExplained("L0", "rx_power_dbm: it has stopped")
		b.stop()
		b = newBench(t, data, duty)
		wantLetters(t, b.pollTwo(10, every, withoutLight, withLight), `\?+`)
		wantLetters(t, b.pollTwo(10, every, withLight, withLight), `\??\.+`)
		wantLetters(t, b.pollTwo(20, every, withoutLight, withLight), `\.*\?+`)
		b.acceptNow(0)
		wantLetters(t, b.pollTwo(60, every, withoutLight, withLight), `\?*\.+`)
	})
}

func TestAGaugeThatIsRenamedOnEveryLineBlindsNone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, renamed := newBench(t, "", assignment(0, names(0, 2))), withoutLight+",light_dbm=-20"
		b.pollTwo(30, window, withLight, withLight)
		wantLetters(t, b.pollTwo(50, window, renamed, renamed), `\.+`)
	})
}

func TestKnownIssueAGaugeThatStopsMayLeaveItsLineHealthy(t *testing.T) {
	eachCase(t, map[string]struct{ link, others string }{
		"its link is up":         {",link_up=1", withLight},
		"it stops on every line": {"", withoutLight},
	}, func(t *testing.T, _ string, c struct{ link, others string }) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.pollTwo(30, window, withLight+c.link, withLight)
		got := b.pollTwo(10, window, withoutLight+c.link, c.others)
		knownbug.Shows(t, strings.HasSuffix(got, "."), "a line whose light is unknown reads %s", got)
	})
}
