package state_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func publishAnnex(t *testing.T, r *statetest.Replica, annex wire.Annex) int64 {
	t.Helper()
	window := r.Head().Last + 1
	r.Must(t, state.NewDecide(window, 1, nil, nil, nil, 0).With(annex))
	if set := must.Get(r.Set(window)); set.OffLines != len(annex.Off) || set.PlaceAlerts != len(annex.Places) {
		t.Fatalf("the set is %+v", set)
	}
	r.Must(t, &state.AppendRecord{Window: window})
	return window
}

func TestAnnexesOutlastRestartsAndExpiryInOneChain(t *testing.T) {
	r, rng := newChain(t, 500), rand.New(rand.NewPCG(3, 4))
	r.Must(t, &state.Retain{Windows: 40})
	off, want := make([]bool, 500), map[int64]wire.Annex{}
	for i := range 400 {
		var annex wire.Annex
		for line := range off {
			if off[line] = off[line] != (rng.IntN(50) == 0); off[line] && i%7 != 0 {
				annex.Off = append(annex.Off, uint32(line))
			}
		}
		if i%5 == 0 {
			annex.Places = []wire.PlaceAlert{{Place: wire.DegradedNode(0), E: 9}, {Place: wire.DegradedPort(uint32(1 + i%9)).Dead(), E: 200}}
		}
		if want[publishAnnex(t, r, annex)] = annex; i%90 == 0 {
			r = r.Restarted(t)
		}
	}
	var before *wire.Record
	for window := r.Head().Oldest; window <= r.Head().Last; window++ {
		record := recordOf(t, r, window)
		if !slices.Equal(record.Off, want[window].Off) || !slices.Equal(record.Places, want[window].Places) {
			t.Fatalf("window %d has %+v, and not %+v", window, record.Annex, want[window])
		}
		if record.Empty() {
			continue
		}
		if before != nil && (record.Link.Follows != before.Window || record.Link.Previous != before.Link.Digest) {
			t.Fatalf("window %d does not follow %d", window, before.Window)
		}
		before = record
	}
}

func TestAnAnnexsDigestIsAsDocumented(t *testing.T) {
	r := newChain(t, 10)
	window := publishAnnex(t, r, wire.Annex{Off: []uint32{3}, Places: []wire.PlaceAlert{{Place: wire.DegradedNode(0), E: 8}}})
	name := r.Head().Current.Inventory.Name(3)
	text := fmt.Sprintf("quorvet-annex/1 %s %064d\n%d 1 1\nnode 15 region-0/node-0 32 degraded\n%d %s\n", r.Head().Cluster, 0, window, len(name), name)
	if got := recordOf(t, r, window).Link.Digest; got != sha256.Sum256([]byte(text)) {
		t.Errorf("got %s", got)
	}
}

func TestAnOffLineNeitherAlertsNorIsBlind(t *testing.T) {
	r, off := newChain(t, 10), wire.Annex{Off: []uint32{3}}
	for _, d := range []*state.Decide{state.NewDecide(firstWindow, 1, []wire.Alert{{Line: 3, E: 9}}, nil, nil, 0), state.NewDecide(firstWindow, 1, nil, []uint32{3}, nil, 1)} {
		if _, err := r.Commit(d.With(off)); err == nil {
			t.Error("it was taken")
		}
	}
}

func TestBeingOffEndsNoFaultAndBeginsNone(t *testing.T) {
	r := newChain(t, 10)
	r.Must(t, &state.TrackFaults{})
	publishNext(t, r, []wire.Alert{{Line: 3, E: 200}}, nil)
	for range 3 * state.RecoveryWindows {
		publishAnnex(t, r, wire.Annex{Off: []uint32{3, 4}})
	}
	for line := range uint32(10) {
		if faults := r.Head().Faults; (faults.Has(line) || faults.Blind(line)) != (line == 3) {
			t.Errorf("line %d is faulty: %v, and blind: %v", line, faults.Has(line), faults.Blind(line))
		}
	}
}

func TestOnlyAPlaceOfTheInventoryCanAlert(t *testing.T) {
	annex := wire.Annex{Places: []wire.PlaceAlert{{Place: wire.DegradedPort(1), E: 8}}}
	if _, err := newChain(t, 10).Commit(state.NewDecide(firstWindow, 1, nil, nil, nil, 0).With(annex)); err == nil {
		t.Error("it was taken")
	}
}
