package state

import (
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// Nobody sees a line that is out of the inventory, so its fault stays active.
// If it is added again it gets a new id, and the fault and its anchors are copied to that.

// StageWithFaults is a Stage that keeps the faults of retired lines for their return. Only 0.4.0 and earlier proposed it.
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
	if c.head.Current == nil {
		return nil, nil
	}
	current, staged := c.head.Current.Inventory, c.head.Next.Inventory
	back := slices.Collect(returning(current, staged))
	return nil, errors.Join(c.distrustEvacuated(distrusted), c.forgetUnissued(),
		c.carryAnchors(current.Len(), staged.Len(), back), c.carryFaults(slices.Values(back), staged.Len()))
}

// distrustEvacuated marks the anchors of the lines that the staged epoch evacuates, but for some that are done.
func (c *change) distrustEvacuated(done []uint32) error {
	slices.Sort(done)
	return c.distrust(slices.DeleteFunc(c.head.evacuating(), func(line uint32) bool { _, found := slices.BinarySearch(done, line); return found }))
}

// outOfService returns those of a word's active faults whose lines are retired, or only staged.
func outOfService(inventory *topology.Inventory, index int, w *word) (lines uint64) {
	for line := range linesOf(index, w.active) {
		if !inventory.Active(line) {
			lines |= 1 << (line % 64)
		}
	}
	return lines
}

// returning pairs the new id of each line that a later inventory adds again with its last one.
func returning(before, after *topology.Inventory) iter.Seq[[2]uint32] {
	return returningFrom(before, after, before.Len(), after.Len())
}

// returningFrom has those of them whose new ids are in [from, to).
func returningFrom(before, after *topology.Inventory, from, to int) iter.Seq[[2]uint32] {
	return func(yield func([2]uint32) bool) {
		for line := uint32(from); int(line) < to && before.Count() < before.Len(); line++ {
			if was, known := before.Lookup(after.Name(line)); known && !yield([2]uint32{line, was}) {
				return
			}
		}
	}
}

// carryFaults gives returning lines the faults with which they were retired. ids is how many are issued by now.
func (c *change) carryFaults(returning iter.Seq[[2]uint32], ids int) (err error) {
	before := c.head.Faults
	if before == nil {
		return nil
	}
	var faulty, mended, kept lineset.Set
	for pair := range returning {
		line, was := pair[0], pair[1]
		if !before.Has(was) {
			continue
		}
		if faulty.Push(line); before.Mended(was) {
			mended.Push(line)
		}
		if before.Kept(was) {
			kept.Push(line)
			err = errors.Join(err, c.copyValue(numberedKey(prefixExpected, was), numberedKey(prefixExpected, line)))
		}
	}
	if len(faulty) == 0 {
		if ids = 0; before.outlastsRetirement {
			return err
		}
	}
	isFaulty := faulty.Bitmap()
	next := before.with(ids, func(i int, w *word) {
		if lines := isFaulty.Word(i); lines != 0 {
			w.alert(lines)
			w.blind |= lines
			w.well.increment(mended.Word(i))
			w.keep(kept.Word(i))
		}
	})
	next.outlastsRetirement = true
	c.setFaults(next, unchanged)
	return err
}

// carryLateFaults takes the lines of late alerts, and gives their faults to those that have returned under new ids.
func (c *change) carryLateFaults(window int64, lines lineset.Set) {
	var newest *topology.Inventory
	for active := range c.head.Epochs {
		if newest == nil || active.Inventory.Len() > newest.Len() {
			newest = active.Inventory
		}
	}
	var returned []uint32
	for line := range lines.In(func(at int) uint64 { return ^newest.ActiveLines().Word(at) }).All() {
		if last, known := newest.Lookup(newest.Name(line)); known && last != line {
			returned = append(returned, last)
		}
	}
	slices.Sort(returned)
	c.setFaults(c.head.Faults.markedSet(newest.Len(), c.head.withoutAccepted(window, lineset.SetOf(returned...)), (*word).alert), unchanged)
}

// forgetUnissued drops the faults and anchors of the ids that only a staged epoch of 0.4.0 or earlier had. Other lines may get them.
func (c *change) forgetUnissued() error {
	before, issued := c.head.Faults, c.head.Current.Inventory.Len()
	if before == nil {
		return nil
	}
	c.setFaults(before.with(before.covered(issued), func(i int, w *word) {
		if unissued := uint64(math.MaxUint64) << max(0, issued-64*i); unissued != 0 {
			w.accept(unissued)
			w.blind &^= unissued
		}
	}), unchanged)
	var stale [][]byte
	err := c.tx.Scan(numberedKey(prefixAnchors, uint32(issued)), numberedKey(prefixAnchors, math.MaxUint32), false, func(key, _ []byte) bool {
		stale = append(stale, slices.Clone(key))
		return true
	})
	for _, key := range stale {
		c.tx.Delete(key)
	}
	return err
}
