package notify

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// standing is what decides an incident's notices. The whole incident is three times as large, and a storm has tens of thousands.
type standing struct {
	// These are the incident's.
	ID                       incident.ID
	Kind                     incident.Kind
	State                    incident.State
	Severity                 incident.Severity
	Cause                    wire.Cause
	Labels                   map[string]string
	Opened, Escalated, Ended time.Time
	Since                    int64
	Repages                  int
	Muted                    incident.Mute
	Confirmed                incident.Confirmed

	region, node, firstRegion string
	sampled                   int64
	closedAt                  time.Time
	acknowledged              bool
	annotations               annotations

	taken bool  // it is acknowledged, and has had no news since
	doubt doubt // if a restore has brought it back
	held  bool  // its first page waits for its reason
	known []knownLabels
}

// knownLabels are those of one notice.
type knownLabels struct {
	page   bool
	number int64
	labels labels
}

func standingOf(i *incident.Incident, taken bool) *standing {
	return &standing{
		ID: i.ID, Kind: i.Kind, State: i.State, Severity: i.Severity, Cause: i.Cause, Labels: i.Labels,
		Opened: i.Opened, Escalated: i.Escalated, Ended: i.Ended, Since: i.Since, Repages: i.Repages, Muted: i.Muted, Confirmed: i.Confirmed,
		region: i.Scope.Region, node: i.Scope.Node, firstRegion: i.Origin.Region, sampled: i.Sampled(), closedAt: i.ClosedAt(),
		acknowledged: i.Acknowledged != nil, annotations: annotationsOf(i), taken: taken,
	}
}

// wants reports whether the incident should have a notice of a severity firing. An outage has only a page.
func (s *standing) wants(severity incident.Severity) bool {
	switch {
	case !s.State.Live() || s.Muted.By != 0:
		return false
	case severity == incident.Warning:
		return s.Kind != incident.Outage
	}
	return s.Severity == incident.Critical && !s.taken
}

// labelsOf returns those of one of its committed notices. They never change, and are slow to make.
func (s *standing) labelsOf(cluster string, n *state.Notice) labels {
	page := n.Severity == incident.Critical
	for _, k := range s.known {
		if k.page == page && k.number == n.Number {
			return k.labels
		}
	}
	l := noticeLabels(cluster, s.ID, *n)
	s.known = append(s.known, knownLabels{page, n.Number, l})
	return l
}
