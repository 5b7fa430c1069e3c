package simcluster_test

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Every tenth window a line goes to another region. That calls for a move, whose warm-up outlasts the next such edit.
func TestAChangeIsDoneWhileLinesKeepGettingOtherPlaces(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Collectors: 12, Regions: 2, Window: time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty())
		operator := c.Operator()
		must.Get(operator.Change(t.Context(), client.ChangeRequest{PerLine: 5, WarmUpMS: 2000, AcceptRisks: true}))
		// One wait begins after the change of seats, and one after each of the early edits.
		waits := map[string]client.ChangeProgress{"the seats": must.Get(operator.Progress(t.Context()))}
		for window := range 200 {
			if window%10 == 0 {
				put := client.LinePut{Line: fmt.Sprint("line-", window/10), Region: new("region-1")}
				must.Get(operator.EditInventory(t.Context(), client.InventoryEdit{Put: []client.LinePut{put}, AcceptRisks: true}))
				if window <= 70 {
					waits[put.Line] = must.Get(operator.Progress(t.Context()))
				}
			}
			time.Sleep(time.Second)
			now := must.Get(operator.Progress(t.Context()))
			for what, then := range waits {
				if !must.Get(operator.Finished(t.Context(), then, now)) {
					continue
				}
				delete(waits, what)
				if seats := must.Get(operator.Status(t.Context())).PerLine; seats != 5 || slices.Contains(now.LinesToMove.First, what) {
					t.Errorf("the wait for %s ended with %d seats, and with %v still to move", what, seats, now.LinesToMove.First)
				}
			}
		}
		for what := range waits {
			t.Errorf("the wait for %s never ended", what)
		}
	})
}
