package aggregator_test

import (
	"os"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A renewal keeps the collector's key, so the 30 days of its certificate put no limit on a copy.
func TestKnownIssueACopiedCollectorsKeyOutlivesItsRenewal(t *testing.T) {
	lengthy.Test(t)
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
