package incident

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Late takes late alerts of a window up to the last, and returns their changes. Each counts as an alert of its own window,
// so it is never counted twice. If the window is old, or was Missed, later ones show whether its faults go on. They are then only recorded.
func (t *Tracker) Late(window int64, missed bool, alerts []wire.Alert) []Change {
	age := int(t.window - window)
	t.source = window
	if !missed && age < Memory {
		t.history.addLate(alerts, age, t.topology.Len())
	} else {
		t.history.read(alerts, t.topology.Len())
	}
	if missed || age >= recent {
		return t.record(alerts)
	}
	t.history.markClear(t.decisive)
	t.releaseSeen()
	t.place(Fault)
	return t.changes()
}

// record adds the clear faults that are in no incident to one that is already resolved. A backlog comes
// in many pieces and in any order, so all that comes without a long pause is one incident.
func (t *Tracker) record(alerts []wire.Alert) []Change {
	var lines lineset.Set
	for _, alert := range alerts {
		if float64(alert.E.Value()) >= t.decisive {
			lines.Push(alert.Line)
		}
	}
	if lines = lines.In(t.free); len(lines) == 0 {
		return nil
	}
	var c *tracked
	if at := slices.IndexFunc(t.cases, func(c *tracked) bool { return c.Past && t.now.Sub(c.Updated) < young*t.schedule.Window }); at >= 0 {
		c = t.cases[at]
	}
	first, end := lines.First(), t.schedule.End(t.source).UTC()
	var events []EventType
	if c == nil {
		c, events = t.open(Fault, t.topology.scope(site{tierLine, first}, first)), []EventType{EventOpened, EventResolved}
		c.Past, c.State, c.Ended, c.Sample = true, Resolved, end, t.sample(lines)
	}
	known := len(lines.Without(c.ever)) == 0
	if known && !end.After(c.Ended) && !end.Before(c.Opened) {
		return nil
	}
	if end.After(c.Ended) {
		c.Ended = end
	}
	joined := lines.Without(c.ever)
	if end.Before(c.Opened) {
		c.Opened, joined = end, lines
	}
	c.ever = c.ever.Union(lines)
	first = c.ever.First()
	t.relocate(c, t.topology.widen(site{tierLine, first}, first, c.ever), first)
	c.Origin, c.Peak, c.Updated, c.pending = c.Scope, c.ever.Len(), t.now, pending{}
	c.Size, c.Worst = t.topology.size(c.site), t.topology.worst(c.site, c.ever)
	return []Change{{Incident: c.Incident, Joined: []Cohort{{t.source, joined}}, Left: joined, Events: events}}
}
