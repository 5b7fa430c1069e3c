package state

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// ActiveFaults says which lines are faulty. It is a function of the log, so
// every replica has the same, and it never changes once a Head holds it.
//
// A line's fault is active from any alert until the line has been seen well in
// RecoveryWindows windows since its last alert, or until an operator accepts it.
// A window in which the line is blind, or out of the inventory (faults_retired.go), does not count.
//
// A collector that first meets a line during a fault needs to know which series that is in. So the
// line is owed its committee's word until anchors from after the onset are kept in the log (anchors.go).
//
// Lines are handled 64 at a time, with each counter spread over one word for
// each of its bits, so that a window costs the same in a storm as in calm.
type ActiveFaults struct {
	blocks []*block // nil where all is well
	// windows counts those that were observed.
	windows uint64
	// blindFor counts the windows in a row in which all of so many lines were blind, and nothing else happened.
	blindFor, lines int
	// issued is how many ids the last window's inventory had, or 0 if there was none since the start.
	issued int
	// outlastsRetirement is set by the first StageWithFaults. Until then a retired line counts as well.
	outlastsRetirement bool
	judged             lineset.Bitmap // faults_judged.go

	notices notices
}

const (
	counterBits = 5
	// RecoveryWindows is in how many windows a line must be seen well for its fault to end.
	RecoveryWindows = 1 << counterBits
	// blockWords is how many words are copied, and stored, together.
	blockWords = 16
	blockLines = 64 * blockWords
)

type block [blockWords]word

var allWell block

func (f *ActiveFaults) block(index int) *block {
	if f == nil || index >= len(f.blocks) || f.blocks[index] == nil {
		return &allWell
	}
	return f.blocks[index]
}

func (f *ActiveFaults) locate(line uint32) (w *word, bit uint64) {
	return &f.block(int(line / blockLines))[line/64%blockWords], 1 << (line % 64)
}

// Has reports whether a line has an active fault. Before TrackFaults, when f is nil, any line may.
func (f *ActiveFaults) Has(line uint32) bool {
	w, bit := f.locate(line)
	return f == nil || w.active&bit != 0
}

// Blind reports whether a line was blind in the last window.
func (f *ActiveFaults) Blind(line uint32) bool {
	w, bit := f.locate(line)
	return w.blind&bit != 0
}

// Mended reports whether a line's active fault was one run of alerts, after which the line was seen well.
func (f *ActiveFaults) Mended(line uint32) bool {
	w, bit := f.locate(line)
	return w.well.counting()&^w.relapsed&bit != 0
}

// Unexplained reports whether a line has a fault that may still be there, and of which the log does not have its committee's word.
func (f *ActiveFaults) Unexplained(line uint32) bool {
	w, bit := f.locate(line)
	return w.unexplained()&bit != 0
}

// Lasting yields the lines that have been Unexplained for more than one window. It starts at about the given line, and goes round.
func (f *ActiveFaults) Lasting(from uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for step := range f.blocks {
			index := (int(from/blockLines) + step) % len(f.blocks)
			for i, w := range f.block(index) {
				for line := range linesOf(index*blockWords+i, w.lasting()) {
					if !yield(line) {
						return
					}
				}
			}
		}
	}
}

// linesOf yields the ids of some of a word's lines.
func linesOf(index int, lines uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for lines != 0 && yield(uint32(64*index+bits.TrailingZeros64(lines))) {
			lines &= lines - 1
		}
	}
}

// Kept reports whether a line's anchors were stored during its active fault.
func (f *ActiveFaults) Kept(line uint32) bool {
	w, bit := f.locate(line)
	return w.kept&bit != 0
}

// Owed returns for how many windows, up to RecoveryWindows, a line has been
// faulty or blind, and not Kept. It is 0 for any other line.
func (f *ActiveFaults) Owed(line uint32) (windows int) {
	w, bit := f.locate(line)
	switch {
	case w.owed()&bit == 0:
		return 0
	case w.overdue&bit != 0:
		return RecoveryWindows
	}
	for place, lines := range w.waited {
		if lines&bit != 0 {
			windows |= 1 << place
		}
	}
	return max(1, windows)
}

// covered returns how many ids there are in the blocks of an inventory, and of the staged lines that have a fault.
func (f *ActiveFaults) covered(lines int) int {
	return max(len(f.blocks), (lines+blockLines-1)/blockLines) * blockLines
}

// with returns f with each word of an inventory edited. It shares the blocks that stay the same.
func (f *ActiveFaults) with(lines int, edit func(index int, w *word)) *ActiveFaults {
	return f.withSome(lines, everyBlock, edit)
}

func everyBlock(int) bool { return true }

// withSome is with, for only the blocks that are touched. Words are edited in order.
func (f *ActiveFaults) withSome(lines int, touched func(block int) bool, edit func(index int, w *word)) *ActiveFaults {
	return f.reusing(f, lines, touched, edit)
}

