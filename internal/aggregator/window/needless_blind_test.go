package window

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// abstains has no verdict on a line, so that it is blind without the last of the others.
var abstains = fdr.Report{NoData: []uint32{5}}

// reportAllButTheLast has committee 0's other seats reach its first owner at the close, and returns the last one's collector.
func (r *rig) reportAllButTheLast() uint32 {
	for seat := range seats - 1 {
		r.send(0, seat, 0, map[bool]fdr.Report{true: abstains}[seat < seats-need])
	}
	return r.activeEpoch.Committees[0].Members[seats-1]
}

// The first owner's link is slow, and one report is still on it when the owner stops waiting.
func TestACopyThatIsInTimeLeavesNoLineBlind(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		last := r.reportAllButTheLast()
		r.post(0, seats-1, time.Second, normal, r.owners(0)[0])
		r.at(hop, func() {
			_ = r.nodes[r.owners(0)[1]].Reports.TakeCopy(last, reports.Key{Window: r.window, Epoch: 1}, wire.AppendFindings(nil, &normal))
		})
		if got := r.result(); got.BlindLines > 0 || got.took > 250*time.Millisecond {
			t.Error(got)
		}
	})
}

// The set waits for another committee anyway. The last report has reached nobody, and comes when it is asked for.
func TestALastCallAsksForWhatWouldEndALinesBlindness(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(2, normal)
		last := r.reportAllButTheLast()
		r.locked(func() { r.reports[sent{r.window, last}] = wire.AppendFindings(nil, &normal) })
		got := r.passed()
		if silent := len(r.activeEpoch.Committees[1].Lines); got.BlindLines != silent || got.took > 450*time.Millisecond {
			t.Errorf("%v, where %d lines have no report", got, silent)
		}
	})
}
