package main

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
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

// designs has the trackers to compare. Add a rival here to race it.
var designs = []design{
	{"shipped", func() tracker { return incident.NewTracker(incident.DefaultPolicy(), schedule) }},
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
