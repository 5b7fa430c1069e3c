package check

import (
	"net/http"
	"slices"
	"strings"
	"time"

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
// Only what kept collectors from the cluster may have kept it for the addendum. An election or an outage may not.
func (h *hearing) judgeListed(line string) {
	if w := h.window; w.late != nil && !w.late.alerts(line) && !h.keptAway(h.Close(w.Number), w.final) && !h.anyCutOff(w) {
		h.fail(NotHidden, "%s is a clear fault whose reports were in time, and is only in the addendum", line)
	}
}

// keptAway reports whether collectors could not reach the cluster at some moment from one time to another, or had yet to link again.
func (c *checker) keptAway(from, to record.Time) bool {
	from = from.Add(-deadline)
	return c.timeline.split(from, to) || c.timeline.marooned(from, to)
}

// anyCutOff is cutOff for any collector.
func (c *checker) anyCutOff(w *window) bool {
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		collector, named := strings.CutPrefix(f.Name, record.CutOff)
		return named && c.cutOff(collector, w)
	})
}

// fetching is how long a working cluster may take to get the reports of collectors that were kept away.
const fetching = time.Minute + 2*cutoff

// addendumCut reports whether a restore can have ended a window's addendum, while that waited for collectors that were kept away.
// It cannot if the cluster had worked for long enough before the backup to fetch their reports.
func (c *checker) addendumCut(w *window) bool {
	closed := c.Close(w.Number)
	return c.restoreMetAddendum(w, func(backup record.Time) bool {
		return c.keptAway(closed, w.final) && (backup < closed || !c.timeline.working(backup.Add(-fetching), backup))
	})
}

// darkAddendumCut is addendumCut for a dark region. That excuses no lost fault: only a history that showed what the restore then took.
func (c *checker) darkAddendumCut(w *window) bool {
	closed := c.Close(w.Number)
	return c.restoreMetAddendum(w, func(backup record.Time) bool {
		stillAway := backup < closed || c.timeline.stood(record.Dark, backup.Add(-fetching), backup)
		return stillAway && c.timeline.stood(record.Dark, closed.Add(-relinking), closed.Add(cutoff))
	})
}

// restoreMetAddendum reports whether a window's addendum is incomplete, and still waited at the backup of a later restore.
func (c *checker) restoreMetAddendum(w *window, waited func(backup record.Time) bool) bool {
	return w.late != nil && !w.lateAlerts().Complete && slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		return f.Effect == record.Undone && c.Close(w.Number) <= f.End && f.Start <= w.committed.Add(c.Horizon()) && waited(f.Start)
	})
}
