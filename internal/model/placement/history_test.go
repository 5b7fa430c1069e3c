package placement

import (
	"bytes"
	"testing"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// grown returns the placement of a fleet that began with some of its 2,000 lines, and got the rest later.
func grown(first int, key Key) *Epoch {
	e := must.Get(Synthetic(first, 50, 5, key))
	return last(must.Get(settle(e, Constraints{}, func(d *Draft) error {
		return d.SetInventory(must.Get(topology.ReadInventory(lineList(0, 2000), e.Inventory)))
	})))
}

func linesApart(a, b *Epoch) (lines int) {
	for line := range uint32(a.Inventory.Len()) {
		here, _, _ := a.Position(line)
		if there, _, _ := b.Position(line); here != there {
			lines++
		}
	}
	return lines
}

func TestTheKeyAndTheChangesFixThePlacement(t *testing.T) {
	changed := func(key Key) *Epoch {
		e := grown(1000, key)
		for _, edit := range []func(*Draft) error{enrol("new", 7), remove(func(c Collector) bool { return c.Name == "new0" }), func(d *Draft) error { return d.Rotate(Key{9}, 0) }} {
			e = last(must.Get(settle(e, pinned(e, 3), edit)))
		}
		return e
	}
	if !bytes.Equal(must.Get(changed(Key{1}).MarshalBinary()), must.Get(changed(Key{1}).MarshalBinary())) {
		t.Error("the same key and changes gave two placements")
	}
	if apart := linesApart(changed(Key{1}), changed(Key{2})); apart < 1600 {
		t.Errorf("another key puts only %d of 2,000 lines elsewhere", apart)
	}
}

// A deterministic hash would give one placement for one key and one inventory, however the cluster grew.
func TestKnownIssuePlacementDependsOnTheOrderOfChanges(t *testing.T) {
	apart := linesApart(grown(1000, Key{1}), grown(1500, Key{1}))
	knownbug.Shows(t, apart > 0, "%d lines have other collectors", apart)
}
