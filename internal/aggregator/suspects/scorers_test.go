package suspects

import (
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestACommitteeThatIsNoLongerHeardIsForgottenUnasked(t *testing.T) {
	epoch, rule := must.Get(placement.Synthetic(100, 6, 3, placement.Key{})), must.Get(fdr.NewRule(must.Get(fdr.DefaultParams(100, 3, 0.05))))
	var d Scorers
	calm := []*fdr.Report{{}, {}, {}}
	d.Observe(1, epoch, 0, calm, rule)
	for window := int64(1); window <= Span+1; window++ {
		if d.Observe(window, epoch, 1, calm, rule); (d.scorers[0] == nil) != (window > Span) {
			t.Fatalf("window %d has %d scorers", window, len(d.scorers))
		}
	}
	if got := len(d.scorers[1].windows); got != Span {
		t.Errorf("the committee that is heard has %d windows", got)
	}
}
