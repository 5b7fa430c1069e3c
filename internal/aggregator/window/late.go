package window

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// reopen starts the search for late alerts, among the lines that the committed set left undecided.
func (t *tally) reopen(undecided []uint32) {
	named := lineset.NewBitmap(t.activeEpoch.Inventory.Len())
	named.Add(undecided...)
	t.doubt(func(lines []uint32) []uint32 { return positions(lines, undecided, named) })
}

// reopenUnranked is reopen for a window that was deferred with no set. Its committees share one list of all positions.
func (t *tally) reopenUnranked() {
	var every []uint32
	t.unranked = true
	t.doubt(func(lines []uint32) []uint32 {
		for len(every) < len(lines) {
			every = append(every, uint32(len(every)))
		}
		return every[:len(lines)]
	})
}

func (t *tally) doubt(among func(lines []uint32) []uint32) {
	t.phase, t.calledAt = open, time.Time{}
	for i := range t.committees {
		c := &t.committees[i]
		if !t.unranked || c.counted != 0 {
			c.doubts = among(t.activeEpoch.Committees[i].Lines)
		}
		if c.view != nil && len(c.doubts) > 0 {
			t.resolve(i, c.view)
		}
		c.view, c.wanted, c.fetching = nil, false, false
	}
}

func (t *tally) doubts() (lines int) {
	for i := range t.committees {
		lines += len(t.committees[i].doubts)
	}
	return lines
}

func (t *tally) inDoubt() bool { return t.doubts() > 0 }

// keepDoubts ends those that keep does not want. It never changes the list in place, since that may be shared.
func (c *committee) keepDoubts(keep func(position uint32) bool) {
	var kept []uint32
	for _, position := range c.doubts {
		if keep(position) {
			kept = append(kept, position)
		}
	}
	if len(kept) < len(c.doubts) {
		c.doubts = kept
	}
}

// settle ends the doubts of lines that are late alerts already.
func (t *tally) settle(alerts []wire.Alert) {
	if len(alerts) == 0 {
		return
	}
	alerted := lineset.NewBitmap(t.activeEpoch.Inventory.Len())
	for _, alert := range alerts {
		alerted.Add(alert.Line)
	}
	for i := range t.committees {
		c, lines := &t.committees[i], t.activeEpoch.Committees[i].Lines
		doubts := len(c.doubts)
		c.keepDoubts(func(position uint32) bool { return !alerted.Has(lines[position]) })
		c.alerted += doubts - len(c.doubts)
	}
}

// positions returns where some lines, given both as a list and as a bitmap, come among a committee's.
func positions(among, lines []uint32, named lineset.Bitmap) (found []uint32) {
	if len(lines) < len(among)/16 {
		for _, line := range lines {
			if position, ok := slices.BinarySearch(among, line); ok {
				found = append(found, uint32(position))
			}
		}
		return found
	}
	for position, line := range among {
		if named.Has(line) {
			found = append(found, uint32(position))
		}
	}
	return found
}

// resolve ends the doubts that a view settles. Only a clear fault's e-value makes a late alert:
// such lines pass in any number, and leave the set passing. internal/model/fdr/doc.go has the proof.
func (t *tally) resolve(committee int, v *view) {
	c, clear, candidates := &t.committees[committee], t.activeEpoch.Merger.Clear().LogE(), t.candidates(committee, v)
	next, undecided := 0, v.undecided
	c.keepDoubts(func(position uint32) bool {
		for next < len(candidates) && candidates[next] < position {
			next++
		}
		if next < len(candidates) && candidates[next] == position && v.level(next) >= clear {
			if len(t.late) == cap(t.late) { // append would copy a storm's list five times over.
				t.late = slices.Grow(t.late, min(3*len(t.late), t.doubts()))
			}
			t.late = append(t.late, wire.Alert{Line: t.activeEpoch.Committees[committee].Lines[position], E: strengths()[v.level(next)]})
			c.alerted++
			return false
		}
		for len(undecided) > 0 && undecided[0] < position {
			undecided = undecided[1:]
		}
		return len(undecided) > 0 && undecided[0] == position
	})
	if t.unranked && count(v.seats) > count(c.best) {
		t.weak -= len(c.weak)
		c.best, c.weak = v.seats, nil
		for i, position := range candidates {
			if v.level(i) < clear {
				c.weak = append(c.weak, candidate{t.activeEpoch.Committees[committee].Lines[position], v.level(i)})
			}
		}
		t.weak += len(c.weak)
	}
	c.examined = append(slices.DeleteFunc(c.examined, func(seats uint64) bool { return seats&^v.seats == 0 }), v.seats)
	c.merged = v.seats
}

// covers reports whether the doubts were checked against one view that has all of some seats.
func (c *committee) covers(seats uint64) bool {
	return slices.ContainsFunc(c.examined, func(view uint64) bool { return seats&^view == 0 })
}

// noteAsked reports whether wants ask for a seat for the first time.
func (t *tally) noteAsked(wants []want) (first bool) {
	for _, w := range wants {
		c := &t.committees[w.Committee]
		first, c.asked = first || w.Ask&^c.asked != 0, c.asked|w.Ask
	}
	return first
}

// complete reports whether a finished list can lack no clear fault whose honest reports
// came by the cutoff. Either no doubt is left, or every report that is known of was merged and each
// aggregator which could have taken others has told of all that it took, before
// the horizon made it drop any.
//
// The aggregators that were away took nothing. But a committee of which no majority is known may be cut off along with one.
func (t *tally) complete(now time.Time, couldHold []uint64, away bool) bool {
	schedule, doubt := t.head.Schedule, false
	for i := range t.committees {
		if c := &t.committees[i]; len(c.doubts) > 0 {
			doubt = true
			if most := majority(c.known|c.merged, c.counted); away && !most || majority(c.known, c.counted) && !c.covers(c.known) {
				return false
			}
		}
	}
	kept := t.key.Window >= schedule.LastClosed(now)-schedule.Horizon()
	return !doubt || kept && !slices.ContainsFunc(couldHold, func(id uint64) bool {
		a := t.holders[id]
		return a == nil || a.answers.Before(t.calledAt) || a.started.After(schedule.Close(t.key.Window))
	})
}
