package window

import (
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Just a majority have data on a line, and one of those reaches only an aggregator that is not its owner.
func TestKnownIssueALineWithFewVerdictsIsBlindIfOneGoesToAnotherAggregator(t *testing.T) {
	t.Parallel()
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range seats - 1 {
			r.send(0, seat, 0, []fdr.Report{normal, {NoData: []uint32{7}}}[seat/(need-1)])
		}
		r.post(0, seats-1, 0, normal, r.Head().Owners(0)[wire.Owners])
		got := r.result()
		knownbug.Shows(t, got.BlindLines > 0, "%v", got)
	})
}
