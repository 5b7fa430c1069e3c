package collector

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// storyBesideFramers plays a member whose feed is some windows behind, in a committee where the liars need only its vote.
// The line is down for one window. The story begins with the window in which the member can first know that.
func storyBesideFramers(t *testing.T, length time.Duration, lag int) (got string) {
	const downIn, windows = 100, 140
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 1))
		a.WindowMS = length.Milliseconds()
		b := newBenchWithWindow(t, length, "", a, nil)
		b.mu.Lock()
		b.faults = func() (wire.ActiveFaults, int64) {
			// Each piece of news is of the last window that was decided by then.
			told := a.Schedule().LastClosed(time.Now().Add(-length / 2).Truncate(wire.StatusDelay))
			var faulty []uint32
			for _, r := range b.sent() {
				if r.Window == told && story([]wire.Report{r}, 0) == "A" {
					faulty = []uint32{0}
				}
			}
			return troubleOf(faulty, nil), told
		}
		b.mu.Unlock()
		time.Sleep(time.Until(time.Now().Truncate(length).Add(length + length/2)))
		var rows []string
		before := 0
		for i := range windows {
			rows = append(rows, fmt.Sprintf("port,line=L0 oper_status=%d %d", pick(i == downIn, 2, 1), time.Now().UnixMilli()))
			if i >= lag {
				b.write("%s", rows[i-lag])
			}
			if i == downIn+lag {
				before = len(b.sent())
			}
			time.Sleep(length)
		}
		got = story(b.sent()[before:], 0)
	})
	return got
}

// The cluster's news comes once a second. It misses the alert, so the member repeats its fault until the next.
func TestKnownIssueALateMemberBesideFramersRepeatsARepairedFaultInShortWindows(t *testing.T) {
	t.Parallel()
	var stories []string
	alerts := 0
	for lag := 2; lag < 6; lag++ { // The news comes at another time for each.
		got := storyBesideFramers(t, wire.StatusDelay/4, lag)
		stories, alerts = append(stories, got[:10]), max(alerts, strings.Count(got, "A"))
	}
	knownbug.Shows(t, alerts > 1, "a fault of one window reads %v", stories)
}

func TestALateMemberBesideFramersRepeatsNoFaultThatItHearsHasAlerted(t *testing.T) {
	t.Parallel()
	for lag := range 6 {
		wantLetters(t, storyBesideFramers(t, window, lag), `A\.+`)
	}
}
