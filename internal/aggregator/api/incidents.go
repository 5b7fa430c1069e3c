package api

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// liveStates is the value of ?state= that stands for open and recovering.
const liveStates incident.State = "live"

func (s *server) incidents(c *call) (any, error) {
	limit := c.limit()
	q := state.IncidentQuery{
		States:   c.states(),
		Kind:     choice(c, "kind", c.query.Get("kind"), incident.Fault, incident.Blind, incident.Power, incident.Degraded, incident.Outage),
		Cause:    choice(c, "cause", c.query.Get("cause"), wire.PowerLost, wire.SignalLost, wire.HungUp),
		Severity: choice(c, "severity", c.query.Get("severity"), incident.Warning, incident.Critical),
		Touches:  incident.Place{Region: c.query.Get("region"), Node: c.query.Get("node"), Port: c.query.Get("port")},
		Search:   strings.TrimSpace(c.query.Get("search")),
		Now:      s.Cluster.Now(),
	}
	worstFirst := choice(c, "order", c.query.Get("order"), "newest", "worst") == "worst"
	if !worstFirst {
		q.Before, q.Limit = incident.ID(c.number("cursor", 0)), limit+1
	}
	q.From, q.To = c.period()
	if c.invalid != nil {
		return nil, c.invalid
	}
	if c.query.Get("line") != "" {
		line, err := s.line(c)
		if err != nil {
			return nil, err
		}
		q.Line = &line
	}
	if lines := s.Store.Head().Current.Inventory; q.Search != "" {
		if line, ok := findLine(lines, q.Search); ok {
			q.Search = lines.Name(line)
		}
	}
	tracked, err := s.Store.Tracked()
	if err != nil {
		return nil, err
	}
	var done func()
	q.Pause, done = s.longScan(c)
	defer done()
	var answer any
	if worstFirst {
		answer, err = s.pageWorstFirst(c, q, tracked)
	} else {
		var found []incident.Incident
		found, _, err = s.Store.Incidents(q)
		answer = page(convert(found, publicIncident), limit, func(last client.Incident) int64 { return int64(last.ID) })
	}
	if err != nil {
		return nil, err
	}
	return encodeAnswer(answer), nil // It is encoded within any turn, since that takes memory before it can ask for room.
}

// longScan returns the Pause of a query for incidents. One that reads many takes its turn and gives way to sets,
// so that readers can take neither the cores nor the memory in a storm. Any ends with its caller. done must follow.
func (s *server) longScan(c *call) (pause func() error, done func()) {
	const freeRows = 512
	free, hasTurn := freeRows/state.ScanRows-1, false
	pause = func() error {
		free--
		if free >= 0 {
			return c.Context().Err()
		}
		if !hasTurn {
			select {
			case s.scanning <- struct{}{}:
				hasTurn = true
			case <-c.Context().Done():
				return unavailable("this aggregator is busy searching incidents")
			}
		}
		return s.Yield(c.Context())
	}
	return pause, func() {
		if hasTurn {
			<-s.scanning
		}
	}
}

func (c *call) states() (states []incident.State) {
	for name := range strings.SplitSeq(c.query.Get("state"), ",") {
		switch chosen := choice(c, "state", name, liveStates, incident.Open, incident.Recovering, incident.Resolved, incident.Merged); chosen {
		case "":
		case liveStates:
			states = append(states, incident.Open, incident.Recovering)
		default:
			states = append(states, chosen)
		}
	}
	return states
}

func publicIncident(i incident.Incident) client.Incident {
	return client.Incident{
		ID: uint64(i.ID), Title: i.Headline(), Kind: string(i.Kind), State: string(i.State), Severity: string(i.Severity),
		Cause: string(i.Cause), PagedFor: i.PagedFor, Labels: i.Labels, Level: string(i.Scope.Level), Place: client.Place(i.Scope.Place),
		Lines: i.Lines, BlindLines: i.Blind, PeakLines: i.Peak, TotalLines: i.Size, Where: i.Where(), Shared: client.Shared(i.Shared),
		Window: i.Window, Opened: i.Opened, Updated: i.Updated, Ended: i.Ended,
		RetiredLines: i.Retired, Flapping: i.Flapping, Flaps: i.Flaps, MergedInto: uint64(i.MergedInto), Reason: publicReason(i.Reason),
		Acknowledged: (*client.Stamp)(i.Acknowledged), SilencedBy: i.SilencedBy,
		Notes: convert(i.Notes, func(n incident.Note) client.Note { return client.Note{Stamp: client.Stamp(n.Stamp), Text: n.Text} }),
	}
}

