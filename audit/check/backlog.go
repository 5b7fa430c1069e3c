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
	// lingering is how long a list may stay open while nothing fails: a minute for the fleet to return, and one for silent committees.
	lingering = 2 * time.Minute
	// searching is how long after a restore collectors may be looking for mergers that the backup lacks.
	searching = 3 * time.Minute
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

// orphaned reports whether some committee's owners were all mergers that failed by a window's deadline, and after the half minute before its close.
// Only reports name owners, so those of the window before stand in for a committee that sent none.
func (c *checker) orphaned(number int64, epochs map[uint64]*epoch, reports map[int64][]record.Report) bool {
	closed, named := c.Close(number), slices.Clone(reports[number])
	if before := c.windows[number-1]; before != nil && epochs[before.Epoch] != nil {
		for _, p := range epochs[before.Epoch].panels {
			if !slices.ContainsFunc(reports[number], func(r record.Report) bool { return p.seats(r.Collector) }) {
				named = append(named, slices.DeleteFunc(slices.Clone(reports[number-1]), func(r record.Report) bool { return !p.seats(r.Collector) })...)
			}
		}
	}
	return slices.ContainsFunc(named, func(r record.Report) bool {
		return r.Owners != nil && !slices.ContainsFunc(r.Owners, func(owner int) bool {
			return owner < c.Aggregators || !c.timeline.troubled(owner, closed.Add(-c.slack-3*cutoff), closed.Add(deadline))
		})
	})
}

// unfound reports whether a window closed soon after a restore, with half of a committee silent, and before any window had shown the whole fleet to be back.
func (c *checker) unfound(number int64, epochs map[uint64]*epoch, reports map[int64][]record.Report) bool {
	closed := c.Close(number)
	whole := func(number int64) bool {
		w, closed := c.windows[number], c.Close(number)
		return w != nil && epochs[w.Epoch] != nil && c.timeline.working(closed.Add(-relinking), closed.Add(cutoff)) && !c.halfSilent(w, epochs[w.Epoch], reports[number])
	}
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		// A restore skips the window that is under way, and the search counts from its close.
		if f.Effect != record.Undone || closed < f.End || closed > c.Close(c.LastClosed(f.End.Add(deferring))+1).Add(searching) {
			return false
		}
		for since := c.LastClosed(f.End) + 1; since < number; since++ {
			if whole(since) && c.undisturbed(c.windows[since], c.Close(since).Add(cutoff)) { // Or its leader may have failed before it told another.
				return false
			}
		}
		return !whole(number)
	})
}

// findMissed notes the windows that may have been missed. Apart from those that were interrupted, orphaned or unfound, a window's reports must have
// been held up by the backlog of one that was: collectors were kept away, or may have been returning.
func (c *checker) findMissed(epochs map[uint64]*epoch, reports map[int64][]record.Report) {
	// A minority can be behind for as long as it likes, so that counts only within a horizon of the outage.
	openUntil, behindUntil := c.EarlierOpenUntil, c.Close(c.First).Add(c.horizon())
	newest := c.Last
	for number := range c.sightings {
		newest = max(newest, number)
	}
	for number := c.First; number <= newest; number++ {
		w, closed := c.windows[number], c.Close(number)
		// Readers do not wait for the lists after the record's last, and a restore takes those that are open.
		unread, gone := w == nil || w.late == nil, c.sighting(number, lateStage).gone
		interrupted := c.interrupted(number) || c.orphaned(number, epochs, reports) || c.unfound(number, epochs, reports)
		if interrupted {
			behindUntil = closed.Add(c.horizon())
		}
		switch {
		case w != nil && w.undecided != nil && len(w.undecided.Lines) == 0, !unread && w.late.Status != "deferred":
			continue
		case interrupted:
		case unread && number <= c.Last && gone == 0, min(openUntil, behindUntil) < closed.Add(-c.slack):
			continue
		case w != nil && c.timeline.working(closed.Add(-2*cutoff), closed.Add(cutoff)) && !mayBeReturning(epochs[w.Epoch], reports[number], closed):
			continue
		}
		if c.missed[number] = true; w != nil {
			openUntil = max(openUntil, w.final)
		}
		if unread {
			openUntil = max(openUntil, gone)
		}
	}
}

// mayBeReturning reports whether a tenth of the reports were not prompt, or a JSON reporter, which may send oldest first, had not sent its own.
func mayBeReturning(e *epoch, reports []record.Report, closed record.Time) bool {
	if e == nil {
		return true
	}
	swift := 0
	for _, duty := range e.duties {
		sentBy := func(limit time.Duration) bool {
			return slices.ContainsFunc(reports, func(r record.Report) bool { return r.Collector == duty.Collector && r.Sent <= closed.Add(limit) })
		}
		if swift += one(sentBy(prompt)); duty.JSON && !sentBy(cutoff-transit) {
			return true
		}
	}
	return 10*swift < 9*len(e.panels)*e.perLine
}

// checkBacklog wants a window that is past its deadline to be committed at once, and its list to end.
func (c *checker) checkBacklog(w *window) {
	due, quiet := c.Close(w.Number).Add(deadline), func(from, to record.Time) bool { return c.timeline.calm(from, to) && c.timeline.steady(from, to) }
	if from := w.committed.Add(-deferring - c.slack); from > due && quiet(from.Add(-cutoff), w.committed) {
		c.fail(NotHeld, w.Number, "it was past its deadline while nothing failed, and was committed only at %v", w.committed)
	}
	// A list that lacks a report for good may wait until the horizon.
	if w.late != nil && !w.late.Complete {
		due = due.Add(c.horizon())
	}
	open := c.sighting(w.Number, lateStage).absent
	if from := open.Add(-lingering); from > due && quiet(from, open) {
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
		before, other := links[late.Previous], followed[late.Previous]
		switch {
		case other != nil && !c.undone(c.Close(other.Number), other.final, w.final):
			c.fail(Chain, number, "its late list follows the same one as that of window %d", other.Number)
		case before == nil && c.missed[number] && w.final > c.Close(c.Last+1): // That one may be after the record's last.
		case before == nil && slices.Contains(c.EarlierLists, late.Previous):
			headless++
		case before == nil && (headless > 0 || newest != nil && !c.missed[number] && !slices.Contains(newest, late.Previous)):
			c.fail(Chain, number, "the previous digest of its late list is not that of any list")
		case before == nil:
			headless++
		case before.Number > number && !c.missed[number], c.sighting(before.Number, lateStage).absent > w.final && !c.undone(c.Close(number), w.final, record.Never):
			c.fail(Chain, number, "its late list follows that of window %d, which ended later", before.Number)
		}
		if followed[late.Previous] = w; !c.missed[number] {
			newest = []string{late.Digest}
		} else if newest != nil {
			newest = append(newest, late.Digest)
		}
	}
}
