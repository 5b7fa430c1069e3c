package check

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// Real collectors' reports are not in the record. Their windows and pages are held against the outages of the lines that they probe.

const (
	// onset is how long a line must have been dead, at one probe a second, to be a clear fault.
	onset = 10 * time.Second
	// lastLoss is how long after a repair the last lost probe may count.
	lastLoss = 2 * time.Second
	// settling is how long real collectors may take to have verdicts again, after they were down.
	settling = 30 * time.Second
)

// probed reports whether the record is of real collectors. The recorder's own are then all liars.
func (c *checker) probed() bool { return len(c.Outages) > 0 }

// outOfOrder returns the lines that were dead at some moment from one time to another.
func (c *checker) outOfOrder(from, to record.Time) map[string]bool {
	var lines []string
	for _, o := range c.Outages {
		if o.Start <= to.Add(c.slack) && o.End >= from.Add(-c.slack) {
			lines = append(lines, o.Lines...)
		}
	}
	return setOf(lines)
}

// checkOutages holds a window's alerts and blind lines against the outages.
func (c *checker) checkOutages(w *window) {
	if w.blind == nil || w.late == nil || w.undecided == nil {
		return // Other rules report that.
	}
	closed, h := c.Close(w.Number), c.newHearing(w, &epoch{})
	if at := slices.IndexFunc(c.Tables, func(t record.Table) bool { return t.Epoch == w.Epoch }); at >= 0 {
		h.lines = c.Tables[at].Lines
	}
	h.judgeLists()
	for _, o := range c.Outages {
		if o.End >= closed.Add(c.slack) && o.Start <= closed.Add(-onset-c.slack) {
			for _, line := range o.Lines {
				h.judgeDead(line, o.Start == 0)
			}
		}
	}
	alerts, faulty := slices.Concat(w.Alerts, w.lateAlerts().Alerts), c.outOfOrder(c.Close(w.Number-1).Add(-lastLoss), closed)
	for _, a := range alerts {
		h.falseAlerts += one(!faulty[a.Line])
	}
	h.count(len(alerts))
	// Collectors may disagree on a line that has lately been dead, and some may be in doubt of it.
	const activeFor = 64
	disputed := c.outOfOrder(c.Close(w.Number-activeFor), closed)
	for _, line := range w.blind.Lines {
		if c.undisturbed(w, w.committed) && !c.timeline.split(closed.Add(-settling), closed) && !h.undecided[line] && !disputed[line] {
			h.fail(NotBlinded, "%s is blind, though it answered", line)
		}
	}
	if c.heldUp(w) {
		c.fail(NotHeld, w.Number, "nothing failed, and it took %v", w.seen.Sub(closed))
	}
}

// judgeDead takes a line that has been dead for a while, or that never answered.
func (h *hearing) judgeDead(line string, unreachable bool) {
	closed := h.Close(h.window.Number)
	switch alerts := h.window.alerts(line) || h.window.alertsLate(line); {
	case unreachable:
		if h.result.BlindLines++; !h.blind[line] || alerts {
			h.fail(BlindNamed, "%s has never answered, and it alerts or is not named blind", line)
		}
	case !alerts && !h.blind[line]:
		h.fail(NotHidden, "%s is dead, and reads as healthy", line)
	case h.owes(line) && !h.timeline.split(closed.Add(-settling), closed.Add(cutoff)):
		if h.result.ClearFaults++; !alerts {
			h.fail(NotHidden, "%s is dead, and is only named blind", line)
		}
	}
}

// owes reports whether a dead line must alert. It need not if an outage outlasted the reports.
func (h *hearing) owes(line string) bool {
	w := h.window
	return h.astray(w, nil, w.committed) != Horizon && (w.late.Complete || !h.undecided[line] || h.astray(w, nil, w.final) != Horizon)
}

// checkOutagePages wants Alertmanager to have an alert for each outage that lasts, if a majority is connected.
func (c *checker) checkOutagePages() {
	if len(c.Pagers) == 0 {
		return
	}
	for _, o := range c.Outages {
		due := o.Start.Add(pageLimit)
		if o.Start < c.Close(c.First) || due > c.Close(c.Last) || o.End.Sub(o.Start) < onset+time.Duration(c.WindowMS)*time.Millisecond {
			continue
		}
		at := slices.IndexFunc(c.Pagers, func(p record.Pager) bool {
			return p.At > o.Start && !slices.ContainsFunc(o.Lines, func(line string) bool { return !slices.Contains(p.Covered, line) })
		})
		switch healthy := c.timeline.healthy(o.Start, due) && !c.timeline.split(o.Start.Add(-settling), due); {
		case at < 0 || healthy && c.Pagers[at].At > due:
			c.fail(Paged, 0, "%s died at %v, and was not in an incident that Alertmanager had in time", o.Lines[0], o.Start)
		case healthy:
			c.result.PageDelays = append(c.result.PageDelays, c.Pagers[at].At.Sub(o.Start))
		}
	}
}
