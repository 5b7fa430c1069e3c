package check

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/audit/record"
)

// An epoch is a move or an edit. A move can change any seat, and gives every collector a new duty. An edit only adds
// and retires lines, and gives one only to their committees. Reports under the earlier duties of the same move still count.

// epoch is who tests what, as the collectors were told.
type epoch struct {
	perLine int
	// moved is the first window of the latest move.
	moved  int64
	duties map[string]*record.Duty
	// panels groups the collectors that were given the same lines.
	panels []*panel
}

type panel struct {
	lines   []string
	members []*record.Duty
	// revisions has the committee's lines in each of its duties under the move.
	revisions map[uint64][]string
}

func (e *epoch) lies(collector string) bool {
	return e.duties[collector] != nil && e.duties[collector].Lies
}

// takes reports whether a report on a window of this epoch names a duty that counts.
func (e *epoch) takes(w *window, r record.Report) bool {
	return r.Epoch <= w.Epoch && slices.ContainsFunc(e.panels, func(p *panel) bool { return p.revisions[r.Epoch] != nil })
}

// relist returns a report with the positions of the panel's lines. It has no data on those that its own list lacked.
func (p *panel) relist(r record.Report, listed []string) record.Report {
	if slices.Equal(listed, p.lines) {
		return r
	}
	sent := r
	r.Lines, r.P, r.NoData, r.Off, r.Faulty = nil, nil, nil, nil, nil
	for i, line := range p.lines {
		at := slices.Index(listed, line)
		if at < 0 || slices.Contains(sent.NoData, uint32(at)) {
			r.NoData = append(r.NoData, uint32(i))
		} else if j := slices.Index(sent.Lines, uint32(at)); j >= 0 {
			r.Lines, r.P = append(r.Lines, uint32(i)), append(r.P, sent.P[j])
		}
		if at >= 0 && slices.Contains(sent.Off, uint32(at)) {
			r.Off = append(r.Off, uint32(i))
		}
		if at >= 0 && slices.Contains(sent.Faulty, uint32(at)) {
			r.Faulty = append(r.Faulty, uint32(i))
		}
	}
	return r
}

// epochs returns those under which a window was decided.
func (c *checker) epochs() map[uint64]*epoch {
	moves, moveOf := c.moves(), map[uint64]*epoch{}
	for _, w := range c.windows {
		for _, move := range moves {
			if move.moved <= w.Number {
				moveOf[w.Epoch] = move
			}
		}
	}
	epochs, listed := map[uint64]*epoch{}, map[*epoch]bool{}
	for _, table := range c.Tables {
		if move := moveOf[table.Epoch]; move != nil {
			move.perLine, listed[move] = table.PerLine, true
			c.checkTable(table, move.asOf(table.Epoch))
		}
	}
	for number, move := range moveOf {
		if epochs[number] = move.asOf(number); !listed[move] && c.decidedUnder(number) && !c.probed() {
			c.checkSizes(number, epochs[number])
		}
	}
	for _, retired := range c.Retired {
		if e := epochs[retired.Epoch]; e != nil {
			e.retire(retired)
		}
	}
	return epochs
}

// retire takes an epoch's retired lines from the panels that never heard of it, and so went on testing them.
func (e *epoch) retire(retired record.Retirement) {
	gone := setOf(retired.Lines)
	for _, p := range e.panels {
		if _, heard := p.revisions[retired.Epoch]; !heard {
			p.lines = slices.DeleteFunc(slices.Clone(p.lines), func(line string) bool { return gone[line] })
		}
	}
	e.panels = slices.DeleteFunc(e.panels, func(p *panel) bool { return len(p.lines) == 0 })
}

