package window

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// reopen starts the search for late alerts, among the lines that the committed set left undecided.
func (t *tally) reopen(set *wire.AlertList, undecided []uint32) {
	t.inSet, t.undecided = set.Len(), len(undecided)
	if wire.Graded(set.Packed) {
		t.noteGraded(set)
	} else {
		t.noteWeakAlerts(set.Slice())
	}
	named := lineset.NewBitmap(t.activeEpoch.Inventory.Len())
	named.Add(undecided...)
	t.doubt(func(lines []uint32) []uint32 { return positions(lines, undecided, named) })
}

// reopenUnranked is reopen for a window that was deferred with no set.
func (t *tally) reopenUnranked() { t.doubt(t.everyPosition) }

// everyPosition returns all those of a committee. Committees share the list, or a horizon of silent windows would take gigabytes.
func (t *tally) everyPosition(lines []uint32) []uint32 {
	for len(t.every) < len(lines) {
		t.every = append(t.every, uint32(len(t.every)))
	}
	return t.every[:len(lines)]
}

func (t *tally) doubt(among func(lines []uint32) []uint32) {
	t.phase, t.calledAt, t.board = open, time.Time{}, nil
	for i := range t.committees {
		c, lines := &t.committees[i], t.activeEpoch.Committees[i].Lines
		if c.doubts, c.wanted, c.fetching = among(lines), false, false; len(c.doubts) == len(lines) {
			c.doubts = t.everyPosition(lines)
		}
		if c.view != nil && len(c.doubts)+len(c.weak) > 0 {
			t.resolve(i, c.view)
		}
		c.view = nil
	}
}

// doubtful returns the committees that have lines in doubt.
func (t *tally) doubtful() (committees []uint32) {
	for i := range t.committees {
		if len(t.committees[i].doubts) > 0 {
			committees = append(committees, uint32(i))
		}
	}
	return committees
}

func (t *tally) doubts() (lines int) {
	for i := range t.committees {
		lines += len(t.committees[i].doubts)
	}
	return lines
}

// needs reports whether a committee lacks a report that could add an alert.
func (t *tally) needs(committee int) bool {
	c, seats := &t.committees[committee], allSeats(t.activeEpoch)
	if t.phase < resting && c.counted != 0 { // Only a missed window lasts long enough for a quarantine to end.
		seats = c.counted
	}
	return len(c.doubts) > 0 && !c.covers(seats)
}

// complete reports whether no absent report could add an alert.
func (t *tally) complete() bool { return t.neededLines() == 0 }

func (t *tally) neededLines() (lines int) {
	for i := range t.committees {
		if t.needs(i) {
			lines += len(t.activeEpoch.Committees[i].Lines)
		}
	}
	return lines
}

// endDoubts takes ascending positions. It never changes the list in place, since that may be shared.
func (c *committee) endDoubts(ended []uint32) {
	if len(ended) > 0 {
		c.doubts = slices.Clone(lineset.Without(c.doubts, ended)) // Without leaves room for them all.
	}
}

// settle takes the late alerts that the log has. An alert that was found is forgotten only here, so no lost or refused commit loses one.
func (t *tally) settle(list []wire.Alert) {
	if t.settled = true; len(list) == t.listed {
		return
	}
	t.noteWeakAlerts(list)
	listed := linesOf(list, t.activeEpoch.Inventory.Len())
	for i := range t.committees {
		c, lines := &t.committees[i], t.activeEpoch.Committees[i].Lines
		var ended []uint32
		for _, position := range c.doubts {
			if listed.Has(lines[position]) {
				ended = append(ended, position)
			}
		}
		c.endDoubts(ended)
		c.weak = slices.DeleteFunc(c.weak, func(e evidence) bool { return e.highest != alreadyAlerts && listed.Has(lines[e.position]) })
	}
	t.late = append([]wire.Alert(nil), slices.DeleteFunc(t.late, func(a wire.Alert) bool { return listed.Has(a.Line) })...)
	t.listed, t.ranked, t.admitted = len(list), false, nil
}

