package collector

import (
	"fmt"
	"testing"
	"testing/synctest"
)

func TestAFailedQueryIsBlindIfEachWordHasASeries(t *testing.T) {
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
		if alerting, blind := b.send(5, saying("unknown")); alerting > 0 || blind < 3 {
			t.Errorf("of 5 windows of a failed query, %d alerted and %d were blind", alerting, blind)
		}
		if alerting, _ := b.send(5, saying("down")); alerting < 4 {
			t.Errorf("%d of 5 windows of an outage alerted", alerting)
		}
	})
}
