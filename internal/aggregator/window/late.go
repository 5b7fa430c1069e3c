package window

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// reopen starts the search for late alerts, among the lines that the committed set left undecided.
func (t *tally) reopen(undecided []uint32) {
	t.phase, t.calledAt = open, time.Time{}
	named := lineset.NewBitmap(t.activeEpoch.Inventory.Len())
	named.Add(undecided...)
	for i := range t.committees {
		c := &t.committees[i]
		c.doubts = positions(t.activeEpoch.Committees[i].Lines, undecided, named)
		if c.view != nil && len(c.doubts) > 0 {
			t.resolve(i, c.view)
		}
		c.view, c.wanted, c.fetching = nil, false, false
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
		c.doubts = slices.DeleteFunc(c.doubts, func(position uint32) bool { return alerted.Has(lines[position]) })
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
// such lines pass in any number, and leave the set passing. docs/statistics.md has the proof.
func (t *tally) resolve(committee int, v *view) {
	c, clear, candidates := &t.committees[committee], t.activeEpoch.Merger.Clear().LogE(), t.candidates(committee, v)
	c.doubts = slices.DeleteFunc(c.doubts, func(position uint32) bool {
		if i, found := slices.BinarySearch(candidates, position); found && v.level(i) >= clear {
			t.late = append(t.late, wire.Alert{Line: t.activeEpoch.Committees[committee].Lines[position], E: strengths()[v.level(i)]})
			return true
		}
		_, undecided := slices.BinarySearch(v.undecided, position)
		return !undecided
	})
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
// the horizon made it drop any, and has kept none out for want of room.
//
// The aggregators that were away took nothing. But a committee of which no majority is known may be cut off along with one.
func (t *tally) complete(now time.Time, couldHold []uint64, away bool) bool {
	schedule, doubt := t.head.Schedule, false
	if t.queued() {
		return false
	}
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