// noteWeakAlerts takes committed alerts, which ascend by line.
func (t *tally) noteWeakAlerts(alerts []wire.Alert) {
	if len(alerts) >= t.activeEpoch.Inventory.Len()/16 {
		t.noteManyWeakAlerts(alerts)
		return
	}
	weak, clear := map[int][]evidence{}, t.clearStrength()
	for _, alert := range alerts {
		if alert.E >= clear {
			continue
		}
		if i, position, placed := t.activeEpoch.Position(alert.Line); placed {
			weak[i] = append(weak[i], evidence{position, levelOf(alert.E), alreadyAlerts})
		}
	}
	for i, lines := range weak {
		t.committees[i].weak = joinEvidence(t.committees[i].weak, lines)
	}
}

// noteManyWeakAlerts goes through the committees' lines, which for a storm is ten times as quick as a search for each alert.
func (t *tally) noteManyWeakAlerts(alerts []wire.Alert) {
	listed, clear := linesOf(alerts, t.activeEpoch.Inventory.Len()), t.clearStrength()
	places := listed.Positions()
	var weak []evidence
	for i := range t.committees {
		weak = weak[:0]
		for position, line := range t.activeEpoch.Committees[i].Lines {
			if !listed.Has(line) {
				continue
			}
			if strength := alerts[places.Of(line)].E; strength < clear {
				weak = append(weak, evidence{uint32(position), levelOf(strength), alreadyAlerts})
			}
		}
		t.committees[i].weak = joinEvidence(t.committees[i].weak, weak)
	}
}

// linesOf returns those of some alerts, which are below a limit.
func linesOf(alerts []wire.Alert, limit int) lineset.Bitmap {
	lines := lineset.NewBitmap(limit)
	for _, alert := range alerts {
		lines.Add(alert.Line)
	}
	return lines
}

// proposal returns the command that commits the alerts which have been found.
// A final one ends the list or the addendum. A list that ends before its tally gets an addendum, unless it is complete.
func (t *tally) proposal(now time.Time, final, deferred bool) state.Command {
	found := t.late
	if len(t.admitted) > 0 {
		found = slices.Concat(found, t.admitted)
	}
	late := state.NewLate(t.key.Window, ascending(found, t.activeEpoch.Inventory.Len()), final, final && t.complete() && !t.partial)
	late.NowMS, late.Deferred = now.UnixMilli(), deferred
	extend := &state.Extend{Late: *late, Listed: t.listed}
	switch {
	case !final:
		return extend
	case late.Complete, t.phase == ended:
		return state.NewConclude(extend, nil)
	}
	return state.NewConclude(extend, t.doubtful())
}

// found counts the alerts that the log has yet to show.
func (t *tally) found() int { return len(t.late) + len(t.admitted) }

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

// resolve takes a view into the open list. A line in doubt that reaches a clear fault's level is a late alert, since such lines pass in
// any number. One that is no candidate, and cannot become one, is settled. The others stay in doubt, for rankWeak.
func (t *tally) resolve(committee int, v *view) {
	c, clear := &t.committees[committee], t.activeEpoch.Merger.Clear().LogE()
	for i, e := range c.weak { // This view says what more they can become.
		if e.highest != alreadyAlerts {
			c.weak[i].highest = e.level
		}
	}
	all, before := joinEvidence(t.evidence(committee, v, noneAlerting), c.weak), c.doubts
	var doubts []uint32
	c.weak = nil
	for _, e := range all {
		for len(before) > 0 && before[0] < e.position {
			before = before[1:]
		}
		switch {
		case e.highest == alreadyAlerts:
			c.weak = append(c.weak, e)
		case len(before) == 0 || before[0] != e.position || e.highest == 0:
		case e.level >= clear:
			if len(t.late) == cap(t.late) { // append would copy a storm's list five times over.
				t.late = slices.Grow(t.late, min(3*len(t.late), t.doubts()))
			}
			t.late = append(t.late, wire.Alert{Line: t.activeEpoch.Committees[committee].Lines[e.position], E: strengths()[e.level]})
		default:
			if doubts = append(doubts, e.position); e.level > 0 || e.highest < clear {
				c.weak = append(c.weak, e)
			}
		}
	}
	if len(doubts) < len(c.doubts) {
		c.doubts = doubts
	}
	c.examined = append(slices.DeleteFunc(c.examined, func(seats uint64) bool { return seats&^v.seats == 0 }), v.seats)
	c.merged, t.ranked = v.seats, false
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
