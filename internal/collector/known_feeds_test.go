package collector

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestKnownIssueASpikyDelayFromTwoPollersIsOftenBlind(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		for range 200 {
			for range 2 { // They have the same labels and times.
				spike := pick(b.random.IntN(8) == 0, 200*b.random.ExpFloat64(), 0)
				b.write("ping,line=L0 rtt_ms=%.1f %d", 20+b.random.NormFloat64()+spike, time.Now().UnixMilli())
			}
			time.Sleep(window)
		}
		got := story(b.sent(), 0)
		blind := strings.Count(got[len(got)-100:], "?")
		knownbug.Shows(t, blind > 5, "a healthy line is blind in %d of 100 windows", blind)
	})
}

// Its line is longer, and has always had this margin.
func TestKnownIssueANewSubscriberOnARetiredNameIsJudgedByTheLastOnesLevel(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := loseLine(t, data, margin(20.5))
		b.tell(troubleOf(nil, l3))
		b.assign(assignment(0, names(0, 20)))
		got := story(b.feedLevels(10, margin(20.5), margin(9.5)), 3)
		knownbug.Shows(t, strings.HasSuffix(got, "A"), "a new subscriber's healthy line reads %s", got)
	})
}
