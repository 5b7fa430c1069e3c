package check

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// addressing is how soon a new address must reach its line's collectors.
const addressing = 2 * time.Second

// edit is all the attempts at one that were not refused. They run from Began to Ended.
type edit struct {
	record.Edit
	// confirmed is when one of them first was, and shown when an export first had a part of it.
	confirmed, shown record.Time
}

// row returns what an edit makes of one of its lines. That of a retired line is empty.
func (e *edit) row(line string) (row record.Row) {
	if at := slices.IndexFunc(e.Put, func(r record.Row) bool { return r.Line == line }); at >= 0 {
		row = e.Put[at]
	}
	return row
}

// collectEdits lists each line's edits, oldest first. It wants the wrong ones refused, and the others taken while nothing fails.
func (c *checker) collectEdits() {
	c.founded, c.edits = map[string]record.Row{}, map[string][]*edit{}
	for _, row := range c.Founded {
		c.founded[row.Line] = row
	}
	byKey := map[record.Key]*edit{}
	for _, a := range c.Edits {
		switch from := a.Began.Add(-patience); {
		case a.Wrong && a.Confirmed():
			c.failOnce(EditTaken, 0, "edit %s has a wrong row, and was confirmed at %v", a.Subject, a.Ended)
		case a.Wrong || a.Confirmed() || a.Hasty && a.Code == 0:
		case a.Code/100 == 4 && a.Code != http.StatusConflict,
			c.timeline.calm(from, a.Ended) && !c.timeline.stood(record.Down, from, a.Ended) && !c.timeline.stood(record.None, a.Began, a.Ended):
			c.failOnce(EditTaken, 0, "edit %s is sound, and at %v it got %d: %s", a.Subject, a.Ended, a.Code, a.Error)
		}
		if a.Refused() || a.Wrong {
			continue
		}
		e := byKey[a.Key]
		if e == nil {
			e = &edit{Edit: a, confirmed: record.Never, shown: record.Never}
			byKey[a.Key] = e
			for _, row := range a.Put {
				c.edits[row.Line] = append(c.edits[row.Line], e)
			}
			for _, line := range a.Retire {
				c.edits[line] = append(c.edits[line], e)
			}
		}
		if e.Ended = a.Ended; a.Confirmed() {
			c.result.Edits += one(e.confirmed == record.Never)
			e.confirmed = min(e.confirmed, a.Ended)
		}
	}
	c.result.UnansweredEdits = len(byKey) - c.result.Edits
}

// checkExports wants each line of each export to be as some edit made it, unless a later one is known to have been made.
// An edit is known once it is confirmed, or once any of its rows has been shown.
func (c *checker) checkExports() {
	slices.SortFunc(c.Exports, func(a, b record.Export) int { return int(a.Ended - b.Ended) })
	for _, export := range c.Exports {
		rows, inPart := maps.Clone(c.founded), map[*edit]bool{}
		for line := range c.edits {
			rows[line] = c.founded[line]
		}
		for _, line := range export.Gone {
			rows[line] = record.Row{}
		}
		for _, row := range export.Changed {
			rows[row.Line] = row
			for _, e := range c.edits[row.Line] {
				if row.Address != "" && e.row(row.Line).Address == row.Address {
					inPart[e], e.shown = true, min(e.shown, export.Ended)
				}
			}
		}
		for line, row := range rows {
			c.checkRow(export, line, row, inPart)
		}
	}
	c.result.Exports = len(c.Exports)
}

// checkRow takes one line of an export that shows a part of some edits.
func (c *checker) checkRow(export record.Export, line string, row record.Row, inPart map[*edit]bool) {
	// source is the end of the last edit that can have made the row.
	source, found := record.Time(0), row == c.founded[line]
	for _, e := range c.edits[line] {
		if e.row(line) == row && e.Began < export.Ended {
			source, found = e.Ended, true
		}
	}
	if !found {
		c.failOnce(Atomic, 0, "at %v aggregator %d has %s as %+v, which no edit asked for that was not refused", export.Ended, export.Replica, line, row)
		return
	}
	for _, e := range c.edits[line] {
		switch {
		case e.Began < source || e.Ended == source:
		case inPart[e]:
			c.failOnce(Atomic, 0, "at %v aggregator %d has a part of edit %s, and %s is still %+v", export.Ended, export.Replica, e.Subject, line, row)
		case min(e.confirmed, e.shown) < export.Began && !c.undone(e.Began, min(e.confirmed, e.shown), export.Ended):
			c.failOnce(EditKept, 0, "edit %s was confirmed or shown at %v, and at %v aggregator %d has %s as it was before: %+v",
				e.Subject, min(e.confirmed, e.shown), export.Ended, export.Replica, line, row)
		}
	}
}

// checkAddresses wants a line's collectors to hear of its address, or of a later one, soon after it is confirmed. A JSON reporter asks when it likes.
func (c *checker) checkAddresses(epochs map[uint64]*epoch) {
	told := map[[2]string]record.Time{} // by collector and address
	for _, t := range slices.Backward(c.Told) {
		for _, address := range t.Addresses {
			told[[2]string{t.Collector, address}] = t.At
		}
	}
	for line, edits := range c.edits {
		for i, e := range edits {
			from, due := e.confirmed.Add(-patience), e.confirmed.Add(addressing+c.slack)
			w := c.windows[c.LastClosed(e.confirmed)]
			returns := i > 0 && edits[i-1].row(line).Line == "" // Its former collectors have no more use for an address.
			if w == nil || due > c.Close(c.Last) || e.row(line).Address == "" || returns || !c.timeline.calm(from, due) {
				continue
			}
			if c.timeline.split(from, due) {
				due = c.relinked(due)
				if due > c.Close(c.Last) || slices.ContainsFunc(edits[i:], func(e *edit) bool { return e.Began < due && e.row(line).Address == "" }) {
					continue
				}
			}
			later := testers(epochs, c.windows[c.LastClosed(due)+1], line)
			for _, member := range testers(epochs, w, line) {
				if member.JSON || c.mayBeAbsent(member.Collector, w) || c.mayBeRevoked(member.Collector) || c.timeline.stood(record.Dark, due, due) ||
					!slices.ContainsFunc(later, func(d *record.Duty) bool { return d.Collector == member.Collector }) {
					continue
				}
				if c.result.Addresses++; !slices.ContainsFunc(edits[i:], func(e *edit) bool {
					at, heard := told[[2]string{member.Collector, e.row(line).Address}]
					return heard && at <= due
				}) {
					c.failOnce(Addressed, 0, "%s got the address %s at %v, and %s had not heard by %v", line, e.row(line).Address, e.confirmed, member.Collector, due)
				}
			}
		}
	}
}

// relinked takes a time at which all mergers are down. It returns by when collectors must have caught up, or Never if another fault intervenes.
func (c *checker) relinked(at record.Time) record.Time {
	back := c.Close(c.Last)
	for _, f := range c.timeline.active(at) {
		if f.Effect == record.Down && f.End < back && !c.timeline.split(f.End+1, f.End+1) {
			back = f.End
		}
	}
	due := back.Add(relinking + addressing + c.slack)
	if !c.timeline.calm(at, back-1) || !c.timeline.calm(back+1, due) || c.timeline.stood(record.Dark, back, due) {
		return record.Never
	}
	return due
}

// testers returns a line's collectors in a window.
func testers(epochs map[uint64]*epoch, w *window, line string) []*record.Duty {
	if w == nil || epochs[w.Epoch] == nil {
		return nil
	}
	for _, p := range epochs[w.Epoch].panels {
		if slices.Contains(p.lines, line) {
			return p.members
		}
	}
	return nil
}
