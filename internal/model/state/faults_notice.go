package state

import (
	"cmp"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// mostChanged is how many lines may change before all notices are made afresh.
const mostChanged = 1024

// notices remembers what each committee is told of one version of the faults.
//
// Making them all visits every line. After a storm, a window has hundreds of versions, most of which change no
// notice. So a version shares those of an earlier one, for each committee that has none of the lines changed since.
type notices struct {
	own     *sync.Map // noticeKey to wire.ActiveFaults
	ownOnce sync.Once
	// earlier may be nil. changed are the lines that it does not hold for.
	earlier *sync.Map
	changed []uint32
}

type noticeKey struct {
	epoch           uint64
	committee, seen int
}

func (n *notices) made() *sync.Map {
	n.ownOnce.Do(func() { n.own = new(sync.Map) })
	return n.own
}

// follow must be called before a version is in use.
func (n *notices) follow(before *notices, changed []uint32) {
	switch {
	case len(changed) == 0:
		n.ownOnce.Do(func() { n.own = before.made() })
		n.earlier, n.changed = before.earlier, before.changed
	case len(before.changed)+len(changed) <= mostChanged:
		n.earlier, n.changed = cmp.Or(before.earlier, before.made()), slices.Concat(before.changed, changed)
	}
}

// of returns where the notices of a committee with some lines are kept.
func (n *notices) of(lines []uint32) *sync.Map {
	among := func(line uint32) bool {
		if len(lines) == 0 || line < lines[0] || line > lines[len(lines)-1] {
			return false
		}
		_, found := slices.BinarySearch(lines, line)
		return found
	}
	if n.earlier == nil || slices.ContainsFunc(n.changed, among) {
		return n.made()
	}
	return n.earlier
}

// noticeLists lends room for a notice's positions. In a storm, every line is listed.
var noticeLists = sync.Pool{New: func() any { return new([2][]uint32) }}

// Notice returns what the members of a committee are told. The caller must not change it.
// A line that the last window did not cover is blind: one that is only staged, or any after a restore.
// It is nil if that is not known.
func (h *Head) Notice(active *ActiveEpoch, committee int) wire.ActiveFaults {
	f := h.Faults
	if bulletin, which := h.bulletin(active, committee); bulletin != nil {
		return bulletin.Notices[which]
	} else if f == nil {
		return nil
	}
	key := noticeKey{active.Number, committee, cmp.Or(f.issued, h.Current.Inventory.Len())}
	if h.Restored || h.Latest != h.Last {
		key.seen = 0
	}
	lines := active.Committees[committee].Lines
	kept := f.notices.of(lines)
	if notice, ok := kept.Load(key); ok {
		return notice.(wire.ActiveFaults)
	}
	lists := noticeLists.Get().(*[2][]uint32)
	defer noticeLists.Put(lists)
	lists[0], lists[1] = f.unwell(lines, key.seen, lists[0][:0], lists[1][:0])
	notice := wire.ActiveFaults(nil).Append(active.Revision(committee), lists[0], lists[1])
	kept.Store(key, notice)
	return notice
}

// unwell appends the positions of those of some lines that are faulty, and of those that are blind or not among the first that were seen.
func (f *ActiveFaults) unwell(lines []uint32, seen int, faulty, blind []uint32) (_, _ []uint32) {
	for position := 0; position < len(lines); {
		index := lines[position] / 64
		w, _ := f.locate(lines[position])
		active, unmeasured := w.active, w.blind|^uint64(0)<<min(64, max(0, seen-64*int(index)))
		for ; position < len(lines) && lines[position]/64 == index; position++ {
			if active|unmeasured == 0 {
				continue
			}
			bit := uint64(1) << (lines[position] % 64)
			if active&bit != 0 {
				faulty = append(faulty, uint32(position))
			}
			if unmeasured&bit != 0 {
				blind = append(blind, uint32(position))
			}
		}
	}
	return faulty, blind
}
