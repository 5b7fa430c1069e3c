package incident

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A window's annex has alerts on whole ports and nodes. That a place is dead says as much as an alert of each of its lines,
// and sooner, so the Tracker reads it as those. That it is slightly worse opens a ticket (degraded.go).

// placeAlerts is the recent past of the places that were degraded. Like history, it follows from the last records alone,
// except that a run may have begun before those.
type placeAlerts struct {
	runs map[site]alertRun
	// lines has those of the places that have alerted of late. To find any takes a pass over the inventory.
	lines map[site]lineset.Set
}

// alertRun is some windows in which a place was degraded, with no pause of recent ones between them.
type alertRun struct {
	first, last int64
	// e is the strength of the last alert.
	e wire.Strength
}

func siteOf(claim wire.PlaceClaim) site {
	if claim.OnNode() {
		return site{tierNode, claim.ID()}
	}
	return site{tierPort, claim.ID()}
}

// since reports whether a place has been degraded in a window, or after it.
func (p *placeAlerts) since(s site, window int64) bool {
	run, found := p.runs[s]
	return found && run.last >= window
}

// readPlaces notes the newest window's alerts on places. It returns the window with the alerts that its dead places stand for.
func (t *Tracker) readPlaces(w Window) Window {
	p := &t.places
	if p.runs == nil {
		p.runs = map[site]alertRun{}
	}
	maps.DeleteFunc(p.runs, func(_ site, run alertRun) bool { return run.last <= t.window-recent })
	dead := map[site]wire.Strength{}
	for _, alert := range w.Places {
		at := siteOf(alert.Place)
		if !alert.Place.IsDead() {
			p.runs[at] = alertRun{first: cmp.Or(p.runs[at].first, t.window), last: t.window, e: alert.E}
		} else if float64(alert.E.Value()) >= t.decisive { // Many weak alerts in one place would pass for strong evidence.
			dead[at] = alert.E
		}
	}
	t.findLines(slices.AppendSeq(slices.Collect(maps.Keys(dead)), maps.Keys(p.runs)))
	if len(dead) == 0 {
		return w
	}
	record := *w.Record
	record.Alerts = t.withDead(w.Record, dead)
	w.Record = &record
	return w
}

// withDead adds the lines of some places to a record's alerts. It leaves out those that are off, and those that were blind before.
func (t *Tracker) withDead(record *wire.Record, dead map[site]wire.Strength) []wire.Alert {
	off, blind := lineset.SetOf(record.Off...), lineset.SetOf(record.Blind...).In(t.history.dark)
	alerts := slices.Clone(record.Alerts)
	for at, e := range dead {
		for line := range t.places.lines[at].Without(off).Without(blind).All() {
			alerts = append(alerts, wire.Alert{Line: line, E: e})
		}
	}
	slices.SortFunc(alerts, func(a, b wire.Alert) int { return cmp.Or(cmp.Compare(a.Line, b.Line), cmp.Compare(b.E, a.E)) })
	return slices.CompactFunc(alerts, func(a, b wire.Alert) bool { return a.Line == b.Line })
}

// pool returns the place with which collectors test a line: its port, or its node if it has no port or a tiny one.
func (t wiring) pool(line uint32) site {
	if port := t.holding(line); t.size(port) >= fdr.FewestInPlace {
		return port
	}
	return t.from(tierNode, line)
}

// findLines makes places.lines hold those that are tested with some ports and nodes, and no others.
func (t *Tracker) findLines(sites []site) {
	known, missing := t.places.lines, map[site]*lineset.Set{}
	t.places.lines = make(map[site]lineset.Set, len(sites))
	for _, at := range sites {
		if lines, found := known[at]; found {
			t.places.lines[at] = lines
		} else {
			missing[at] = new(lineset.Set)
		}
	}
	if len(missing) == 0 {
		return
	}
	var own *lineset.Set
	place := -1
	for line := range lineset.Select(t.topology.Len(), t.active.Word).All() {
		if index := int(t.topology.PlaceIndex(line)); index != place {
			place, own = index, missing[t.topology.pool(line)]
		}
		if own != nil {
			own.Push(line)
		}
	}
	for at, lines := range missing {
		t.places.lines[at] = *lines
	}
}
