package collector

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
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
	lengthy.Test(t)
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

func TestALinkThatIsUpDoesNotStandInForASignalThatHasStopped(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]string{"a link": ",link_up=1", "a probe": ",probe_success=1", "a delay": ",rtt_ms=20"}, func(t *testing.T, data, up string) {
		b := newBench(t, data, assignment(0, names(0, 2)))
		b.pollTwo(30, window, withLight+up, withLight)
		wantLetters(t, b.pollTwo(10, window, withoutLight+up, withLight), `\.{0,4}\?+`)
		b.wantExplained("L0", "rx_power_dbm: it has stopped")
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 2)))
		wantLetters(t, b.pollTwo(10, window, withoutLight+up, withLight), `\?+`)
		wantLetters(t, b.pollTwo(10, window, withLight+up, withLight), `\??\.+`)
	})
}

func TestASignalWhoseUnchangedValuesAreLeftOutBlindsNoLineThatIsUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		for poll := range 90 {
			moving := fmt.Sprintf("link_up=1,rx_power_dbm=-20.%d", poll%2)
			heartbeat := poll%20 == 9
			b.pollTwo(1, window, pick(poll < 30 || heartbeat, moving, "link_up=1"), moving)
		}
		wantLetters(t, story(b.sent(), 0), `\?{0,2}\.+`)
	})
}

func TestKnownIssueAGaugeThatStopsMayLeaveItsLineHealthy(t *testing.T) {
	eachCase(t, map[string]struct{ gauge, link, others string }{
		"it is undeclared, and its link is up": {",level=20", ",link_up=1", ",level=20"},
		"it stops on every line":               {",rx_power_dbm=-20", "", ""},
	}, func(t *testing.T, _ string, c struct{ gauge, link, others string }) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.pollTwo(30, window, withoutLight+c.gauge+c.link, withoutLight+c.gauge)
		got := b.pollTwo(10, window, withoutLight+c.link, withoutLight+c.others)
		knownbug.Shows(t, strings.HasSuffix(got, "."), "a line whose gauge is unknown reads %s", got)
	})
}

// L1 is polled, or its subscription has reconnected.
func TestAnotherLinesRepeatsDoNotBlindOneThatLeavesThemOut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		for poll := range 50 {
			b.pollTwo(1, window, pick(poll < 30, fmt.Sprintf("link_up=1,rx_power_dbm=-20.%d", poll%2), "link_up=1"), withLight)
		}
		wantLetters(t, story(b.sent(), 0), `\?{0,2}\.+`)
	})
}

func TestAStoppedSignalIsStillMissedAfterARestart(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 2)))
		b.pollTwo(30, window, withLight+",link_up=1", withLight)
		b.pollTwo(10, window, "link_up=1", withLight)
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 2)))
		for poll := range 9 {
			b.pollTwo(1, window, "link_up=1", fmt.Sprintf("rx_power_dbm=-20.0%d", poll+1))
		}
		wantLetters(t, story(b.sent(), 0), `\?+`)
	})
}

// afterNoisyLight returns the story of a line once its light has stopped. That repeats itself once in 40 polls, as one in steps of 0.01 dB may.
func afterNoisyLight(t *testing.T, polls int, every time.Duration) string {
	b := newBench(t, "", assignment(0, names(0, 2)))
	for poll := range polls {
		b.pollTwo(1, every, fmt.Sprintf("link_up=1,rx_power_dbm=-20.0%d", (poll-poll/40)%7), withLight)
	}
	return b.pollTwo(10, every, "link_up=1", withLight)
}

func TestANoisyLightThatStopsIsMissed(t *testing.T) {
	eachCase(t, lightPolls, func(t *testing.T, _ string, every time.Duration) {
		wantLetters(t, afterNoisyLight(t, 100, every), `\.{0,18}\?+`)
	})
}

func TestKnownIssueANoisyLightThatStopsInItsFirstPollsLeavesItsLineHealthy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		got := afterNoisyLight(t, 50, window)
		knownbug.Shows(t, strings.HasSuffix(got, "."), "a line whose light is unknown reads %s", got)
	})
}

func TestANoisyLightWhoseUnchangedValuesAreLeftOutIsNotMissed(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]float64{"seldom": 0.03, "at times": 0.1, "often": 0.5}, func(t *testing.T, _ string, unchanged float64) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		for level, poll := 0, 0; poll < 1000; poll++ {
			own := "link_up=1"
			if b.random.Float64() >= unchanged {
				level = (level + 1 + b.random.IntN(6)) % 7
				own += fmt.Sprintf(",rx_power_dbm=-20.0%d", level)
			}
			b.write("port,line=L0 %s\nport,line=L1 %s", own, withLight)
			time.Sleep(window)
		}
		wantLetters(t, story(b.sent(), 0), `\?{0,2}\.+`)
	})
}