// moves returns each move, in order, with the duties of the edits that followed it. A move can have a lower number than the edits before it.
func (c *checker) moves() (moves []*epoch) {
	starting := map[int64][]*record.Duty{}
	for i, duty := range c.Duties {
		starting[duty.FirstWindow] = append(starting[duty.FirstWindow], &c.Duties[i])
	}
	for _, window := range slices.Sorted(maps.Keys(starting)) {
		duties := starting[window]
		// Only a move is announced, but an outage can keep that from every collector.
		if moves == nil || slices.ContainsFunc(duties, func(d *record.Duty) bool { return d.Announced || c.reseats(moves[len(moves)-1], d) }) {
			moves = append(moves, &epoch{perLine: c.PerLine, moved: window, duties: map[string]*record.Duty{}})
		}
		for _, duty := range duties {
			if !moves[len(moves)-1].add(duty) {
				c.fail(Seated, 0, "in epoch %d, %s was given other lines than the rest of its committee", duty.Epoch, duty.Collector)
			}
		}
	}
	return moves
}

// reseats reports whether a duty has a line that another committee had under a move, and that no edit has retired.
func (c *checker) reseats(move *epoch, duty *record.Duty) bool {
	if move.duties[duty.Collector] == nil {
		return false
	}
	own := setOf(duty.Lines)
	return slices.ContainsFunc(move.panels, func(p *panel) bool {
		return !p.seats(duty.Collector) && slices.ContainsFunc(p.members[0].Lines, func(line string) bool { return own[line] && !c.everRetired(line) })
	})
}

func (p *panel) seats(collector string) bool {
	return slices.ContainsFunc(p.members, func(d *record.Duty) bool { return d.Collector == collector })
}

// add puts a duty on one panel with its collector's other duties, and with all that have the same lines. It reports whether they agree.
func (e *epoch) add(duty *record.Duty) bool {
	joined := &panel{revisions: map[uint64][]string{duty.Epoch: duty.Lines}}
	e.panels = slices.DeleteFunc(e.panels, func(p *panel) bool {
		same := p.seats(duty.Collector) || len(duty.Lines) > 0 && slices.Equal(p.revisions[duty.Epoch], duty.Lines)
		if same {
			joined.members = append(joined.members, p.members...)
			maps.Copy(joined.revisions, p.revisions)
		}
		return same
	})
	if e.duties[duty.Collector] == nil {
		e.duties[duty.Collector], joined.members = duty, append(joined.members, duty)
	}
	e.panels = append(e.panels, joined)
	return slices.Equal(joined.revisions[duty.Epoch], duty.Lines)
}

// asOf returns a move with the lines that its panels had in an epoch.
func (e *epoch) asOf(number uint64) *epoch {
	edited := &epoch{perLine: e.perLine, moved: e.moved, duties: e.duties}
	for _, p := range e.panels {
		var newest uint64
		for revision := range p.revisions {
			if revision <= number {
				newest = max(newest, revision)
			}
		}
		if lines := p.revisions[newest]; len(lines) > 0 {
			edited.panels = append(edited.panels, &panel{lines, p.members, p.revisions})
		}
	}
	return edited
}

func (c *checker) decidedUnder(epoch uint64) bool {
	for number, w := range c.windows {
		if w.Epoch == epoch && c.First <= number && number <= c.Last {
			return true
		}
	}
	return false
}

// checkSizes holds an epoch whose table nobody read to the first size of committee.
func (c *checker) checkSizes(number uint64, e *epoch) {
	for _, p := range e.panels {
		if len(p.members) != e.perLine {
			c.fail(WholeRecord, 0, "in epoch %d, %d recorded collectors test %s, not %d", number, len(p.members), p.lines[0], e.perLine)
		}
	}
}

