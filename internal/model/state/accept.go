package state

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// MaxAccepted is how many lines one acceptance may name.
const MaxAccepted = 20_000

// Accept tells the collectors of some lines that their present behaviour is normal.
type Accept struct {
	Lines []uint32 `json:"lines"`
	// HeardBy is the first window that their collectors report after they have heard of it. Earlier releases left it 0.
	HeardBy int64 `json:"heard_by,omitempty"`
	Mark
}

// Acceptance is a committed Accept.
type Acceptance struct {
	// Serial follows the time, so that it keeps growing after a restore.
	Serial int64 `json:"serial"`
	Accept
	// Quiet lists, in order, those of its lines that had no active fault.
	Quiet []uint32 `json:"quiet,omitempty"`
}

// Kind implements Command.
func (*Accept) Kind() Kind { return 864 }

func (a *Accept) apply(c *change) ([]byte, error) {
	return a.applyWith(c, func(earlier []Acceptance) []Acceptance { return a.after(earlier, c.head.Faults.Has) })
}

// acceptCrowding is an Accept that remembers only MaxAccepted lines in all.
type acceptCrowding struct{ Accept }

func (*acceptCrowding) Kind() Kind { return 31 }

func (a *acceptCrowding) apply(c *change) ([]byte, error) {
	return a.applyWith(c, func(earlier []Acceptance) []Acceptance {
		from, room := len(earlier), MaxAccepted-len(a.Lines)
		for ; from > 0 && len(earlier[from-1].Lines) <= room && !a.outlives(earlier[from-1]); from-- {
			room -= len(earlier[from-1].Lines)
		}
		return append(slices.Clone(earlier[from:]), a.following(earlier))
	})
}

func (a *Accept) applyWith(c *change, after func([]Acceptance) []Acceptance) ([]byte, error) {
	h := c.head
	if len(a.Lines) == 0 || len(a.Lines) > MaxAccepted {
		return refuse("accept between 1 and %d lines at a time", MaxAccepted)
	}
	if h.Current == nil || int(slices.Max(a.Lines)) >= h.Current.Inventory.Len() {
		return refuse("there is no line with id %d", slices.Max(a.Lines))
	}
	h.Accepted = after(h.Accepted)
	h.reviseAll()
	c.markFaults(a.Lines, (*word).accept)
	c.dropReserves(a.Lines)
	for _, line := range a.Lines {
		c.tx.Delete(numberedKey(prefixAnchors, line))
	}
	return c.saveSetup()
}

func (a *Accept) outlives(old Acceptance) bool {
	return a.AtMS-old.AtMS > wire.AcceptanceLife.Milliseconds()
}

func (a *Accept) following(earlier []Acceptance) Acceptance {
	next := Acceptance{Serial: a.AtMS, Accept: *a}
	if len(earlier) > 0 {
		next.Serial = max(next.Serial, earlier[len(earlier)-1].Serial+1)
	}
	return next
}

// after returns the earlier acceptances that are still worth keeping, and then this one.
// A line stays only in its latest, so together they are never larger than the inventory.
func (a *Accept) after(earlier []Acceptance, faulty func(line uint32) bool) (kept []Acceptance) {
	next := a.following(earlier)
	next.Lines = slices.Compact(slices.Sorted(slices.Values(a.Lines)))
	next.Quiet = slices.DeleteFunc(slices.Clone(next.Lines), faulty)
	again := func(line uint32) bool {
		_, found := slices.BinarySearch(next.Lines, line)
		return found
	}
	for _, old := range earlier {
		old.Lines, old.Quiet = slices.DeleteFunc(slices.Clone(old.Lines), again), slices.DeleteFunc(slices.Clone(old.Quiet), again)
		if len(old.Lines) > 0 && !a.outlives(old) {
			kept = append(kept, old)
		}
	}
	return append(kept, next)
}

// acceptedOver returns, in order, the lines whose alerts in a window are of a fault that has been accepted.
// Such an alert was already on its way. If it began the fault again, the line would have a fault and no anchors, which no new collector can end.
func (h *Head) acceptedOver(window int64) (lines []uint32) {
	for i := range h.Accepted {
		if a := &h.Accepted[i]; window < a.HeardBy {
			lines = append(lines, a.Lines...)
		}
	}
	slices.Sort(lines)
	return lines
}

// withoutAccepted returns the lines that alert in a window, but for those.
func (h *Head) withoutAccepted(window int64, alerting lineset.Set) lineset.Set {
	return alerting.Without(lineset.SetOf(h.acceptedOver(window)...))
}

// Acceptances returns those that name any of some lines, oldest first, and cut
// down to those lines. The ids must be ascending, as a committee's are.
func (h *Head) Acceptances(lines []uint32) (found []wire.Acceptance) {
	if len(h.Accepted) == 0 || len(lines) == 0 {
		return nil
	}
	wanted := lineset.NewBitmap(int(lines[len(lines)-1]) + 1)
	wanted.Add(lines...)
	inventory := h.Newest().Inventory
	named := func(ids []uint32) (names []string) {
		for _, id := range ids {
			if !inventory.Active(id) { // It may be back under a new id, with collectors that it left before they had heard.
				id, _ = inventory.Lookup(inventory.Name(id))
			}
			if wanted.Has(id) {
				names = append(names, inventory.Name(id))
			}
		}
		return names
	}
	for _, a := range h.Accepted {
		if names := named(a.Lines); names != nil {
			found = append(found, wire.Acceptance{Serial: a.Serial, Lines: names, Quiet: named(a.Quiet)})
		}
	}
	return found
}
