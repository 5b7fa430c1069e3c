package collector

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func playErrors(b *bench, windows int, more string) string {
	before := len(b.sent())
	for range windows {
		b.write("link,line=L0 in_errors=7i\n%s", more)
		time.Sleep(window)
	}
	return story(b.sent()[before:], 0)
}

func TestAStateWithNoRoomBlindsItsLineUntilThatIsAccepted(t *testing.T) {
	data, config := t.TempDir(), rules{"link_up": {OnChange: true}}
	synctest.Test(t, func(t *testing.T) {
		b := newBenchWith(t, data, assignment(0, names(0, 1)), config)
		for i := range detect.MaxSiblings + 1 {
			b.write("link,line=L0,ifName=e%d up=1", i)
		}
		wantLetters(t, playErrors(b, 10, ""), `\?+`)
		b.stop()
		b = newBenchWith(t, data, assignment(0, names(0, 1)), config)
		wantLetters(t, playErrors(b, 3, ""), `\?+`)
		b.acceptNow(0)
		wantLetters(t, playErrors(b, 3, ""), `\??\.+`)
	})
}

func TestAStateThatWasPolledHoldsOnceItIsSentAfterItsStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchWith(t, "", assignment(0, names(0, 1)), rules{"link_up": {OnChange: true}})
		playErrors(b, 25, "link,line=L0 up=1")
		playErrors(b, 3, "link,line=L0 up=0")
		wantLetters(t, playErrors(b, 8, ""), `A+\?+`)
		b.write("link,line=L0 up=1")
		wantLetters(t, playErrors(b, 40, ""), `\?*\.+`)
	})
}

// Its poller is in a crash loop. The last "up" must not hide a later cut.
func TestAPolledStateThatFaltersBeforeItStopsIsBlind(t *testing.T) {
	for _, before := range []string{"link,line=L0 up=1", "link,line=L0 up=0"} {
		for polls := 2; polls < 6; polls++ {
			synctest.Test(t, func(t *testing.T) {
				b := newBenchWith(t, "", assignment(0, names(0, 1)), rules{"link_up": {OnChange: true}})
				playErrors(b, 25, "link,line=L0 up=1")
				playErrors(b, 3, before)
				playErrors(b, 6, "")
				playErrors(b, polls, "link,line=L0 up=1")
				wantLetters(t, playErrors(b, 60, ""), `.*\?{20}`)
			})
		}
	}
}

func TestKnownIssueAPointWithTooManyTagsLeavesItsLineHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, tags := newBench(t, "", assignment(0, names(0, 1))), ""
		for i := range 300 {
			tags += fmt.Sprintf(",t%d=v", i)
		}
		playErrors(b, 25, "")
		got := playErrors(b, 3, "link,line=L0"+tags+" up=0")
		knownbug.Shows(t, got == "...", "a line whose link is down reads %s", got)
	})
}