// checkTable wants each line to have one whole committee, as the table lists it. Only a member that was revoked or cut off may not have been told.
// The record lacks what real collectors were told.
func (c *checker) checkTable(table record.Table, e *epoch) {
	if !c.decidedUnder(table.Epoch) {
		return // It began as the recorders ended.
	}
	seated := slices.Sorted(slices.Values(slices.Concat(table.Committees...)))
	if len(slices.Compact(seated)) != len(table.Committees)*table.PerLine {
		c.fail(Seated, 0, "in epoch %d, a committee does not have %d collectors of its own: %v", table.Epoch, table.PerLine, table.Committees)
	}
	var lines []string
	for _, p := range e.panels {
		lines = append(lines, p.lines...)
		var seats []string
		if at := slices.IndexFunc(table.Committees, func(names []string) bool { return slices.Contains(names, p.members[0].Collector) }); at >= 0 {
			seats = table.Committees[at]
		}
		told := slices.DeleteFunc(slices.Clone(seats), func(name string) bool {
			return e.duties[name] == nil && (c.probed() || c.mayBeRevoked(name) || c.darkDuring(name, table.Epoch))
		})
		if len(seats) != table.PerLine || len(told) != len(p.members) ||
			slices.ContainsFunc(p.members, func(d *record.Duty) bool { return !slices.Contains(told, d.Collector) }) {
			c.fail(Seated, 0, "in epoch %d, %d collectors were told to test %s, of a committee of %d that is listed as %v",
				table.Epoch, len(p.members), p.lines[0], table.PerLine, seats)
		}
	}
	assigned := len(lines)
	miscounted := (assigned > table.Lines || assigned < table.Lines && !c.probed()) && !c.mayBeUnheard(table.Epoch, e)
	if slices.Sort(lines); (miscounted || len(slices.Compact(lines)) != assigned) && !c.addsUpWithUntold(table, e) {
		c.fail(Seated, 0, "epoch %d has %d lines, and its committees were given %d, or some line twice", table.Epoch, table.Lines, assigned)
	}
}

// addsUpWithUntold counts an epoch's lines if whole committees were cut off for all of it, and never heard of it.
// Their lines are those that no other was given, and that all its windows name blind.
// Their old lists may have a line that was retired, and has come back in another committee.
func (c *checker) addsUpWithUntold(table record.Table, e *epoch) bool {
	heard := func(name string) bool {
		return !c.darkDuring(name, table.Epoch) || slices.ContainsFunc(c.Duties, func(d record.Duty) bool { return d.Collector == name && d.Epoch == table.Epoch })
	}
	away := slices.Concat(slices.DeleteFunc(slices.Clone(table.Committees), func(names []string) bool { return slices.ContainsFunc(names, heard) })...)
	if len(away) == 0 {
		return false
	}
	var untold map[string]bool
	told, listed := map[string]bool{}, map[string]bool{}
	for _, p := range e.panels {
		current := !slices.ContainsFunc(away, p.seats)
		for _, line := range p.lines {
			if current && told[line] || listed[line] && !c.everRetired(line) {
				return false
			}
			if listed[line] = true; current {
				told[line] = true
			}
		}
	}
	for _, w := range c.windows {
		if w.Epoch != table.Epoch || w.blind == nil {
			continue
		}
		blind := setOf(w.blind.Lines)
		if untold == nil {
			untold = maps.Clone(blind)
		}
		maps.DeleteFunc(untold, func(line string, _ bool) bool { return told[line] || !blind[line] })
	}
	return len(told)+len(untold) == table.Lines
}

// mayBeUnheard reports whether an epoch is an edit that came and went while collectors may have been away.
// A move is never excused, unless an edit may have come into force in its first window.
func (c *checker) mayBeUnheard(number uint64, e *epoch) bool {
	played := c.Last // Readers go on after the collectors have stopped.
	for _, r := range c.Reports {
		played = max(played, c.LastClosed(r.Sent))
	}
	for _, w := range c.windows {
		if w.Epoch == number && (w.Number == e.moved && !c.mayBeEdited(w.Number) || w.Number <= played && c.undisturbed(w, w.committed)) {
			return false
		}
	}
	return true
}

func (c *checker) mayBeRevoked(collector string) bool {
	return slices.ContainsFunc(c.Changes, func(change record.Change) bool {
		return change.Key == record.Key{Kind: record.Revoke, Subject: collector} && !change.Refused()
	})
}
