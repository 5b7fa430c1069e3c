package aggregator_test

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestKnownIssueFrequentEditsDoNotRecordWhoSetAnAddress(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		for _, number := range []string{"11", "22"} {
			put := client.LinePut{Line: "line-" + number, Address: new("192.0.2." + number)}
			must.Get(c.Operator().EditInventory(t.Context(), client.InventoryEdit{Put: []client.LinePut{put}}))
		}
		time.Sleep(11 * time.Minute)
		acts := strings.Join(actsOf(t, c), "; ")
		knownbug.Shows(t, !strings.Contains(acts, "line-22"), "after edits of two lines, the record is %q", acts)
	})
}

// A renewal keeps the collector's key, so the 30 days of its certificate put no limit on a copy.
func TestKnownIssueACopiedCollectorsKeyOutlivesItsRenewal(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		owner, thief := r.joined(r.token("collector-0", time.Hour)), r.machine()
		must.Do(os.CopyFS(thief.Dir, os.DirFS(owner.Dir)))
		time.Sleep(time.Minute)
		must.Do(owner.Renew(t.Context()))
		time.Sleep(time.Minute)
		err := thief.Renew(t.Context())
		knownbug.Shows(t, err == nil, "renewing a copy from before the owner's renewal gave the error %v", err)
	})
}
