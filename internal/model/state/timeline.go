package state

import (
	"fmt"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// An epoch that the head holds is in one of these states:
//
//	earlier   All its windows are decided, and some still take reports. An old one may be folded.
//	Current   It has the next window to be decided. Collectors are told its lines.
//	coming    An edit whose first window is fixed. Collectors hear of it when it is Current.
//	Next      A move. It is staged until Activate fixes its first window. Collectors warm up on it.
//
// Epochs take effect in the order of their numbers. If two have one first window, only the later has any window.
// An edit is made to the latest epoch whose first window is fixed, and to the staged one. So those two have the same lines.

// Tenure is an epoch's place in time.
type Tenure struct {
	Epoch uint64 `json:"epoch"`
	// First is the epoch's first window, or 0 while it is only staged.
	First int64 `json:"first"`
}

// ActiveEpoch is an epoch, ready for use.
type ActiveEpoch struct {
	*placement.Epoch
	// First is the epoch's first window, or 0 while it is only staged.
	First int64
	// Merger is the epoch's rule.
	Merger *fdr.Rule
}

func activeEpoch(epoch *placement.Epoch, first int64) (*ActiveEpoch, error) {
	rule, err := fdr.NewRule(epoch.Rule)
	if err != nil {
		return nil, fmt.Errorf("epoch %d: %w", epoch.Number, err)
	}
	return &ActiveEpoch{Epoch: epoch, First: first, Merger: rule}, nil
}

func (a *ActiveEpoch) tenure() Tenure { return Tenure{Epoch: a.Number, First: a.First} }

func (a *ActiveEpoch) startsBy(window int64) bool {
	return a != nil && a.First != 0 && a.First <= window
}

// EpochFor returns the epoch of a window after Final, or nil if there is none yet.
func (h *Head) EpochFor(window int64) *ActiveEpoch {
	if at, earlier := h.earlierAt(window); earlier {
		return h.earlierEpoch(h.Earlier[at])
	}
	active := h.Current
	for _, edit := range h.coming {
		if edit.startsBy(window) {
			active = edit
		}
	}
	if h.Next.startsBy(window) && (active == nil || active.Number < h.Next.Number) {
		return h.Next
	}
	return active
}

// Epochs yields every epoch that may still take reports, oldest first: those of the windows after Final.
// It leaves out those that are folded, each of which has the seats of the next.
func (h *Head) Epochs(yield func(*ActiveEpoch) bool) {
	beforeNext := len(h.coming)
	for h.Next != nil && beforeNext > 0 && h.coming[beforeNext-1].Number > h.Next.Number {
		beforeNext--
	}
	for _, epochs := range [...][]*ActiveEpoch{h.earlier, {h.Current}, h.coming[:beforeNext], {h.Next}, h.coming[beforeNext:]} {
		for _, active := range epochs {
			if active != nil && !yield(active) {
				return
			}
		}
	}
}

// seatsEnd returns a later window, before which the seats stay those of some window.
func (h *Head) seatsEnd(window int64) int64 {
	if at, earlier := h.earlierAt(window); earlier {
		next := h.Current.First
		if at+1 < len(h.Earlier) {
			next = h.Earlier[at+1].First
		}
		return max(next, h.SeatsFor(window).First)
	}
	for active := range h.Epochs {
		if active.First > window {
			return active.First
		}
	}
	return math.MaxInt64
}

// Newest returns the last epoch whose first window is fixed. It has every edit that has been committed.
func (h *Head) Newest() *ActiveEpoch { return h.EpochFor(math.MaxInt64) }

// Staged returns the move that waits to be activated, or nil.
func (h *Head) Staged() *placement.Epoch {
	if h.Next == nil || h.Next.First != 0 {
		return nil
	}
	return h.Next.Epoch
}

func (h *Head) stagedNumber() uint64 {
	if h.Staged() == nil {
		return 0
	}
	return h.Next.Number
}

// StagesLines reports whether the staged epoch has lines of its own, as one of 0.4.0 or earlier may. No edit can be made to it.
func (h *Head) StagesLines() bool {
	staged, lines := h.Staged(), h.Newest().Inventory
	return staged != nil && staged.Inventory != lines && !topology.Compare(lines, staged.Inventory).Empty()
}

// NextNumber returns the number of the next epoch to be made.
func (h *Head) NextNumber() uint64 { return h.NumberAfter(max(h.Newest().Number, h.stagedNumber())) }

// FirstEditable returns the first window whose lines the log lets an edit change.
func (h *Head) FirstEditable() int64 { return max(h.Last+2, h.Newest().First) }

// RevisedAt returns the first window of a committee's revision in Current or Next, or 0 if that is only staged.
func (h *Head) RevisedAt(active *ActiveEpoch, committee int) int64 {
	if active != h.Current || !active.IsEdit() {
		return active.First
	}
	if committee >= 0 {
		if edits := active.Committees[committee].Edits; len(edits) > 0 {
			return max(h.MovedAt, edits[len(edits)-1].First)
		}
	}
	return h.MovedAt
}

// schedule adds an edit to the coming ones, in place of any that it leaves without a window.
func (h *Head) schedule(edit *ActiveEpoch) {
	kept := slices.DeleteFunc(slices.Clone(h.coming), func(a *ActiveEpoch) bool { return a.First == edit.First })
	h.setComing(append(kept, edit))
}

func (h *Head) setComing(edits []*ActiveEpoch) {
	h.coming, h.Coming = nil, nil
	for _, edit := range edits {
		h.coming, h.Coming = append(h.coming, edit), append(h.Coming, edit.tenure())
	}
}

// enterEpoch makes the epoch of the next window the current one.
func (c *change) enterEpoch() error {
	h, window := c.head, c.head.Last+1
	before, now := h.Current, h.EpochFor(window)
	for len(h.recent) > 0 && h.recent[0].until < window-incident.Memory {
		h.recent = slices.Clone(h.recent[1:])
	}
	if now == before {
		h.foldOld()
		return nil
	}
	if before != nil {
		h.earlier, h.Earlier = append(slices.Clip(h.earlier), before), append(slices.Clip(h.Earlier), h.Tenures[0])
		h.remember(before, window)
	}
	h.Current, h.Tenures[0] = now, now.tenure()
	h.foldOld()
	h.setComing(slices.DeleteFunc(slices.Clone(h.coming), func(a *ActiveEpoch) bool { return a.startsBy(window) }))
	for _, move := range [...]*ActiveEpoch{before, h.Next} {
		if now.IsEdit() && move.startsBy(window) && (move == h.Next || !move.IsEdit()) {
			h.MovedAt = move.First
		}
	}
	if h.Next.startsBy(window) {
		h.Next, h.Tenures[1] = nil, Tenure{}
		h.reviseAll()
	} else if err := c.reviseEdited(before, now); err != nil {
		return err
	}
	_, err := c.saveSetup()
	return err
}

// A recentEpoch is over, but stays in memory, since a new leader reads the last windows again.
// The epochs after it, up to the window until, are a few differences away.
type recentEpoch struct {
	*ActiveEpoch
	until int64
}

// recentStride is how many windows of edits one recentEpoch stands for.
const recentStride = 16

func (h *Head) remember(over *ActiveEpoch, until int64) {
	h.recent = slices.Clone(h.recent)
	if n := len(h.recent); n > 0 && h.recent[n-1].Move() == over.Move() && over.First < h.recent[n-1].First+recentStride {
		h.recent[n-1].until = until
	} else {
		h.recent = append(h.recent, recentEpoch{over, until})
	}
}
