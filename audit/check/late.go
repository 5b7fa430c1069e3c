package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// checkLate wants a window's late list to be chained, to be final in time or say so, and to hold only undecided lines.
func (c *checker) checkLate(w *window) {
	late := w.late
	if late == nil || w.undecided == nil {
		if !c.lost(w.Number, lateStage) {
			c.fail(Decided, w.Number, "no replica ever showed its late list")
		}
		return
	}
	c.result.Undecided += len(w.undecided.Lines)
	want := late.Previous
	if len(w.undecided.Lines) > 0 {
		heading := fmt.Sprintf("quorvet-late/1 %s %s\n%d %s %t %d %d\n", c.Cluster, late.Previous, w.Number, late.Status, late.Complete, late.AlertCount, len(w.undecided.Lines))
		want = digest(heading, late.Alerts, w.undecided.Lines)
	}
	if late.Digest != want || late.AlertCount != len(late.Alerts) {
		c.fail(Chain, w.Number, "the digest of its late list is not that of its content")
	}
	undecided := setOf(w.undecided.Lines)
	if at := slices.IndexFunc(late.Alerts, func(a alert) bool { return !undecided[a.Line] }); at >= 0 {
		c.fail(LateNamed, w.Number, "%s is a late alert, and was not undecided", late.Alerts[at].Line)
	}
	c.checkLateLabel(w)
}

func (c *checker) checkLateLabel(w *window) {
	due := c.Close(w.Number).Add(deadline + c.slack)
	// Lists are final in order, and after their records, so one may have waited for a window that a fault held up.
	switch absent := c.sighting(w.Number, lateStage).absent; {
	case c.interrupted(w.Number):
	case w.late.Status != "published":
		c.fail(NotDeferred, w.Number, "its late list is %s, though a majority of recovered voters was connected throughout", w.late.Status)
	case absent > due.Add(labelling):
		c.fail(TrueLabel, w.Number, "its late list is published, and was still to come at %v", absent)
	}
}

// timely returns the collectors that sent a report which must have counted by the cutoff.
func (c *checker) timely(w *window, e *epoch, reports []record.Report) map[string]bool {
	closed, sent := c.Close(w.Number), map[string]bool{}
	for _, r := range reports {
		if r.Sent < closed.Add(cutoff-time.Second) && e.takes(w, r) && !mayBeRefused(e.duties[r.Collector]) && !c.mayBeAbsent(r.Collector, w) {
			sent[r.Collector] = true
		}
	}
	return sent
}

// halfSilent reports whether half of some committee sent none.
func (c *checker) halfSilent(w *window, e *epoch, reports []record.Report) bool {
	sent := c.timely(w, e, reports)
	return slices.ContainsFunc(e.panels, func(p *panel) bool {
		silent := slices.DeleteFunc(slices.Clone(p.members), func(d *record.Duty) bool { return sent[d.Collector] })
		untold := one(!c.probed()) * max(0, e.perLine-len(p.members)) // A seat that never heard of this move is on no panel.
		return 2*(len(silent)+untold) >= e.perLine
	})
}

// mayBeRefused reports whether a collector's reports may be too costly to be read in time, as a liar's flood in JSON is.
func mayBeRefused(d *record.Duty) bool { return d == nil || d.Lies && d.JSON }