// reusing is withSome, for an f that is not needed afterwards. Where only counters move, it overwrites any block that is not shared's too.
// Each window of an outage changes every block, and fresh memory for them takes longer than all the rest.
func (f *ActiveFaults) reusing(shared *ActiveFaults, lines int, touched func(block int) bool, edit func(index int, w *word)) *ActiveFaults {
	next := &ActiveFaults{windows: f.windows, issued: f.issued, outlastsRetirement: f.outlastsRetirement, judged: f.judged, blocks: make([]*block, f.covered(lines)/blockLines)}
	copy(next.blocks, f.blocks)
	edited := new(block)
	for b := range next.blocks {
		if !touched(b) {
			continue
		}
		*edited = *f.block(b)
		for i := range min(blockWords, (lines+63)/64-b*blockWords) {
			edit(b*blockWords+i, &edited[i])
		}
		switch was := f.block(b); {
		case *edited == *was:
		case *edited == allWell:
			next.blocks[b] = nil
		case was != shared.block(b) && was != &allWell && onlyCounted(was, edited):
			*was = *edited
		default:
			next.blocks[b], edited = edited, new(block)
		}
	}
	return next
}

// marked returns f with some lines of an inventory edited. A storm has hundreds of small edits a window, so it visits only their blocks.
func (f *ActiveFaults) marked(lines int, ids []uint32, edit func(w *word, lines uint64)) *ActiveFaults {
	if !slices.IsSorted(ids) {
		ids = slices.Sorted(slices.Values(ids))
	}
	return f.markedSet(lines, lineset.SetOf(ids...), edit)
}

func (f *ActiveFaults) markedSet(lines int, ids lineset.Set, edit func(w *word, lines uint64)) *ActiveFaults {
	if f == nil || len(ids) == 0 {
		return f
	}
	touched := func(block int) bool { return len(ids) > 0 && int(ids.First()/blockLines) == block }
	var changed []uint32
	next := f.withSome(lines, touched, func(i int, w *word) {
		if len(ids) == 0 || int(ids.First()/64) != i {
			return
		}
		active, blind := w.active, w.blind
		edit(w, ids[:1].Word(i))
		ids = ids[1:]
		if len(changed) <= mostChanged {
			changed = slices.AppendSeq(changed, linesOf(i, (active^w.active)|(blind^w.blind)))
		}
	})
	next.notices.follow(&f.notices, changed)
	return next
}

// after returns how the lines of an inventory stand after a window. shared is as in reusing.
func (f *ActiveFaults) after(record *PackedRecord, inventory *topology.Inventory, shared *ActiveFaults) *ActiveFaults {
	lines, dark := inventory.Len(), record.AllBlind && record.Alerts.Len() == 0
	if f == nil {
		return nil
	}
	if dark && f.blindFor > RecoveryWindows && lines == f.lines {
		// Every counter has run out, so only the count changes. That must not be skipped, since a replica that has just started takes no shortcut.
		next := f.withSome(lines, func(int) bool { return false }, nil)
		next.windows, next.blindFor, next.lines = f.windows+1, f.blindFor, lines
		return next
	}
	alerts, blind := lineset.NewBitmap(lines), lineset.NewBitmap(lines)
	alerts.Include(record.Alerts.Lines)
	if blind.Add(record.Blind...); record.AllBlind {
		blind = slices.Repeat(lineset.Bitmap{math.MaxUint64}, len(blind))
		blind[len(blind)-1] >>= -lines & 63
	}
	off := lineset.SetOf(record.Off...).Bitmap()
	next := f.reusing(shared, f.covered(lines), everyBlock, func(i int, w *word) {
		var alerting, unseen uint64
		if i < len(alerts) {
			alerting, unseen = alerts[i], blind[i]
		}
		unseen |= off.Word(i) & w.active // Losing power repairs nothing.
		if f.outlastsRetirement && w.active&^(alerting|unseen) != 0 {
			unseen |= outOfService(inventory, i, w)
		}
		if alerting|unseen|w.active|w.alerting|w.blind != 0 {
			w.observe(alerting, unseen)
		}
	})
	next.windows, next.issued = f.windows+1, lines
	if next.lines = lines; dark && lines == f.lines {
		next.blindFor = f.blindFor + 1
	}
	return next
}

// observe takes a window's record into the active faults.
func (c *change) observe(record *PackedRecord) error {
	h := c.head
	if c.sharedFaults == nil {
		c.sharedFaults = h.Faults
	}
	next := h.Faults.after(record, h.Current.Inventory, c.sharedFaults)
	if next != h.Faults && !record.AllBlind {
		c.noteJudged(next)
	}
	c.setFaults(next, onlyCounted)
	c.markFaults(h.acceptedOver(record.Window), (*word).accept)
	c.markFaults(h.evacuating(), (*word).drop)
	return c.expireAnchors(record.Window)
}

// markFaults edits some lines, outside any window.
func (c *change) markFaults(lines []uint32, edit func(w *word, lines uint64)) {
	c.setFaults(c.head.Faults.marked(c.head.Current.Inventory.Len(), lines, edit), unchanged)
}
