package state

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// MaxAccepted is how many lines the remembered acceptances may name in all.
	MaxAccepted = 20_000
	// acceptanceLife is how long, at least, an acceptance waits for a collector
	// that is down, unless newer ones crowd it out.
	acceptanceLife = 7 * 24 * time.Hour
)

// Accept tells the collectors of some lines that their present behaviour is normal.
type Accept struct {
	Lines []uint32 `json:"lines"`
	Mark
}

// Acceptance is a committed Accept.
type Acceptance struct {
	// Serial follows the time, so that it keeps growing after a restore.
	Serial int64 `json:"serial"`
	Accept
}

// Kind implements Command.
func (*Accept) Kind() Kind { return 31 }

func (a *Accept) apply(c *change) ([]byte, error) {
	h := c.head
	if len(a.Lines) == 0 || len(a.Lines) > MaxAccepted {
		return refuse("accept between 1 and %d lines at a time", MaxAccepted)
	}
	if h.Current == nil || int(slices.Max(a.Lines)) >= h.Current.Inventory.Len() {
		return refuse("there is no line with id %d", slices.Max(a.Lines))
	}
	h.Accepted = a.after(h.Accepted)
	h.Revision++
	c.markFaults(a.Lines, (*word).accept)
	return c.saveSetup()
}

// after returns the earlier acceptances that are still worth keeping, and then this one.
func (a *Accept) after(earlier []Acceptance) []Acceptance {
	kept, room := []Acceptance{{Serial: a.AtMS, Accept: *a}}, MaxAccepted-len(a.Lines)
	for _, old := range slices.Backward(earlier) {
		kept[0].Serial = max(kept[0].Serial, old.Serial+1)
		if room -= len(old.Lines); room < 0 || a.AtMS-old.AtMS > acceptanceLife.Milliseconds() {
			break
		}
		kept = append(kept, old)
	}
	slices.Reverse(kept)
	return kept
}

// Acceptances returns those that name any of some lines, oldest first, and cut
// down to those lines. The ids must be ascending, as a committee's are.
func (h *Head) Acceptances(lines []uint32) (found []wire.Acceptance) {
	for _, a := range h.Accepted {
		var names []string
		for _, id := range a.Lines {
			if _, ok := slices.BinarySearch(lines, id); ok {
				names = append(names, h.Current.Inventory.Name(id))
			}
		}
		if names != nil {
			found = append(found, wire.Acceptance{Serial: a.Serial, Lines: names})
		}
	}
	return found
}
