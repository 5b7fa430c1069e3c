package state_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/must"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/state/statetest"
	"github.com/quorvet/quorvet/internal/wire"
)

func randomLines(random *rand.Rand, lines uint32) (ids []uint32) {
	for range random.IntN(150) {
		ids = append(ids, random.Uint32N(lines))
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// readings returns all that a reader can learn of the windows in [from, to).
func readings(t *testing.T, r *statetest.Replica, from, to int64, line uint32) (all []any) {
	for window := from; window < to; window++ {
		record, err := r.Record(window)
		if !errors.Is(err, r.Head().Absent(window)) {
			t.Fatalf("window %d: %v", window, err)
		}
		all = append(all, record)
	}
	for _, reverse := range []bool{false, true} {
		for _, most := range []int{1, 1000} {
			must.Do(r.Summaries(from, to, reverse, func(s wire.Summary) bool {
				if !reflect.DeepEqual(s, must.Get(r.Record(s.Window)).Summary) {
					t.Fatalf("the summary of window %d is not its record's", s.Window)
				}
				all, most = append(all, s), most-1
				return most > 0
			}))
		}
	}
	must.Do(r.Sightings([]uint32{line}, from, to, func(s state.Sighting) bool {
		all = append(all, s)
		return true
	}))
	return all
}

func TestPackingChangesNothingThatReadersSee(t *testing.T) {
	const lines = 20_000
	plain, packed, random := newChain(t, lines), newChain(t, lines), rand.New(rand.NewPCG(5, 6))
	for i := range 700 {
		var alerts []wire.Alert
		line, blind := uint32(0), randomLines(random, lines)
		for _, line = range randomLines(random, lines) {
			alerts = append(alerts, wire.Alert{Line: line, E: wire.Strength(random.IntN(256))})
		}
		if i == 20 {
			packed.Must(t, new(state.Pack))
			packed = packed.Restarted(t)
		}
		for _, r := range []*statetest.Replica{plain, packed} {
			if i%50 == 49 {
				r.Must(t, &state.Lose{Through: r.Head().Last + 2}, &state.Retain{Windows: int64(1 + i%100)})
			}
			publishNext(t, r, alerts, blind)
		}
		last := plain.Head().Last
		for _, from := range []int64{last - random.Int64N(8), plain.Head().Oldest} {
			if to := from + 1 + random.Int64N(8); !reflect.DeepEqual(readings(t, plain, from, to, line), readings(t, packed, from, to, line)) {
				t.Fatalf("after window %d, windows %d to %d read differently", last, from, to)
			}
		}
	}
	if plain.Size() <= packed.Size() {
		t.Errorf("packed records take %d bytes, and plain ones %d", packed.Size(), plain.Size())
	}
}

func TestPackingWaitsAWeekAfterAnUpgrade(t *testing.T) {
	now := time.Unix(1e9, 0)
	since := func(level, days int) state.Aggregator {
		return state.Aggregator{Level: level, LevelSinceMS: now.AddDate(0, 0, -days).UnixMilli()}
	}
	for name, c := range map[string]struct {
		founded int
		last    state.Aggregator
		due     bool
	}{
		"all upgraded long ago":      {0, since(2, 8), true},
		"one upgraded lately":        {0, since(2, 6), false},
		"one upgraded at no time":    {0, state.Aggregator{Level: 2}, false},
		"one is old":                 {0, since(1, 8), false},
		"founded by this build":      {2, since(2, 0), true},
		"founded so, but one is old": {2, since(1, 8), false},
	} {
		head := state.Head{Setup: state.Setup{FoundingLevel: c.founded, Aggregators: []state.Aggregator{since(2, 30), c.last}}}
		if due := head.PackIsDue(now); due != c.due {
			t.Errorf("%s: due is %v", name, due)
		}
	}
}
