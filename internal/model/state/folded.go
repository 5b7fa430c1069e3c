package state

import (
	"cmp"
	"slices"
	"sync"
	"weak"

	"github.com/quorvet/quorvet/internal/model/placement"
)

// A committee that is cut off keeps a day of windows open, and each may have an epoch of its own. So an earlier epoch is
// folded once its windows are older than the horizon: only its difference from the next stays in memory, and it is unfolded
// while one of its windows has a turn or takes a report. The last epoch before each move stays whole, since the seats change there.

// folds are a head's folded epochs, oldest first. Like the head, they never change once they are published.
type folds struct {
	list []*placement.Fold
	// longest has, by committee, the most lines that any of them has listed.
	longest  []int
	unfolded *unfolded
}

// unfolded remembers the epochs that are in use. Successive heads share it.
type unfolded struct {
	mu     sync.Mutex
	epochs map[uint64]weak.Pointer[ActiveEpoch]
	// last is the latest to be unfolded. Windows mostly come in order, so the next shares most of its lists.
	last *placement.Epoch
}

func (f *folds) add(later ...*placement.Fold) {
	if len(later) == 0 {
		return
	}
	f.list, f.longest = slices.Concat(f.list, later), slices.Clone(f.longest)
	for _, fold := range later {
		for committee, lines := range fold.ListLengths {
			f.longest = append(f.longest, make([]int, max(0, committee+1-len(f.longest)))...)
			f.longest[committee] = max(f.longest[committee], lines)
		}
	}
	if f.unfolded == nil {
		f.unfolded = &unfolded{epochs: map[uint64]weak.Pointer[ActiveEpoch]{}}
	}
}

// find returns where an epoch is, or would be.
func (f *folds) find(epoch uint64) (at int, folded bool) {
	return slices.BinarySearchFunc(f.list, epoch, func(fold *placement.Fold, epoch uint64) int { return cmp.Compare(fold.Number, epoch) })
}

// dropBefore lets go of the epochs before one.
func (f *folds) dropBefore(epoch uint64) {
	if at, _ := f.find(epoch); at == len(f.list) {
		*f = folds{}
	} else if at > 0 {
		f.list = slices.Clone(f.list[at:])
	}
}

// LongestFolded returns the most lines that a committee has had in the epochs that Listers leaves out, since they are folded.
func (h *Head) LongestFolded(committee int) int {
	if committee >= len(h.folded.longest) {
		return 0
	}
	return h.folded.longest[committee]
}

// folds reports whether an earlier epoch need not stay whole, given the one that followed it.
func (h *Head) folds(active, next *ActiveEpoch) bool {
	return next.First <= h.Last-h.Schedule.Horizon() && active.FoldsInto(next.Epoch)
}

// after returns the whole epoch that follows one of h.earlier.
func (h *Head) after(index int) *ActiveEpoch {
	if index+1 < len(h.earlier) {
		return h.earlier[index+1]
	}
	return h.Current
}

// foldOld folds the epochs that have just grown old. Those before them that are whole are each the last of their move.
func (h *Head) foldOld() {
	var kept []*ActiveEpoch
	for i, active := range h.earlier {
		if next := h.after(i); h.folds(active, next) {
			h.folded.add(new(active.Fold(next.Epoch)))
		} else {
			kept = append(kept, active)
		}
	}
	h.earlier = kept
}

// earlierAt returns the index in Earlier of a window's epoch, if that is before Current. The oldest stands for all before it.
func (h *Head) earlierAt(window int64) (at int, earlier bool) {
	if len(h.Earlier) == 0 || window >= h.Current.First {
		return 0, false
	}
	after, _ := slices.BinarySearchFunc(h.Earlier, window+1, func(t Tenure, first int64) int { return cmp.Compare(t.First, first) })
	return max(0, after-1), true
}

// wholeFrom returns a former or earlier epoch if it is whole, and otherwise the first after it that is.
func (h *Head) wholeFrom(epoch uint64) *ActiveEpoch {
	for _, wholes := range [...][]*ActiveEpoch{h.former, h.earlier} {
		at, _ := slices.BinarySearchFunc(wholes, epoch, func(a *ActiveEpoch, epoch uint64) int { return cmp.Compare(a.Number, epoch) })
		if at < len(wholes) {
			return wholes[at]
		}
	}
	return h.Current
}

// EpochNumberFor is EpochFor(window).Number, but unfolds nothing.
func (h *Head) EpochNumberFor(window int64) uint64 {
	if at, earlier := h.earlierAt(window); earlier {
		return h.Earlier[at].Epoch
	}
	return h.EpochFor(window).Number
}

// SeatsFor returns an epoch with the seats of a window's, and perhaps other lines. It unfolds nothing.
func (h *Head) SeatsFor(window int64) *ActiveEpoch {
	if at, earlier := h.earlierAt(window); earlier {
		return h.wholeFrom(h.Earlier[at].Epoch)
	}
	return h.EpochFor(window)
}

// foldedFrom returns the oldest known epoch that has at least some number, if that one is folded.
func (h *Head) foldedFrom(epoch uint64) (number uint64, folded bool) {
	at, _ := h.folded.find(epoch)
	if at == len(h.folded.list) || h.wholeFrom(epoch).Number < h.folded.list[at].Number {
		return 0, false
	}
	return h.folded.list[at].Number, true
}

// EarlierFrom returns the oldest epoch before Current that has at least some number and is still known, or nil.
func (h *Head) EarlierFrom(epoch uint64) *ActiveEpoch {
	if number, folded := h.foldedFrom(epoch); folded {
		return h.earlierEpoch(h.foldedTenure(number))
	}
	if whole := h.wholeFrom(epoch); whole != h.Current {
		return whole
	}
	return nil
}

// WouldUnfold reports whether EarlierFrom has to unfold an epoch for some number. That can take milliseconds.
func (h *Head) WouldUnfold(epoch uint64) bool {
	number, folded := h.foldedFrom(epoch)
	if !folded {
		return false
	}
	u := h.folded.unfolded
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.epochs[number].Value() == nil
}

// earlierEpoch returns an epoch before Current, and unfolds it if it must.
func (h *Head) earlierEpoch(tenure Tenure) *ActiveEpoch {
	whole := h.wholeFrom(tenure.Epoch)
	if whole.Number == tenure.Epoch {
		return whole
	}
	u := h.folded.unfolded
	u.mu.Lock()
	defer u.mu.Unlock()
	if active := u.epochs[tenure.Epoch].Value(); active != nil {
		return active
	}
	from, _ := h.folded.find(tenure.Epoch)
	to, _ := h.folded.find(whole.Number)
	active, err := activeEpoch(whole.Unfold(h.folded.list[from:to], u.last), tenure.First)
	if err != nil {
		panic(err) // The same rule was built before it was folded.
	}
	if len(u.epochs) > len(h.folded.list) {
		clear(u.epochs) // Some are of epochs that are over.
	}
	u.epochs[tenure.Epoch], u.last = weak.Make(active), active.Epoch
	return active
}
