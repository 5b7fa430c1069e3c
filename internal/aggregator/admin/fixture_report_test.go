package admin_test

import (
	"context"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/spells"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

// checkReport holds the worst lines of a report, and some others, against their histories.
func checkReport(t *testing.T, store *state.Store) {
	head := store.Head()
	report := must.Get(spells.Ledger{Store: store, Yield: context.Context.Err}.Count(t.Context(),
		spells.Query{From: head.Schedule.Start(head.Oldest), To: head.Schedule.End(head.Last), By: spells.ByLine}))
	lines, length := head.Current.Inventory, head.Schedule.Window.Milliseconds()
	for _, row := range []int{0, 1, report.Len() / 2, report.Len() - 1} {
		var got, want spells.Times
		place, _ := report.Row(row)
		for i := range report.Len() { // A line has a row for each of its places.
			if other, at := report.Row(i); other.Line == place.Line {
				got = spells.Times{Healthy: got.Healthy + at.Healthy, Faulty: got.Faulty + at.Faulty, Unmeasured: got.Unmeasured + at.Unmeasured, Silenced: got.Silenced + at.Silenced}
			}
		}
		id, _ := lines.Lookup(place.Line)
		must.Do(store.Sightings(lines.Namesakes(id), head.Oldest, head.Last+1, func(seen state.Sighting) bool {
			switch {
			case seen.Alert:
				want.Faulty += length
			case seen.Blind || seen.Unwatched:
				want.Unmeasured += length
			default:
				want.Healthy += length
			}
			return true
		}))
		// A silence takes its time from the others.
		if got.Healthy > want.Healthy || got.Faulty > want.Faulty || got.Unmeasured > want.Unmeasured || got.Silenced == 0 && got != want {
			t.Errorf("the report has %+v for %v, and its history %+v", got, place, want)
		}
	}
}
