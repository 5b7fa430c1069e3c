package state

import (
	"cmp"
	"slices"
)

// A collector that was cut off names the list of lines that it had when the cut began, and the first windows of its backlog end
// before the rest are fetched. So while any window is missed, the head keeps the former epochs: those whose windows are all final.
// They serve only to read such reports. No command depends on them, so one that has expired or is lost can be done without.

// FormerTenure locates a former epoch.
type FormerTenure struct {
	Tenure
	// MovedAt is the first window of the move that ended it, or 0 if an edit did.
	MovedAt int64 `json:"moved_at,omitempty"`
}

// Listers yields the whole epochs whose lists of lines a report may name, oldest first.
func (h *Head) Listers(yield func(*ActiveEpoch) bool) {
	for _, active := range h.former {
		if !yield(active) {
			return
		}
	}
	h.Epochs(yield)
}

// dropEarlier makes former epochs of those whose windows are all final, and lets go of any that no report will name.
func (h *Head) dropEarlier() {
	open, earlier := h.earlierAt(h.Final + 1)
	if !earlier {
		open = len(h.Earlier)
	}
	h.Former = slices.Clip(h.Former)
	for _, over := range h.Earlier[:open] {
		h.addFormer(over)
	}
	if h.Earlier = h.Earlier[open:]; len(h.Earlier) == 0 {
		h.Earlier = nil
	}
	if unneeded := h.unneededFormer(); unneeded > 0 {
		h.dropFormer(unneeded)
	}
}

// addFormer takes the oldest of the earlier epochs.
func (h *Head) addFormer(over Tenure) {
	former := FormerTenure{Tenure: over}
	if len(h.earlier) > 0 && h.earlier[0].Number == over.Epoch { // Otherwise it is folded already.
		if whole, next := h.earlier[0], h.after(0); !whole.FoldsInto(next.Epoch) {
			h.former, former.MovedAt = append(slices.Clip(h.former), whole), h.firstAfter(over)
		} else if len(h.Missed) > 0 {
			h.folded.add(new(whole.Fold(next.Epoch)))
		}
		h.earlier = slices.Clone(h.earlier[1:])
	}
	h.Former = append(h.Former, former)
}

// firstAfter returns the first window of the epoch that follows an earlier one.
func (h *Head) firstAfter(earlier Tenure) int64 {
	if next := slices.Index(h.Earlier, earlier) + 1; next < len(h.Earlier) {
		return h.Earlier[next].First
	}
	return h.Current.First
}

// unneededFormer counts the oldest former epochs that can go. Beside a dead committee some window is always missed. The head then
// keeps no more epochs than a report's life has windows, and one that a move has left whole for no longer than that life.
func (h *Head) unneededFormer() int {
	if len(h.Missed)+len(h.Shelves) == 0 {
		return len(h.Former)
	}
	life := h.Schedule.ReportLife()
	unneeded := min(len(h.Former), len(h.Former)+len(h.Earlier)-int(life))
	for i, former := range h.Former {
		if former.MovedAt != 0 && former.MovedAt < h.Final-life {
			unneeded = max(unneeded, i+1)
		}
	}
	return unneeded
}

func (h *Head) dropFormer(count int) {
	last := h.Former[count-1].Epoch
	h.Former = append([]FormerTenure(nil), h.Former[count:]...)
	h.former = slices.DeleteFunc(slices.Clone(h.former), func(a *ActiveEpoch) bool { return a.Number <= last })
	h.folded.dropBefore(last + 1)
}

func (h *Head) formerTenures() []Tenure {
	tenures := make([]Tenure, len(h.Former))
	for i, former := range h.Former {
		tenures[i] = former.Tenure
	}
	return tenures
}

// foldedTenure returns that of a folded epoch, which is former or earlier.
func (h *Head) foldedTenure(epoch uint64) Tenure {
	if at, former := slices.BinarySearchFunc(h.Former, epoch, func(t FormerTenure, epoch uint64) int { return cmp.Compare(t.Epoch, epoch) }); former {
		return h.Former[at].Tenure
	}
	at, _ := slices.BinarySearchFunc(h.Earlier, epoch, func(t Tenure, epoch uint64) int { return cmp.Compare(t.Epoch, epoch) })
	return h.Earlier[at]
}

// MoveFrom returns the move of the oldest known epoch that has at least some number, or of Current. It unfolds nothing.
func (h *Head) MoveFrom(epoch uint64) uint64 { return h.wholeFrom(epoch).Move() }

// MayList returns the numbers to try with EarlierFrom, for an epoch that knows a committee's list at some revision.
// The second leads to the next move, since a revision may be of that one while it was staged.
func (h *Head) MayList(revision uint64) [2]uint64 {
	move, last := h.MoveFrom(revision), revision
	for whole := range h.Listers {
		if whole.Move() == move {
			last = max(last, whole.Number)
		}
	}
	return [2]uint64{revision, last + 1}
}
