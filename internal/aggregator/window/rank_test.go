package window

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The leader's part of a storm on every line: it takes the views, and ranks them.
func BenchmarkStorm(b *testing.B) {
	epoch := must.Get(placement.Synthetic(2_000_000, 12_000, 21, placement.Key{}))
	head := &state.Head{Current: &state.ActiveEpoch{Epoch: epoch, Merger: must.Get(fdr.NewRule(epoch.Rule))}}
	var all delivery
	for i, committee := range epoch.Committees {
		var view fdr.View
		for position := range committee.Lines {
			view.Candidates = append(view.Candidates, fdr.Candidate{Line: uint32(position), E: 100 * fdr.One << rand.N(24)})
		}
		all.Views = append(all.Views, pack(reports.Pick{Committee: i, Seats: 1<<21 - 1}, 1<<21-1, view))
	}
	b.ReportAllocs()
	for b.Loop() {
		t := newTally(head, reports.Key{}, 1)
		must.Do(t.take(1, time.Time{}, &all))
		if set := t.rank(); set.Alerts != 2_000_000 {
			b.Fatal(set.Alerts)
		}
	}
}
