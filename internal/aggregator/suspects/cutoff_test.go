package suspects

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A window is observed at its cutoff, but the aggregator asks for opinions as of the last decided one.
func TestKnownIssueWithShortWindowsASilentCollectorIsNeverNamed(t *testing.T) {
	named := func(length time.Duration) bool {
		const observed = 100
		epoch := must.Get(placement.Synthetic(30, 3, 3, placement.Key{}))
		rule := must.Get(fdr.NewRule(epoch.Rule))
		var scorers Scorers
		for window := range int64(observed + 1) {
			scorers.Observe(window, epoch, 0, []*fdr.Report{nil, {}, {}}, rule)
		}
		return len(Combine(scorers.Opinions(observed+int64(wire.Cutoff/length)))) > 0
	}
	if !named(time.Second) {
		t.Fatal("it is not named with windows of 1 s")
	}
	knownbug.Shows(t, !named(500*time.Millisecond), "with windows of 0.5 s, it is not named after 100")
}
