// Package former is the tracker that inferred from the pattern of alerts whether a fault was an old one.
// It is kept to be raced against the shipped one: see journal/incidents-places.md.
package former

import "github.com/quorvet/quorvet/internal/model/incident"

// The vocabulary is the shipped tracker's.
type (
	ID        = incident.ID
	Kind      = incident.Kind
	Incident  = incident.Incident
	Line      = incident.Line
	Level     = incident.Level
	Scope     = incident.Scope
	EventType = incident.EventType
)

const (
	Fault, Blind, Outage               = incident.Fault, incident.Blind, incident.Outage
	Open, Recovering, Resolved, Merged = incident.Open, incident.Recovering, incident.Resolved, incident.Merged
	Warning, Critical                  = incident.Warning, incident.Critical

	LevelLine, LevelPort, LevelNode = incident.LevelLine, incident.LevelPort, incident.LevelNode
	LevelRegion, LevelNetwork       = incident.LevelRegion, incident.LevelNetwork

	EventOpened, EventGrew, EventEscalated        = incident.EventOpened, incident.EventGrew, incident.EventEscalated
	EventRecovering, EventRelapsed, EventFlapping = incident.EventRecovering, incident.EventRelapsed, incident.EventFlapping
	EventResolved, EventMerged                    = incident.EventResolved, incident.EventMerged
)
