package former

import (
	"cmp"
	"slices"
	"time"
)

// summarise keeps a burst of new incidents to a number that people can read.
// The largest stay on their own, and the rest become one across the network.
func (t *Tracker) summarise(clusters []*cluster) []*cluster {
	room := burst
	for _, c := range t.cases {
		if t.window-c.Window < young && c.State != Merged {
			room--
		}
	}
	if len(clusters) <= max(room, 0) {
		return clusters
	}
	sortLargestFirst(clusters)
	kept := 0
	for kept < min(burstKept, len(clusters)) && len(clusters[kept].lines) >= t.policy.PageLines {
		kept++
	}
	if kept == len(clusters) {
		return clusters
	}
	summary := summaryOf(clusters[kept:])
	if t.house(summary) {
		return clusters[:kept]
	}
	return append(clusters[:kept], summary)
}

func sortLargestFirst(clusters []*cluster) {
	slices.SortStableFunc(clusters, func(a, b *cluster) int { return cmp.Compare(len(b.lines), len(a.lines)) })
}

// summaryOf joins clusters into one across the network.
func summaryOf(clusters []*cluster) *cluster {
	summary := &cluster{site: network, kind: clusters[0].kind}
	for _, c := range clusters {
		summary.lines = append(summary.lines, c.lines...)
	}
	return summary
}

// summary returns the oldest live incident of scattered faults that suits, or
// nil. A storm is none: lines that are always broken would keep it from ending.
func (t *Tracker) summary(suits func(*tracked) bool) *tracked {
	for _, c := range t.at[network] {
		if c.Kind == Fault && c.State.Live() && !dominant(c.Peak, t.topology.Count()) && !t.mostlyOver(c) && suits(c) {
			return c
		}
	}
	return nil
}

// stray reports whether a summary may take a cluster: a lone line that has no incident of its own.
func (t *Tracker) stray(c *cluster) bool {
	return t.policy.GatherFitful && c.kind == Fault && c.site.tier == tierLine && len(t.at[c.site]) == 0
}

// sudden reports whether a line has a clear fault after a calm, which is news.
// With slow polls, weak faults look so by the hundred: once single lines crowd the
// list, it is no news of one that has come and gone before.
func (t *Tracker) sudden(line *trace) bool {
	return line.alerts.count() == 1 && t.clear(line) &&
		(t.habits.times(line.line, 0, t.window) < 2 || !t.crowded())
}

// chronic reports whether a line's trouble is probably as old as the summary.
func (t *Tracker) chronic(line *trace, summary *tracked) bool {
	// A modem that was off when the summary opened shows its fault once it is switched on.
	unseen := (^line.blind)>>lately == 0 && t.now.Sub(summary.Opened) < 24*time.Hour
	if unseen || line.alerts.fitful() {
		return true
	}
	unsettled := t.young(summary) || t.policy.Habits && t.window-summary.Window < settling && t.crowded()
	return !t.sudden(line) && (unsettled || t.habits.times(line.line, 0, t.window-onsetTakes) > 0)
}

// gather adds lone lines that alert now and then to the summary. A line that is
// always a little broken nearly always does so before it alerts often enough
// for an incident of its own. The summary opens once such incidents crowd the list.
func (t *Tracker) gather(lines []*trace) {
	lines = slices.DeleteFunc(lines, func(line *trace) bool { return t.house(lone(line, Fault)) })
	if len(lines) == 0 {
		return
	}
	c := &cluster{site: network, kind: Fault, lines: lines}
	if summary := t.summary(func(*tracked) bool { return true }); summary != nil {
		t.join(summary, c)
	} else if t.crowded() && !t.house(c) {
		t.openOn(c)
	}
}

// crowded reports whether incidents of single lines crowd the list.
func (t *Tracker) crowded() bool {
	singles := 0
	for _, c := range t.cases {
		if c.Scope.Level == LevelLine {
			singles++
		}
	}
	return singles >= crowd
}

// trickle reports whether an incident is only the everyday coming and going of scattered lines, as
// modems are switched off. That is so while it is small, and grows slowly, beside all the faults that stand.
func (t *Tracker) trickle(c *tracked) bool {
	if c.Kind != Fault || siteOf(c.Scope) != network || c.mustPage {
		return false
	}
	standing := 0
	for _, other := range t.cases {
		if other.Kind == Fault && other.State.Live() {
			standing += other.Lines
		}
	}
	return 100*len(c.joined) < standing && !dominant(c.Lines, standing)
}
