package simcluster_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Every tenth window a line goes to another region. That calls for a move, whose warm-up outlasts the next such edit.
func TestKnownIssueNoChangeIsDoneWhileLinesKeepGettingOtherPlaces(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Collectors: 12, Regions: 2, Window: time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty())
		operator, done := c.Operator(), false
		must.Get(operator.Change(t.Context(), client.ChangeRequest{PerLine: 5, WarmUpMS: 2000, AcceptRisks: true}))
		for window := range 200 {
			if window%10 == 0 {
				put := client.LinePut{Line: fmt.Sprint("line-", window/10), Region: new("region-1")}
				must.Get(operator.EditInventory(t.Context(), client.InventoryEdit{Put: []client.LinePut{put}, AcceptRisks: true}))
			}
			time.Sleep(time.Second)
			done = done || must.Get(operator.Progress(t.Context())).Done
		}
		if status := must.Get(operator.Status(t.Context())); status.PerLine != 5 {
			t.Fatalf("committees have %d seats", status.PerLine)
		}
		knownbug.Shows(t, !done, "the committees have been widened, and in 200 windows the change was never called done")
	})
}
