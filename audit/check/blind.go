package check

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// That reports can have gone astray does not excuse every blind line. This file holds each cause to its cost in docs/reference/failures.md.

const (
	// searching is how long collectors that are cut from their owners may take to find an aggregator.
	searching = 3 * cutoff
	// turnoutWait is how long a set waits after an outage for four fifths of the reports, at least.
	turnoutWait = 2 * time.Second
	// ownersWait is how long an owner waits if it lacks over a fifth of its reports.
	ownersWait = 350 * time.Millisecond
)

// blindExcuse returns why a line of the present committee may be blind. needless says whether it needs more than so many reports missing.
func (h *hearing) blindExcuse(line string, needless func(missing int) bool) Excuse {
	w, excuse := h.window, h.setAstray
	if w.Status == "deferred" { // NotDeferred judges that.
		return excuse
	}
	if excuse == KeptAway && !h.splitBlinds(line) {
		excuse = h.failing(w, h.owners, w.committed)
	}
	switch took := w.committed.Sub(h.Close(w.Number)); {
	case (excuse == NoMajority || excuse == FailedOwners) && took < turnoutWait && h.justResumed(w):
		for needless(h.returning[h.panel]) {
			h.returning[h.panel]++
		}
	case excuse == FailedOwners && h.cutDetourShort() && needless(h.perLine/5):
		return ""
	case excuse == Failover && took < ownersWait && h.owners != nil && !h.ownerChanged():
		return ""
	}
	return excuse
}

// cutDetourShort reports whether a set went on while it could still have waited for collectors whose owners had failed.
func (h *hearing) cutDetourShort() bool {
	closed, fixed := h.Close(h.window.Number), h.window.committed
	return fixed.Sub(closed) < detour-h.slack && !h.anyPosts() && h.timeline.healthy(closed.Add(-relinking), fixed)
}

// splitBlinds reports whether the splits around a window can have made a line blind. One that names its collectors
// touches no other committee. Once scattered collectors have their links, the leader fetches the reports of undecided lines.
func (h *hearing) splitBlinds(line string) bool {
	w, closed, rest := h.window, h.Close(h.window.Number), *h.Record
	rest.Faults = slices.DeleteFunc(slices.Clone(h.Faults), func(f record.Fault) bool {
		switch f.Name {
		case record.CommitteeCutOff:
			return !slices.ContainsFunc(h.panel.members, func(d *record.Duty) bool { return h.cutOff(d.Collector, w) })
		case record.Scattered:
			return h.undecided[line] && h.timeline.steady(closed.Add(-searching), w.committed)
		}
		return false
	})
	return timeline{&rest, h.timeline.moments}.split(closed.Add(-relinking), w.committed)
}

// justResumed reports whether an outage ended under 10 s before a set was committed.
func (c *checker) justResumed(w *window) bool {
	// An outage is over 3 s without a leader. One that has lost its majority steps down within 1 s, and its followers notice 0.35 s later.
	const outage = 3*time.Second + 1350*time.Millisecond
	from := w.committed.Add(c.slack - cutoff)
	return c.timeline.ever(from, w.committed, func(at record.Time) bool { return !c.timeline.possible(at.Add(-outage-c.slack), at) })
}

// ownerChanged reports whether a fault of one of the present committee's owners began or ended just before its set.
func (h *hearing) ownerChanged() bool {
	closed, fixed := h.Close(h.window.Number), h.window.committed
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return changes(f, closed.Add(-noticing), fixed) && (maskOf(f.Nodes)|maskOf(f.Others))&maskOf(h.owners) != 0
	})
}

// judgeTurnout wants a set that did not wait after an outage to have had four fifths of so many seats' reports.
func (h *hearing) judgeTurnout(seats int) {
	missing := 0
	for _, reports := range h.returning {
		missing += reports
	}
	if 5*missing > seats {
		h.fail(NotBlinded, "it came %d ms after its close and just after an outage, and its blind lines lacked %d prompt reports of %d", h.window.LatencyMS, missing, seats)
	}
}
