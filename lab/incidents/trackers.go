package main

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/lab/incidents/former"
)

// tracker is one of the designs that are raced.
type tracker interface {
	Step(incident.Window, *placement.Epoch) ([]incident.Change, error)
}

var schedule = wire.Schedule{Window: windowLength}

type design struct {
	name  string
	start func() tracker
}

var designs = []design{
	{"shipped", func() tracker { return incident.NewTracker(incident.DefaultPolicy(), schedule) }},
	{"former", func() tracker { return formerTracker{former.NewTracker(former.DefaultPolicy(), schedule)} }},
}

type formerTracker struct{ *former.Tracker }

func (t formerTracker) Step(w incident.Window, epoch *placement.Epoch) (changes []incident.Change, err error) {
	made, err := t.Tracker.Step(former.Window{Record: w.Record, Undecided: w.Undecided}, epoch)
	for _, c := range made {
		changes = append(changes, incident.Change{
			Incident: c.Incident, Joined: []incident.Cohort{{Onset: w.Window, Lines: lineset.SetOf(c.Joined...)}}, Left: lineset.SetOf(c.Left...), Events: c.Events,
		})
	}
	return changes, err
}

// pager knows which incidents are paging.
type pager map[incident.ID]bool

// pages reports whether a change pages.
func (p pager) pages(change incident.Change) bool {
	i := &change.Incident
	was := p[i.ID]
	p[i.ID] = i.Paging()
	return i.Paging() && (!was || slices.Contains(change.Events, incident.EventSpread))
}
