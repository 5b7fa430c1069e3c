package placement

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A Fold is what merging an epoch's reports needs, beyond the edit that followed it. It takes as much memory as that
// edit changed, whatever the number of lines. It is sent and never stored, so it has no format number.
type Fold struct {
	Number uint64
	Rule   fdr.Params
	Edit   Edit
	// Committees has those that the edit revised.
	Committees []foldedCommittee

	// The rest is only for Storable, and is not sent. issued and places are the lengths of its inventory's lists.
	change         Change
	quotas         []Quota
	issued, places int
	// rewired has each line that the edit gave another place, and the place that it had.
	rewired [][2]uint32
}

// unfolding is what an epoch was unfolded from.
type unfolding struct {
	later *Epoch
	folds []*Fold
}

type foldedCommittee struct {
	Index    int
	Revision uint64
	Edits    []ListEdit
	// Changed are the lines that only one of its two lists has. Listed is the length of its own.
	Changed []uint32
	Listed  int
}

// FoldsInto reports whether a later epoch has come of e by edits alone. It then has the same seats.
func (e *Epoch) FoldsInto(next *Epoch) bool { return next.IsEdit() && next.Move() == e.Move() }

// Fold returns what next lacks of e, which FoldsInto it.
func (e *Epoch) Fold(next *Epoch) Fold {
	f := Fold{Number: e.Number, Rule: e.Rule, Edit: e.Edit, change: e.Change, quotas: e.Quotas, issued: e.Inventory.Len(), places: e.Inventory.PlaceCount()}
	for line := range e.Inventory.PlacedUnlike(next.Inventory) {
		f.rewired = append(f.rewired, [2]uint32{line, e.Inventory.PlaceIndex(line)})
	}
	for i, c := range e.Committees {
		if after := next.Committees[i]; after.Revision != c.Revision {
			changed := slices.Clone(lineset.Xor(c.Lines, after.Lines)) // Xor may leave room for both lists.
			f.Committees = append(f.Committees, foldedCommittee{i, c.Revision, c.Edits, changed, len(c.Lines)})
		}
	}
	return f
}

// ListLengths yields each committee that the edit revised, and how many lines it had before.
func (f *Fold) ListLengths(yield func(committee, lines int) bool) {
	for _, c := range f.Committees {
		if !yield(c.Index, c.Listed) {
			return
		}
	}
}

// Unfold returns the epoch of the first of some folds. Each is followed by the next, and the last by e.
// like may be nil, and only saves time and memory: the result shares each list of lines that is the same.
//
// The result has its own rule, revisions and lists, and e's inventory. So that names all its lines, but may not say which were active.
func (e *Epoch) Unfold(folds []*Fold, like *Epoch) *Epoch {
	was := e.derive()
	was.Number, was.Rule, was.Edit, was.Committees = folds[0].Number, folds[0].Rule, folds[0].Edit, slices.Clone(e.Committees)
	was.Change, was.Quotas, was.unfolded = folds[0].change, folds[0].quotas, &unfolding{e, folds}
	was.shareSeats(e)
	alike := like != nil && like.Move() == e.Move()
	seen, changed := make([]bool, len(e.Committees)), map[int][]uint32{}
	for _, f := range folds {
		for _, folded := range f.Committees {
			i, c := folded.Index, &was.Committees[folded.Index]
			if !seen[i] {
				seen[i], c.Revision, c.Edits = true, folded.Revision, folded.Edits
			}
			if alike && like.Committees[i].Revision == c.Revision {
				c.Lines = like.Committees[i].Lines
			} else {
				changed[i] = append(changed[i], folded.Changed...)
			}
		}
	}
	for i, lines := range changed {
		was.Committees[i].Lines = lineset.Xor(was.Committees[i].Lines, namedOnce(lines))
	}
	return was
}

// namedOnce sorts some lines, and drops those that came and went again. No id is ever issued twice.
func namedOnce(lines []uint32) []uint32 {
	slices.Sort(lines)
	once := lines[:0]
	for _, line := range lines {
		if last := len(once) - 1; last >= 0 && once[last] == line {
			once = once[:last]
		} else {
			once = append(once, line)
		}
	}
	return once
}

// unfoldedPosition is Position without an index of its own. No edit sends a line to another committee, so only one
// that has been retired since must be searched for.
func (e *Epoch) unfoldedPosition(line uint32) (committee int, position uint32, ok bool) {
	committee, _, ok = e.unfolded.later.Position(line)
	if !ok {
		return e.search(line)
	}
	at, ok := slices.BinarySearch(e.Committees[committee].Lines, line)
	return committee, uint32(at), ok
}

// Storable returns the epoch as it was before it was folded, with an inventory of its own. That takes as long as loading one.
func (e *Epoch) Storable() *Epoch {
	if e.unfolded == nil {
		return e
	}
	own := e.unfolded.folds[0]
	was := e.Inventory.Rewind(e.Number, own.issued, own.places)
	for _, f := range slices.Backward(e.unfolded.folds) {
		for _, rewired := range f.rewired {
			if int(rewired[0]) < own.issued {
				was.MoveInactive(rewired[0], rewired[1])
			}
		}
	}
	for _, c := range e.Committees {
		for _, line := range c.Lines {
			was.Put(line, was.PlaceIndex(line))
		}
	}
	whole := e.derive()
	whole.Number, whole.Edit, whole.Inventory = e.Number, e.Edit, was.Done()
	return whole
}
