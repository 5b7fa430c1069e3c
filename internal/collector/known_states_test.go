package collector

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// The 0 under the healthy word is a fault by itself, since a poller may leave out the other words' series.
func TestKnownIssueAFailedQueryAlertsIfEachWordHasASeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		saying := func(state string) func(int) []string {
			var rows []string
			for _, word := range []string{"up", "down", "unknown"} {
				rows = append(rows, fmt.Sprintf("ifOperStatus,ifOperStatus=%s value=%d", word, pick(word == state, 1, 0)))
			}
			return always(rows...)
		}
		b.send(10, saying("up"))
		if alerting, blind := b.send(5, saying("up")); alerting+blind > 0 {
			t.Fatal("the line is not healthy")
		}
		alerting, _ := b.send(5, saying("unknown"))
		knownbug.Shows(t, alerting > 0, "%d of 5 windows alerted", alerting)
	})
}
