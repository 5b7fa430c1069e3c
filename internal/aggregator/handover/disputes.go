package handover

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
)

// disputed returns the positions, in a committee of the current or the staged epoch, of the lines
// that were contested in the last window. ok is false if this aggregator has none of its reports.
func (x *Exchange) disputed(head *state.Head, active *state.ActiveEpoch, committee int) (positions []uint32, ok bool) {
	current := head.Current
	if committee >= len(current.Committees) {
		return nil, true
	}
	held := x.Reports.Fetch(reports.Key{Epoch: current.Number, Window: head.Last}, reports.Pick{Committee: committee, Seats: math.MaxUint64})
	if held.Seats &^= head.Excluded(current, committee); held.Seats == 0 {
		return nil, false
	}
	lines := current.Committees[committee].Lines
	err := held.Decode(current, func(all []*fdr.Report) {
		for _, contested := range current.Merger.Merge(len(lines), all).Contested {
			if position, stays := slices.BinarySearch(active.Committees[committee].Lines, lines[contested]); stays {
				positions = append(positions, uint32(position))
			}
		}
	})
	return positions, err == nil
}
