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
	// Kind is what opened it: "fault", "blind", "power", "degraded" or "outage".
	Kind string `json:"kind"`
	// Cause is "power", "signal" or "hangup", if its lines' equipment said why they went down.
	Cause string `json:"cause,omitempty"`
	// PagedFor is the label for which the policy made it critical, as NAME=VALUE. Labels are the policy's alert_labels that it has.
	PagedFor string            `json:"paged_for,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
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
	// TotalLines is all the lines of its place. Where names the nodes or ports within it that have most of those affected.
	TotalLines int    `json:"total_lines,omitempty"`
	Where      string `json:"where,omitempty"`
	// Shared is empty if no label sets its lines apart.
	Shared Shared `json:"shared,omitzero"`
	// Window is the one that opened it, or brought it back after it was resolved. Opened is that window's end.
	Window     int64     `json:"window"`
	Opened     time.Time `json:"opened"`
	Updated    time.Time `json:"updated"`
	Ended      time.Time `json:"ended,omitzero"`
	Flapping   bool      `json:"flapping"`
	Flaps      int       `json:"flaps"`
	MergedInto uint64    `json:"merged_into,omitempty"`
	// RetiredLines have left it because they left the inventory.
	RetiredLines int `json:"retired_lines,omitempty"`
	// Reason is that of its strongest line, as it opened or last relapsed, or the one to which its lines have shifted.
	Reason

	Acknowledged *Stamp `json:"acknowledged,omitempty"`
	Notes        []Note `json:"notes,omitempty"`
	// SilencedBy is the id of one of the silences that cover all its affected lines, or 0.
	SilencedBy uint64 `json:"silenced_by,omitempty"`
}

// Shared is a label of the inventory, such as a cable, that an incident's lines have far more often than their neighbours do.
type Shared struct {
	Label string `json:"label"`
	Value string `json:"value"`
	// Lines and Neighbours are the percentages of each that had it, at the incident's height.
	Lines      int `json:"lines_percent"`
	Neighbours int `json:"neighbours_percent"`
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
	// Affected is false once the line has recovered, or is Retired.
	Affected bool `json:"affected"`
	Retired  bool `json:"retired,omitempty"`
	// Place is where it was while the incident held it.
	Place Place `json:"place"`
}

// IncidentPlace is the part of an incident that lies in one region, node or port.
type IncidentPlace struct {
	// Level is wider than was asked for if these lines have no place of that level.
	Level string `json:"level"`
	Place Place  `json:"place"`
	// Lines are affected now, and EverLines have been at some time. The place has TotalLines.
	Lines      int `json:"lines"`
	EverLines  int `json:"ever_lines"`
	TotalLines int `json:"total_lines"`
	// Window is the first in which one of the lines that are affected joined or, if none is, one of the others.
	// Onset is its end. Both are zero if that is no longer known.
	Window int64     `json:"window,omitempty"`
	Onset  time.Time `json:"onset,omitzero"`
}

// IncidentQuery selects incidents. A field that is left out selects all.
type IncidentQuery struct {
	// States may include "live", which stands for open and recovering.
	States                []string
	Kind, Cause, Severity string
	// Search is an id, or part of a title, metric, note or operator's name, or of the name, place, address or labels of a line.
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
		"state": strings.Join(q.States, ","), "kind": q.Kind, "cause": q.Cause, "severity": q.Severity, "search": q.Search, "line": q.Line,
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

// IncidentPlaces yields where an incident's lines are, with the most affected first. by is "region", "node" or
// "port". If it is empty, an incident that is wider than a node is given by node, and any other by port.
func (c *Client) IncidentPlaces(ctx context.Context, id uint64, by string) iter.Seq2[IncidentPlace, error] {
	query := url.Values{}
	if by != "" {
		query.Set("by", by)
	}
	return list[IncidentPlace](ctx, c, incidentPath(id, "/places"), query)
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
// stands, until the incident escalates or pages again. docs/reference/incidents.md lists when it does.
func (c *Client) Acknowledge(ctx context.Context, id uint64) (Incident, error) {
	return post[Incident](ctx, c, incidentPath(id, "/acknowledge"), struct{}{})
}
