package incident

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Faults that are over when their alerts come go into an incident that is Past. It never has a line that is affected now.
// If they are news, it begins as recovering, and so has a ticket and perhaps a page like any other. If not, it begins as resolved.

// unrecorded returns the lines that are in no incident of a fault, and were in none at the time of their alerts.
// An incident that nobody has heard of, since it is muted, counts only while their silence excused them.
// It leaves out the lines that were down already, and are still spared.
func (t *Tracker) unrecorded(lines lineset.Set) lineset.Set {
	var unheard lineset.Set
	for _, c := range t.cases {
		if c.Kind == Blind || c.muted.By != 0 {
			unheard = unheard.Union(LinesOf(c.cohorts).In(lines.Word))
		} else if c.Kind == Power { // Its lost gasps are accounted for. That its other lines are off says nothing of their past.
			unheard = unheard.Union(LinesOf(c.cohorts).In(t.history.off.lately.Word).In(lines.Word))
		}
	}
	lines = lines.Without(lines.In(t.history.failing).In(t.waiting.Word)) // Those still stand, and get their incident when their wait ends.
	lines = lines.In(t.free).Without(t.onsets.through(t.source).In(t.spared.Word)).Union(unheard)
	for _, c := range t.cases {
		stood := c.Window <= t.source && (c.State == Open || t.source < c.Since)
		switch {
		case c.Kind != Fault || c.Past:
		case c.muted.By != 0 && t.muting.inventory != nil:
			lines = lines.Without(t.excusedAmong(c, lines))
		case stood && !c.Scattered:
			lines = lines.Without(c.ever)
		}
	}
	return lines
}

// withWarned adds to some unrecorded lines the other faults of their window that have had only a young warning or a rule's page, if it takes those to make a page.
// What is left of an outage, or began it, may be too little for one, and so may the rest.
func (t *Tracker) withWarned(lines, faults lineset.Set, silences []Silence) lineset.Set {
	if len(lines) == 0 {
		return nil
	}
	var warned lineset.Set
	faults = faults.Without(lines)
	for _, c := range t.cases {
		switch {
		case c.Kind != Fault || c.Past || len(faults) == 0:
		case c.Severity == Critical && !c.Ruled:
			faults = faults.Without(c.ever)
		case t.source-c.Window < young:
			warned = warned.Union(c.ever.In(faults.Word))
		}
	}
	warned = warned.In(faults.Word)
	if len(warned) == 0 || t.severityOwed(lines, silences) == Critical || t.severityOwed(warned, silences) == Critical {
		return lines
	}
	if together := lines.Union(warned); t.severityOwed(together, silences) == Critical {
		return together
	}
	return lines
}

// severityOwed returns what some past faults would have raised at their time, or "" for nothing. It leaves out
// the lines that were silenced then, and those that have had a ticket or a page since.
func (t *Tracker) severityOwed(lines lineset.Set, silences []Silence) Severity {
	unpaged, unticketed := t.unpagedSince(lines), lines
	for _, c := range t.cases {
		if c.muted.By == 0 && c.Kind == Fault && c.Since >= t.source {
			unticketed = unticketed.Without(c.ever)
		}
	}
	unsilenced := t.unsilencedBy(silences)
	switch {
	case len(t.pastPages(unpaged.Where(unsilenced))) > 0:
		return Critical
	case len(unticketed.Where(unsilenced)) > 0:
		return Warning
	}
	return ""
}

// pastPages returns the places for which some past faults would have paged.
func (t *Tracker) pastPages(lines lineset.Set) []*cluster {
	g := side{Tracker: t, kind: Fault}.grouping(nil)
	g.sure, g.leftover = all, true
	clusters, _ := g.clusters([]part{{nil, Cohort{t.source, lines}}}, nil)
	return slices.DeleteFunc(clusters, func(c *cluster) bool { return c.lines < t.policy.PageLines })
}

// unpagedSince returns those of some lines that have been in no page since the alerts being placed.
func (t *Tracker) unpagedSince(lines lineset.Set) lineset.Set {
	for _, c := range t.cases {
		if c.muted.By == 0 && c.Paged >= t.source {
			lines = lines.Without(c.ever)
		}
	}
	return lines
}

// record adds some faults to an incident that is Past. A backlog comes in many pieces
// and in any order, so all that comes without a long pause is one incident. pagedFor is empty unless they meet a rule.
func (t *Tracker) record(lines lineset.Set, owed Severity, pagedFor string) []Change {
	if len(lines) == 0 {
		return nil
	}
	end := t.schedule.End(t.source).UTC()
	c := t.pastIncident(lines, owed != "", pagedFor)
	joined := lines.Without(c.ever)
	if owed == "" && len(joined) == 0 && !end.After(c.Ended) && !end.Before(c.Opened) {
		return nil
	}
	if end.After(c.Ended) {
		c.Ended = end
	}
	if end.Before(c.Opened) {
		c.Opened, joined = end, lines
	}
	c.ever = c.ever.Union(lines)
	first, change := c.ever.First(), Change{Joined: []Cohort{{t.source, joined}}, Left: joined, Events: c.events}
	t.relocate(c, t.topology.widen(site{tierLine, first}, first, c.ever), first)
	if !c.isNew { // It may have grown to a wider place, which ends an acknowledgement.
		change.Events = c.events
	}
	c.Origin, c.Peak, c.Height, c.Updated = c.Scope, c.ever.Len(), c.ever.Len(), t.now
	c.Size, c.Worst = t.topology.size(c.site), t.topology.worst(c.site, c.ever)
	if owed == Critical {
		if c.Severity != Critical && !c.isNew {
			c.Escalated, change.Events = t.now, []EventType{EventEscalated}
		}
		c.Severity, c.Paged, c.Since, change.Unseen = Critical, t.window, t.window, t.policy.PageLines
	}
	c.Labels = t.alertLabels(c, []Cohort{{Lines: c.ever}}, joined)
	change.Incident, c.pending = c.Incident, pending{}
	return []Change{change}
}

// pastIncident finds or opens the one for some lines. News needs one that is live, and not muted.
func (t *Tracker) pastIncident(lines lineset.Set, news bool, pagedFor string) *tracked {
	for _, c := range slices.Backward(t.cases) {
		heard := c.State.Live() && (!news || c.muted.By == 0)
		if c.Past && c.PagedFor == pagedFor && (heard || !news && t.now.Sub(c.Updated) < young*t.schedule.Window) {
			return c
		}
	}
	c := t.open(Fault, t.topology.scope(site{tierLine, lines.First()}, lines.First()))
	c.Past, c.State, c.Ended, c.Sample = true, Recovering, c.Opened, t.sample(lines)
	c.Ruled, c.PagedFor = pagedFor != "", pagedFor
	c.note(EventOpened)
	if !news {
		c.State, c.Closed, c.Since = Resolved, t.now, 0 // It has had no ticket.
		c.note(EventResolved)
	}
	return c
}
