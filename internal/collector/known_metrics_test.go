package collector

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestKnownIssueACodeThatChangesSoonAfterItsWarmUpIsLearnt(t *testing.T) {
	t.Parallel()
	changingAfter := func(windows int) (got string) {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 1)))
			for poll := range windows + 40 {
				b.write("gpon,line=L0 onu_state=%d", pick(poll < windows, 5, 6))
				time.Sleep(window)
			}
			got = story(b.sent(), 0)[windows:]
		})
		return got
	}
	wantLetters(t, changingAfter(100), `.{0,3}A+`)
	got := changingAfter(28)
	knownbug.Shows(t, strings.HasSuffix(got, "."), "the line reads %s", got)
}

// Errors are polled every 30 s. One burst comes four minutes before they rise to 5,000 a poll.
func TestKnownIssueOneBurstOfErrorsDelaysALaterFault(t *testing.T) {
	t.Parallel()
	healthyAfter := func(burst int) (windows int) {
		synctest.Test(t, func(t *testing.T) {
			b, total := newBench(t, "", assignment(0, names(0, 1))), 0
			count := func(polls, each int) {
				for range polls {
					total += each
					b.write("if,line=L0 ifInErrors=%di", total)
					time.Sleep(3 * window)
				}
			}
			count(30, 0)
			count(1, burst)
			count(8, 0)
			onset := len(b.sent())
			count(30, 5000)
			windows = strings.Count(story(b.sent()[onset:], 0), ".")
		})
		return windows
	}
	usually, delayed := healthyAfter(0), healthyAfter(10_000)
	knownbug.Shows(t, delayed > usually+9, "the fault reads healthy in %d windows, against %d with no burst", delayed, usually)
}
