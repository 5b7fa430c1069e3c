package check

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// An Excuse says how a report that was sent in time can have gone missing. audit/README.md explains each.
type Excuse string

// The excuses. A Result counts their uses, so that one which is never needed can be deleted.
const (
	SlowReport   Excuse = "slow-report"
	FailedOwners Excuse = "failed-owners"
	KeptAway     Excuse = "kept-away"
	NoMajority   Excuse = "no-majority"
	Marooned     Excuse = "marooned"
	Horizon      Excuse = "horizon"
	Failover     Excuse = "failover"
	Withheld     Excuse = "withheld"
)

// relinking is how long collectors may take to agree on an owner, after one has failed or come back.
const relinking = cutoff

const (
	// noticing is how long a failure that closes no connection may go unnoticed. A later window does not meet it.
	noticing = 3 * time.Second
	// Collectors whose owners are all silent turn to others after turning. A set waits for four fifths of them, until detour at most.
	turning, detour = 1500 * time.Millisecond, 2750 * time.Millisecond
)

// longestBacklog is for how long of an outage reports are kept.
func (c *checker) longestBacklog() time.Duration {
	return max(c.Horizon(), 8640*time.Duration(c.WindowMS)*time.Millisecond)
}

// astray returns how all the reports for some owners can have missed a window's set or late list, which was fixed at a time.
// It is empty if they cannot.
func (c *checker) astray(w *window, owners []int, fixed record.Time) Excuse {
	closed := c.Close(w.Number)
	from := closed.Add(-relinking)
	switch {
	// An outage that long excuses nothing if the cluster had a minute in which to fetch its reports.
	case fixed.Sub(closed) > c.longestBacklog() && !c.timeline.working(closed.Add(c.longestBacklog()-time.Minute), closed.Add(c.longestBacklog())):
		return Horizon
	case c.timeline.marooned(from, fixed):
		return Marooned
	case c.timeline.split(from, fixed):
		return KeptAway
	}
	return c.failing(w, owners, fixed)
}

// failing is astray, for the causes that lie with the aggregators.
func (c *checker) failing(w *window, owners []int, fixed record.Time) Excuse {
	switch closed := c.Close(w.Number); {
	case c.ownersFailed(w, owners, fixed):
		return FailedOwners
	case !c.timeline.healthy(closed.Add(-relinking), fixed):
		return NoMajority
	case !c.Simulated && !c.timeline.steady(closed.Add(-noticing), fixed): // The record does not show whose reports a busy machine held up meanwhile.
		return Failover
	}
	return ""
}

// ownersFailed reports whether a committee's owners were all gone at once, and the window waited for its collectors to
// find another. It need not wait for reports in JSON, which the owners may have taken just before.
func (c *checker) ownersFailed(w *window, owners []int, fixed record.Time) bool {
	closed := c.Close(w.Number)
	waited := fixed.Sub(closed) >= turning-c.slack || c.anyPosts()
	return len(owners) > 0 && waited && c.timeline.ever(closed, fixed+1, func(at record.Time) bool {
		return !slices.ContainsFunc(owners, func(owner int) bool { return !c.timeline.failed(owner, at, at) })
	})
}

func (c *checker) anyPosts() bool {
	return slices.ContainsFunc(c.Duties, func(d record.Duty) bool { return d.JSON })
}

// undisturbed reports whether collectors had a working cluster, in which nothing changed, from well before a window's close until a time.
func (c *checker) undisturbed(w *window, until record.Time) bool {
	closed := c.Close(w.Number)
	return c.timeline.working(closed.Add(-deadline), until) && c.timeline.steady(closed.Add(-relinking), until)
}

// excuses reports whether there is an excuse, and counts it once for the window.
func (h *hearing) excuses(e Excuse) bool {
	if e != "" && !h.excused[e] {
		h.excused[e] = true
		h.result.Excused = sum(h.result.Excused, map[Excuse]int{e: 1})
	}
	return e != ""
}

// judgeBlind wants the reports that a blind line lacked to have been late, or to have an excuse.
func (h *hearing) judgeBlind(line string, t testimony) {
	// needless says that the line would not be blind if all prompt reports had come but so many.
	needless := func(slow int) bool {
		return max(t.refuting, t.promptOff)-slow >= h.need || t.prompt-slow >= h.need && !h.undecided[line] && t.abstained == 0
	}
	switch {
	case !needless(0):
	case t.noData > 0 && h.couldHaveAlerted(t) && t.promptOff < h.need: // Those without data could have made it a weak alert, unless it is off.
		h.excuses(Withheld)
	case h.thin && h.undecided[line] && len(t.p)+h.perLine-t.prompt >= h.need: // It may yet be a weak alert.
	case !h.Lossless && !needless(max(1, t.heldUp)): // Owners stop on the arrivals alone.
		h.excuses(SlowReport)
	case !h.excuses(h.blindExcuse(line, needless)):
		h.fail(NotBlinded, "%s is blind, though %d verdicts were sent promptly, and %d of them spoke against a clear fault; %d called it off (%d ms)", line, t.prompt, t.refuting, t.promptOff, h.window.LatencyMS)
	}
}

// judgeLost takes a clear fault whose honest reports were all sent in time, and that did not alert.
// Only a cluster that could get none of them may lose one, and then it must say so.
func (h *hearing) judgeLost(line string) {
	w := h.window
	excuse := h.setAstray
	if h.undecided[line] {
		excuse = h.lateAstray
	}
	switch {
	case (w.late == nil || h.addendumCut(w)) && h.blind[line]: // A restore took the list, or the rest of its addendum.
	case excuse != Horizon && excuse != Marooned || !h.blind[line]:
		h.fail(NotHidden, "%s is a clear fault and no alert (%s after %d ms, blind %v)", line, w.Status, w.LatencyMS, h.blind[line])
	case w.late.Complete:
		h.fail(NotHidden, "%s is a clear fault whose reports were lost, and the late list says that it is complete", line)
	default:
		h.excuses(excuse)
	}
}

// judgeIncomplete wants a late list that is incomplete to have lacked a report that matters.
// If that was only cut off, the addendum must be complete.
func (h *hearing) judgeIncomplete() {
	w := h.window
	if w.late != nil && !w.late.Complete && (!w.lateAlerts().Complete || !h.anyCutOff(w)) && !h.lacking && !h.excuses(h.astray(w, nil, w.final)) {
		h.fail(NotHidden, "its late list is incomplete, though every undecided line had the reports to settle it")
	}
}
