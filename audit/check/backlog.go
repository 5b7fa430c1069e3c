package check

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// An outage makes the cluster miss windows. Their late lists may end in any order, and nothing may wait for them.

const (
	// deferring is how long a working cluster may take to commit a window that is past its deadline.
	deferring = 5 * time.Second
	// lingering is how long a list may stay open while nothing fails, and no report is lacking.
	lingering = 2 * time.Minute
	// listPatience is how long after an outage one may wait for a report.
	listPatience = 5 * time.Minute
	// returning is how long a set may wait on the weak faults of the rest of a committee, after one of its collectors has come back.
	// That may take a cutoff to show.
	returning = time.Minute + 2*cutoff
)

// unranked reports whether a window was deferred with no set.
func (w *window) unranked() bool {
	return w.Status == "deferred" && w.AlertCount == 0 && w.blind != nil && w.undecided != nil && w.blind.All && len(w.undecided.Lines) == len(w.blind.Lines)
}

// interrupted reports whether the majority was lost between a window's close and its deadline, or just before.
func (c *checker) interrupted(number int64) bool {
	closed := c.Close(number)
	return !c.timeline.healthy(closed.Add(-c.slack-deadline), closed.Add(deadline+c.slack+labelling))
}

// orphaned reports whether some committee's owners were all mergers, and were out of reach at once, from half a minute before a window's close to its cutoff.
func (c *checker) orphaned(closed record.Time, reports []record.Report) bool {
	return slices.ContainsFunc(reports, func(r record.Report) bool {
		return r.Owners != nil && c.timeline.ever(closed.Add(-c.slack-3*cutoff), closed.Add(cutoff+c.slack), func(at record.Time) bool {
			return !slices.ContainsFunc(r.Owners, func(owner int) bool { return owner < c.Aggregators || !c.timeline.failed(owner, at, at) })
		})
	})
}

// lacksCommittee reports whether a window's set leaves all the lines of some committee undecided, as far as the record shows.
func (w *window) lacksCommittee(e *epoch) bool {
	if w == nil || w.undecided == nil || e == nil {
		return true
	}
	undecided := setOf(w.undecided.Lines)
	return slices.ContainsFunc(e.panels, func(p *panel) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(p.lines), func(line string) bool { return undecided[line] })) < len(p.lines) // An edit may have taken a few.
	})
}

// heldUpInBulk reports whether half of a committee's reports can have missed a window's cutoff, which liars alone cannot bring about.
func (c *checker) heldUpInBulk(number int64, epochs map[uint64]*epoch, reports []record.Report) bool {
	w, closed := c.windows[number], c.Close(number)
	if c.interrupted(number) {
		return true
	}
	keptAway := !c.timeline.working(closed.Add(-2*cutoff), closed.Add(cutoff)) || c.orphaned(closed, reports)
	if w == nil || epochs[w.Epoch] == nil || c.probed() {
		return keptAway
	}
	return w.lacksCommittee(epochs[w.Epoch]) && (keptAway || c.halfSilent(w, epochs[w.Epoch], reports))
}

// findMissed notes the windows whose lists may have waited, and those at whose close collectors may have been away.
func (c *checker) findMissed(epochs map[uint64]*epoch, reports map[int64][]record.Report) {
	c.missed, c.comingBack = map[int64]bool{}, map[int64]bool{}
	var awayUntil, longest record.Time
	var back map[string]bool
	newest := c.Last
	for number := range c.sightings {
		newest = max(newest, number)
	}
	for number := c.First; number <= newest; number++ {
		w, closed := c.windows[number], c.Close(number)
		c.missed[number] = c.interrupted(number) && w.listMayBeDeferred()
		bulk := c.heldUpInBulk(number, epochs, reports[number])
		if bulk || closed.Add(-c.slack) <= c.EarlierOpenUntil {
			awayUntil, longest, back = closed.Add(returning), closed.Add(c.Horizon()), map[string]bool{}
		}
		c.comingBack[number] = closed <= min(awayUntil, longest)
		if bulk || !c.comingBack[number] {
			continue
		}
		if !c.timeline.steady(closed.Add(-2*cutoff), closed.Add(deadline)) { // A new leader does not know who is back.
			clear(back)
		}
		for _, r := range reports[number] {
			if !back[r.Collector] {
				awayUntil, back[r.Collector] = closed.Add(returning), r.Sent <= closed.Add(prompt) && w != nil && !c.mayBeAbsent(r.Collector, w)
			}
		}
	}
}