// onIncident gives a handler the incident that the path names.
func (s *server) onIncident(handle func(*call, *incident.Incident) (any, error)) func(*call) (any, error) {
	return func(c *call) (any, error) {
		id := incident.ID(c.pathNumber("id"))
		if c.invalid != nil {
			return nil, c.invalid
		}
		i, err := s.Store.Incident(id, s.Cluster.Now())
		if errors.Is(err, state.ErrNoIncident) {
			return nil, refuse(http.StatusNotFound, "there is no incident %d", id)
		}
		if err != nil {
			return nil, err
		}
		return handle(c, i)
	}
}

func showIncident(_ *call, i *incident.Incident) (any, error) { return publicIncident(*i), nil }

// incidentLines has a line's id as its cursor, which holds while the incident grows.
func (s *server) incidentLines(c *call, i *incident.Incident) (any, error) {
	after, limit := c.number("cursor", -1), c.limit()
	now, ever, err := s.Store.IncidentLines(i.ID)
	if err != nil {
		return nil, err
	}
	lines := s.Store.Head().Current.Inventory
	if c.flag("affected") {
		ever = now
	} else {
		ever = incident.Distinct(lines, ever)
	}
	var next []uint32
	for line := range ever.All() {
		if int64(line) > after {
			if next = append(next, line); len(next) > limit {
				break
			}
		}
	}
	ids := page(next, limit, func(last uint32) int64 { return int64(last) })
	where, err := s.Store.IncidentWhereabouts(i, lineset.SetOf(ids.Items...))
	if err != nil {
		return nil, err
	}
	return client.Page[client.IncidentLine]{Next: ids.Next, Items: convert(ids.Items, func(id uint32) client.IncidentLine {
		newest, _ := lines.Lookup(lines.Name(id))
		return client.IncidentLine{Line: lines.Name(id), Affected: now.Has(id), Retired: !lines.Active(newest), Place: publicPlace(where.Place(id), lines.Name(id))}
	})}, c.invalid
}

func (s *server) incidentPlaces(c *call, i *incident.Incident) (any, error) {
	level := choice(c, "by", c.query.Get("by"), incident.LevelRegion, incident.LevelNode, incident.LevelPort)
	if level == "" {
		if level = incident.LevelPort; i.Scope.Level == incident.LevelRegion || i.Scope.Level == incident.LevelNetwork {
			level = incident.LevelNode
		}
	}
	if c.invalid != nil {
		return nil, c.invalid
	}
	return readingHistory(c.Context(), s, func() (any, error) {
		rows, err := s.Store.IncidentPlaces(i, level)
		if err != nil {
			return nil, err
		}
		return pageAt(c, rows, func(r incident.Row) client.IncidentPlace {
			place := client.IncidentPlace{Level: string(r.Level), Place: client.Place(r.Place), Lines: r.Now, EverLines: r.Ever, TotalLines: r.Size}
			if r.Onset != 0 {
				place.Window, place.Onset = r.Onset, s.Store.Head().Schedule.End(r.Onset).UTC()
			}
			return place
		})
	})
}

func (s *server) incidentEvents(c *call, i *incident.Incident) (any, error) {
	events, err := s.Store.IncidentEvents(i.ID)
	if err != nil {
		return nil, err
	}
	return pageDown(c, events, func(e incident.Event) int64 { return int64(e.Seq) }, publicEvent)
}

func (s *server) incidentEvidence(c *call, i *incident.Incident) (any, error) {
	kept, err := s.Store.OpeningEvidence(i.ID)
	if err != nil {
		return nil, err
	}
	named := s.maySeeSeats(c)
	return pageAt(c, kept, func(e state.LineEvidence) client.Evidence { return s.publicEvidence(i.Sampled(), e, named) })
}

func (s *server) acknowledge(c *call, i *incident.Incident) (any, error) {
	if c.decodeNothing(); c.invalid != nil {
		return nil, c.invalid
	}
	if i.MergedInto != 0 { // The survivor goes on paging, and is wider than what the caller saw.
		return nil, refuse(http.StatusConflict, "incident %d is now part of incident %d: acknowledge that one", i.ID, i.MergedInto)
	}
	return s.annotate(c, &state.Acknowledge{Incident: i.ID, Stamp: c.stamp()})
}

func (s *server) addNote(c *call, i *incident.Incident) (any, error) {
	var note struct {
		Text string `json:"text"`
	}
	if c.decode(&note, "text"); c.invalid != nil {
		return nil, c.invalid
	}
	return s.annotate(c, &state.AddNote{Incident: i.ID, Note: incident.Note{Stamp: c.stamp(), Text: note.Text}, Key: c.key()})
}

// annotate commits a command, and answers with the incident as it then stands.
func (s *server) annotate(c *call, command state.Command) (any, error) {
	if _, err := s.submit(c, command); err != nil {
		return nil, err
	}
	return s.onIncident(showIncident)(c)
}

func (c *call) stamp() incident.Stamp {
	return incident.Stamp{By: c.who.Name, At: c.received.UTC().Truncate(time.Millisecond)}
}
