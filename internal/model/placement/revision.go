package placement

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// An epoch is a move or an edit. A move changes seats or sends lines to other committees. It is staged, so
// that collectors can warm up. An edit only adds, retires or rewires lines, and needs no warm-up.
//
// A committee's revision names its seats and its list of lines, so a report needs no more to be understood.
// It is the number of the last epoch that was a move, or that edited one of this committee's lines.

// Edit says how an epoch that is an edit came about. A move has the zero value.
type Edit struct {
	// Move is the last move before it, whose seats it has.
	Move uint64 `json:"move"`
	// Epoch and First are the epoch and the window in which the lines change. A move that
	// is staged at that time takes the same edit, and gets the number after Epoch.
	Epoch uint64 `json:"epoch"`
	First int64  `json:"first"`
}

// IsEdit reports whether the epoch differs from its base only in its lines.
func (e *Epoch) IsEdit() bool { return e.Edit.Move != 0 }

// Move returns the number under which the epoch's seats were staged. Edits do not change it.
func (e *Epoch) Move() uint64 { return cmp.Or(e.Edit.Move, e.Number) }

// Revision returns a committee's revision. A collector with no seat, whose committee is -1, has the move's.
func (e *Epoch) Revision(committee int) uint64 {
	if committee < 0 {
		return e.Move()
	}
	return cmp.Or(e.Committees[committee].Revision, e.Move())
}

// editWindows is for how long, at least, a committee remembers a list that an edit has replaced.
const editWindows = 90

// A ListEdit leads from a committee's list of lines back to the one before.
type ListEdit struct {
	// Was is the revision that it replaced, from window First on.
	Was   uint64 `json:"was"`
	First int64  `json:"first"`
	// Added counts the new lines. They have the highest ids, so they end the list.
	Added   int      `json:"added,omitempty"`
	Retired []uint32 `json:"retired,omitempty"`
}

// revise gives the committee the revision of an edit, and returns its record of that edit.
func (c *Committee) revise(e *Epoch) *ListEdit {
	if c.Revision != e.Number {
		for len(c.Edits) > 0 && c.Edits[0].First < e.Edit.First-editWindows {
			c.Edits = c.Edits[1:]
		}
		c.Edits = slices.Concat(c.Edits, []ListEdit{{Was: cmp.Or(c.Revision, e.Move()), First: e.Edit.First}})
		c.Revision = e.Number
	}
	return &c.Edits[len(c.Edits)-1]
}

func (l *ListEdit) note(line uint32, added, retired bool) {
	if added {
		l.Added++
	} else if retired {
		l.Retired = append(l.Retired, line)
	}
}

// forgetEdits gives all committees the revision of a new move.
func forgetEdits(committees []Committee) {
	for c := range committees {
		committees[c].Revision, committees[c].Edits = 0, nil
	}
}

// EditsSince returns the edits that a committee has had since a revision, oldest first.
// It fails if the revision had other seats, or is forgotten. The epoch's own number stands for the present revision.
func (e *Epoch) EditsSince(committee int, revision uint64) (_ []ListEdit, known bool) {
	if revision == e.Revision(committee) || revision == e.Number {
		return nil, true
	}
	edits := e.Committees[committee].Edits
	if at := slices.IndexFunc(edits, func(l ListEdit) bool { return l.Was == revision }); at >= 0 {
		return edits[at:], true
	}
	return nil, false
}

// LinesAt returns the list that a committee had at a revision, if EditsSince knows it.
func (e *Epoch) LinesAt(committee int, revision uint64) (lines []uint32, known bool) {
	edits, known := e.EditsSince(committee, revision)
	if !known {
		return nil, false
	}
	var retired []uint32
	added := 0
	for _, edit := range edits {
		retired, added = append(retired, edit.Retired...), added+edit.Added
	}
	if lines = e.Committees[committee].Lines; len(retired) > 0 {
		slices.Sort(retired)
		lines = lineset.Xor(lines, retired)
	}
	return lines[:max(0, len(lines)-added)], true
}
