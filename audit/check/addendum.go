package check

import (
	"net/http"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/audit/record"
)

// collectAddenda wants each addendum to only grow, and to have only undecided lines that its list lacks.
func (c *checker) collectAddenda() {
	for _, read := range c.Explanations {
		w := c.windows[read.Window]
		if read.Ask != record.AskAddendum || read.Code != http.StatusOK || w == nil || w.late == nil || w.undecided == nil {
			continue
		}
		newer := new(document)
		c.parse(read, newer)
		undecided := setOf(w.undecided.Lines)
		if slices.ContainsFunc(newer.Alerts, func(a alert) bool { return !undecided[a.Line] || w.late.alerts(a.Line) }) {
			c.fail(LateNamed, w.Number, "its addendum has a line that was not undecided, or is in its late list")
		}
		if len(newer.Alerts) > 0 {
			w.final = max(w.final, read.Ended)
		}
		older := w.lateAlerts()
		if newer.Alerts = slices.Concat(w.late.Alerts, newer.Alerts); len(newer.Alerts) < len(older.Alerts) {
			older, newer = newer, older
		}
		if slices.ContainsFunc(older.Alerts, func(a alert) bool { return !slices.Contains(newer.Alerts, a) }) {
			c.fail(SameBytes, w.Number, "aggregator %d differs from another on its addendum", read.Replica)
		}
		w.amended = newer
	}
}

// judgeListed takes a clear fault that is a late alert, and whose honest reports were all sent in time.
// Only a failure may have kept it for the addendum.
func (h *hearing) judgeListed(line string) {
	w, closed := h.window, h.Close(h.window.Number)
	if w.late != nil && !w.late.alerts(line) && h.undisturbed(w, closed.Add(deadline)) && !h.anyCutOff(w) {
		h.fail(NotHidden, "%s is a clear fault whose reports were in time, and is only in the addendum", line)
	}
}

// anyCutOff is cutOff for any collector.
func (c *checker) anyCutOff(w *window) bool {
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		collector, named := strings.CutPrefix(f.Name, record.CutOff)
		return named && c.cutOff(collector, w)
	})
}

// addendumCut reports whether a restore can have ended a window's addendum, while that waited for collectors that were kept away.
func (c *checker) addendumCut(w *window) bool {
	closed := c.Close(w.Number)
	return w.late != nil && !w.lateAlerts().Complete && !c.undisturbed(w, closed.Add(deadline)) && c.undone(closed, w.committed.Add(c.Horizon()), record.Never)
}
