package state

import (
	"reflect"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestAcceptancesAreOrderedAndBounded(t *testing.T) {
	var accepted []Acceptance
	accept := func(atMS int64, lines ...uint32) {
		accepted = (&Accept{Lines: lines, Mark: Mark{AtMS: atMS}}).after(accepted, func(line uint32) bool { return line != 3 })
	}
	want := func(want ...wire.Acceptance) {
		t.Helper()
		h := Head{Setup: Setup{Accepted: accepted}, Current: &ActiveEpoch{Epoch: &placement.Epoch{Inventory: topology.SyntheticInventory(9)}}}
		if got := h.Acceptances([]uint32{1, 3}); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
	first, second := wire.Acceptance{Serial: 100, Lines: []string{"line-1"}}, wire.Acceptance{Serial: 101, Lines: []string{"line-3"}, Quiet: []string{"line-3"}}
	accept(100, 1, 2)
	accept(90, 3) // A clock that is behind.
	want(first, second)
	accept(200, 1, 1)
	want(second, wire.Acceptance{Serial: 200, Lines: []string{"line-1"}})
	accept(201+wire.AcceptanceLife.Milliseconds(), 4)
	want()
}
