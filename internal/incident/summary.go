package incident

import (
	"cmp"
	"slices"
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
	slices.SortStableFunc(clusters, func(a, b *cluster) int { return cmp.Compare(len(b.lines), len(a.lines)) })
	kept := 0
	for kept < min(burstKept, len(clusters)) && len(clusters[kept].lines) >= t.policy.PageLines {
		kept++
	}
	if kept == len(clusters) {
		return clusters
	}
	summary := &cluster{site: network, kind: clusters[0].kind}
	for _, c := range clusters[kept:] {
		summary.lines = append(summary.lines, c.lines...)
	}
	if t.house(summary) {
		return clusters[:kept]
	}
	return append(clusters[:kept], summary)
}

// summary returns the oldest live incident of scattered faults, or nil. A storm
// is none: lines that are always broken would keep it from ending.
func (t *Tracker) summary() *tracked {
	for _, c := range t.at[network] {
		if c.Kind == Fault && c.State.Live() && !dominant(c.Peak, t.topology.Count()) {
			return c
		}
	}
	return nil
}

// chronic reports whether a lone line's trouble is old news, or came with the
// summary's. A clear fault after a calm is new, and a line's own incident goes on.
func (t *Tracker) chronic(line *trace, summary *tracked) bool {
	if !t.policy.GatherFitful || len(t.at[site{tierLine, line.line}]) > 0 {
		return false
	}
	sudden := float64(line.strength.Value()) >= t.decisive && line.alerts == 1
	return line.alerts.fitful() || !sudden && (summary.had(line.line) || t.young(summary))
}

// gather adds lone lines that alert now and then to the summary. A line that is
// always a little broken nearly always does so before it alerts often enough
// for an incident of its own. The summary opens once such incidents crowd the list.
func (t *Tracker) gather(lines []*trace) {
	lines = slices.DeleteFunc(lines, func(line *trace) bool { return len(t.at[site{tierLine, line.line}]) > 0 })
	if len(lines) == 0 {
		return
	}
	if summary := t.summary(); summary != nil {
		t.revive(summary)
		summary.take(lines)
		return
	}
	lone := 0
	for _, c := range t.cases {
		if c.Scope.Level == LevelLine {
			lone++
		}
	}
	if c := (&cluster{site: network, kind: Fault, lines: lines}); lone >= crowd && !t.house(c) {
		t.openOn(c)
	}
}
