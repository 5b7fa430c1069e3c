package state

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
)

// Nobody sees a line that is out of the inventory, so its fault stays active.
// If it is added again it gets a new id, and the fault and its anchors are copied to that.

// StageWithFaults is a Stage that keeps the faults of retired lines for their return.
type StageWithFaults struct{ Stage }

// Kind implements Command.
func (*StageWithFaults) Kind() Kind { return 865 }

func (s *StageWithFaults) apply(c *change) ([]byte, error) {
	var distrusted []uint32 // by the epoch that this one replaces
	if c.head.Current != nil {
		distrusted = c.head.evacuating()
	}
	if _, err := s.Stage.apply(c); err != nil {
		return nil, err
	}
	if c.head.Current != nil {
		slices.Sort(distrusted)
		lines := slices.DeleteFunc(c.head.evacuating(), func(line uint32) bool { _, done := slices.BinarySearch(distrusted, line); return done })
		if err := c.distrust(lines); err != nil {
			return nil, err
		}
	}
	return nil, c.carryFaults()
}

// outOfService returns those of a word's active faults whose lines are retired, or only staged.
func outOfService(inventory *placement.Inventory, index int, w *word) (lines uint64) {
	for line := range linesOf(index, w.active) {
		if !inventory.Active(line) {
			lines |= 1 << (line % 64)
		}
	}
	return lines
}

// carryFaults gives the lines that the staged epoch adds the faults and anchors with which they were retired.
func (c *change) carryFaults() error {
	h := c.head
	if h.Faults == nil || h.Current == nil {
		return nil
	}
	before, issued, staged := h.Faults, h.Current.Inventory.Len(), h.Next.Inventory
	retired := map[string]bool{}
	next := before.with(before.covered(issued), func(i int, w *word) {
		if unissued := uint64(math.MaxUint64) << max(0, issued-64*i); unissued != 0 {
			w.accept(unissued) // An epoch that was staged before may have given these ids to other lines.
			w.blind &^= unissued
		}
		for line := range linesOf(i, outOfService(h.Current.Inventory, i, w)) {
			retired[staged.Name(line)] = true
		}
	})
	next.outlastsRetirement = true
	c.setFaults(next, unchanged)

	faulty, mended, kept := lineset.NewBitmap(staged.Len()), lineset.NewBitmap(staged.Len()), lineset.NewBitmap(staged.Len())
	for line := uint32(issued); int(line) < staged.Len(); line++ {
		if !retired[staged.Name(line)] {
			continue
		}
		was, _ := h.Current.Inventory.Lookup(staged.Name(line))
		if !before.Has(was) {
			continue
		}
		if faulty.Add(line); before.Mended(was) {
			mended.Add(line)
		}
		if !before.Kept(was) {
			continue
		}
		if err := c.copyValue(numberedKey(prefixExpected, was), numberedKey(prefixExpected, line)); err != nil {
			return err
		}
		kept.Add(line)
	}
	c.setFaults(next.with(staged.Len(), func(i int, w *word) {
		w.alert(faulty[i])
		w.blind |= faulty[i]
		w.well.increment(mended[i])
		w.keep(kept[i])
	}), unchanged)
	return c.carryAnchors(h.Current.Inventory, staged)
}
