package state_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func randomLines(random *rand.Rand, lines uint32) (ids []uint32) {
	for range random.IntN(150) {
		ids = append(ids, random.Uint32N(lines))
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// readBack compares the windows in [from, to) with what was written.
func readBack(t *testing.T, r *statetest.Replica, from, to int64, written map[int64]*wire.Record) {
	for window := from; window < to; window++ {
		got, err := r.Record(window)
		if !errors.Is(err, r.Head().Absent(window)) {
			t.Fatalf("window %d: %v", window, err)
		}
		if want := written[window]; err == nil && (got.Previous != want.Previous || got.Digest != want.Digest ||
			!slices.Equal(got.Alerts, want.Alerts) || !slices.Equal(got.Blind, want.Blind)) {
			t.Fatalf("window %d reads differently", window)
		}
	}
	for _, reverse := range []bool{false, true} {
		for _, most := range []int{1, 1000} {
			must.Do(r.Summaries(from, to, reverse, func(s wire.Summary) bool {
				if !reflect.DeepEqual(s, must.Get(r.Record(s.Window)).Summary) {
					t.Fatalf("the summary of window %d is not its record's", s.Window)
				}
				most--
				return most > 0
			}))
		}
	}
}

func TestRecordsReadBackAcrossGapsAndExpiry(t *testing.T) {
	const lines = 20_000
	r, random := newChain(t, lines), rand.New(rand.NewPCG(5, 6))
	written := map[int64]*wire.Record{}
	for i := range 700 {
		var alerts []wire.Alert
		blind := randomLines(random, lines)
		for _, line := range randomLines(random, lines) {
			alerts = append(alerts, wire.Alert{Line: line, E: wire.Strength(random.IntN(256))})
		}
		if i == 20 {
			r = r.Restarted(t)
		}
		if i%50 == 49 {
			r.Must(t, &state.Lose{Through: r.Head().Last + 2}, &state.Retain{Windows: int64(1 + i%100)})
		}
		previous := r.Head().Digest
		publishNext(t, r, alerts, blind)
		last := r.Head().Last
		written[last] = &wire.Record{Summary: wire.Summary{Previous: previous, Digest: r.Head().Digest}, Alerts: alerts, Blind: blind}
		for _, from := range []int64{last - random.Int64N(8), r.Head().Oldest} {
			readBack(t, r, from, from+1+random.Int64N(8), written)
		}
	}
}