// listMayBeDeferred is also true of a window that nobody read.
func (w *window) listMayBeDeferred() bool {
	if w == nil {
		return true
	}
	inDoubt := w.undecided == nil || len(w.undecided.Lines) > 0
	return inDoubt && (w.late == nil || w.late.Status == "deferred")
}

// checkBacklog wants a window that is past its deadline to be committed at once, and its list to end.
func (c *checker) checkBacklog(w *window) {
	due, quiet := c.Close(w.Number).Add(deadline), func(from, to record.Time) bool { return c.timeline.calm(from, to) && c.timeline.steady(from, to) }
	if from := w.committed.Add(-deferring - c.slack); from > due && quiet(from.Add(-cutoff), w.committed) {
		c.fail(NotHeld, w.Number, "it was past its deadline while nothing failed, and was committed only at %v", w.committed)
	}
	patience := lingering
	if w.late != nil && !w.late.Complete {
		patience = listPatience
	}
	open := c.sighting(w.Number, lateStage).absent
	if from := open.Add(-patience); from > due && quiet(from, open) {
		c.fail(NotHeld, w.Number, "nothing failed, and its late list was still open at %v", open)
	}
}

// checkLateChain wants the lists that have undecided lines to form one chain, in the order in which they ended.
// That is the order of their windows, but for missed ones.
func (c *checker) checkLateChain() {
	links, followed := map[string]*window{}, map[string]*window{}
	for _, w := range c.windows {
		if w.late != nil && w.undecided != nil && len(w.undecided.Lines) > 0 {
			links[w.late.Digest] = w
		}
	}
	// newest has the digests that the next empty list may carry. It is nil while they are not known.
	var newest []string
	headless := 0
	for number := c.First; number <= c.Last; number++ {
		w := c.windows[number]
		if w == nil || w.late == nil || w.undecided == nil || c.lost(number, lateStage) {
			newest, headless = nil, 0
			clear(followed) // A restore starts again from an earlier link.
			continue
		}
		late := w.late
		if len(w.undecided.Lines) == 0 {
			if newest != nil && !slices.Contains(newest, late.Previous) {
				c.fail(Chain, number, "the previous digest of its late list is not that of the list before")
			}
			newest = []string{late.Digest}
			continue
		}
		// A window with no set is out of turn even if no fault excuses it. NotDeferred reports that.
		missed := c.missed[number] || w.unranked() && late.Status == "deferred"
		before, other := links[late.Previous], followed[late.Previous]
		switch {
		case other != nil && !c.undone(c.Close(other.Number), other.final, w.final):
			c.fail(Chain, number, "its late list follows the same one as that of window %d", other.Number)
		case before == nil && missed && w.final > c.Close(c.Last+1): // That one may be after the record's last.
		case before == nil && slices.Contains(c.EarlierLists, late.Previous):
			headless++
		case before == nil && (headless > 0 || newest != nil && !missed && !slices.Contains(newest, late.Previous)):
			c.fail(Chain, number, "the previous digest of its late list is not that of any list")
		case before == nil:
			headless++
		case before.Number > number && !missed, c.sighting(before.Number, lateStage).absent > w.final && !c.undone(c.Close(number), w.final, record.Never):
			c.fail(Chain, number, "its late list follows that of window %d, which ended later", before.Number)
		}
		if followed[late.Previous] = w; !missed {
			newest = []string{late.Digest}
		} else if newest != nil {
			newest = append(newest, late.Digest)
		}
	}
}
