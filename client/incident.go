package client

import (
	"context"
	"fmt"
	"iter"
	"net/url"
	"strings"
	"time"
)

// Incident is one problem, from its first window to its resolution, under one id.
type Incident struct {
	ID    uint64 `json:"id"`
	Title string `json:"title"`
	// Kind is what opened it: "fault", "blind" or "outage".
	Kind string `json:"kind"`
	// State is "open", "recovering", "resolved" or "merged".
	State string `json:"state"`
	// Severity is "warning" or "critical".
	Severity string `json:"severity"`
	// Level is the smallest tier of the topology that holds its lines: "line",
	// "port", "node", "region" or "network". Place names that part.
	Level string `json:"level"`
	Place Place  `json:"place"`
	// Lines are affected now, BlindLines of them without a verdict. PeakLines is the most at once.
	Lines      int `json:"lines"`
	BlindLines int `json:"blind_lines"`
	PeakLines  int `json:"peak_lines"`
	// Window is the one that opened it, or brought it back after it was resolved. Opened is that window's end.
	Window     int64     `json:"window"`
	Opened     time.Time `json:"opened"`
	Updated    time.Time `json:"updated"`
	Ended      time.Time `json:"ended,omitzero"`
	Flapping   bool      `json:"flapping"`
	Flaps      int       `json:"flaps"`
	MergedInto uint64    `json:"merged_into,omitempty"`
	// Reason is that of its strongest line, as it opened or last relapsed.
	Reason

	Acknowledged *Stamp `json:"acknowledged,omitempty"`
	Notes        []Note `json:"notes,omitempty"`
	// SilencedBy is the id of one of the silences that cover all its affected lines, or 0.
	SilencedBy uint64 `json:"silenced_by,omitempty"`
}

// Place names a part of the topology. An empty field stands for any.
type Place struct {
	Region string `json:"region,omitempty"`
	Node   string `json:"node,omitempty"`
	Port   string `json:"port,omitempty"`
	Line   string `json:"line,omitempty"`
}

// String gives the place as a path, widest first.
func (p Place) String() string {
	var parts []string
	for _, part := range []string{p.Region, p.Node, p.Port, p.Line} {
		if part != "" {
			parts = append(parts, part)
		}
	}
	return strings.Join(parts, "/")
}

// Stamp says who did something, and when.
type Stamp struct {
	By string    `json:"by"`
	At time.Time `json:"at"`
}

// Note is an operator's remark on an incident.
type Note struct {
	Stamp
	Text string `json:"text"`
}

// IncidentLine is a line that an incident has affected.
type IncidentLine struct {
	Line string `json:"line"`
	// Affected is false once the line has recovered.
	Affected bool `json:"affected"`
}

// IncidentQuery selects incidents. A field that is left out selects all.
type IncidentQuery struct {
	// States may include "live", which stands for open and recovering.
	States         []string
	Kind, Severity string
	// Search is an id, a line's name, or part of a title, place or note.
	Search string
	// Line selects those that have ever affected it.
	Line string
	// Period selects those that were live at some time in it.
	Period Period
	// WorstFirst puts open incidents first, then critical ones, then those with most lines now.
	WorstFirst bool
	// Stale accepts the answer of a replica that cannot reach a majority.
	Stale bool
}

// Incidents yields the incidents that a query selects, by default newest first.
func (c *Client) Incidents(ctx context.Context, q IncidentQuery) iter.Seq2[Incident, error] {
	query := q.Period.query()
	for name, value := range map[string]string{
		"state": strings.Join(q.States, ","), "kind": q.Kind, "severity": q.Severity, "search": q.Search, "line": q.Line,
	} {
		if value != "" {
			query.Set(name, value)
		}
	}
	if q.WorstFirst {
		query.Set("order", "worst")
	}
	if q.Stale {
		query.Set("stale", "true")
	}
	return list[Incident](ctx, c, "/v1/incidents", query)
}

func incidentPath(id uint64, rest string) string { return fmt.Sprintf("/v1/incidents/%d%s", id, rest) }

// Incident returns one incident.
func (c *Client) Incident(ctx context.Context, id uint64) (Incident, error) {
	return get[Incident](ctx, c, incidentPath(id, ""))
}

// IncidentLines yields every line that an incident has affected.
func (c *Client) IncidentLines(ctx context.Context, id uint64) iter.Seq2[IncidentLine, error] {
	return list[IncidentLine](ctx, c, incidentPath(id, "/lines"), nil)
}

// AffectedLines yields the lines that an incident affects now.
func (c *Client) AffectedLines(ctx context.Context, id uint64) iter.Seq2[IncidentLine, error] {
	return list[IncidentLine](ctx, c, incidentPath(id, "/lines"), url.Values{"affected": {"true"}})
}

// IncidentEvents yields an incident's history, newest first.
func (c *Client) IncidentEvents(ctx context.Context, id uint64) iter.Seq2[Event, error] {
	return list[Event](ctx, c, incidentPath(id, "/events"), nil)
}

// IncidentEvidence yields what the collectors said of an incident's strongest lines as it opened or last relapsed.
func (c *Client) IncidentEvidence(ctx context.Context, id uint64) iter.Seq2[Evidence, error] {
	return list[Evidence](ctx, c, incidentPath(id, "/evidence"), nil)
}

// Acknowledge takes an incident, in the operator's name. The first acknowledgement
// stands, until the incident escalates, widens, comes back after it was resolved, or outlasts a silence.
func (c *Client) Acknowledge(ctx context.Context, id uint64) (Incident, error) {
	return post[Incident](ctx, c, incidentPath(id, "/acknowledge"), struct{}{})
}

// AddNote adds an operator's remark to an incident.
func (c *Client) AddNote(ctx context.Context, id uint64, text string) (Incident, error) {
	return post[Incident](ctx, c, incidentPath(id, "/notes"), map[string]string{"text": text})
}
