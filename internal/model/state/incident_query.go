package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// IncidentQuery selects incidents. A field that is left out selects all.
type IncidentQuery struct {
	States   []incident.State
	Kind     incident.Kind
	Cause    wire.Cause
	Severity incident.Severity
	Place    incident.Place // those wholly within it
	// Touches selects those that have ever affected a line of a place, which is given as for a silence.
	Touches incident.Place
	// Search is the text of an [incident.Search].
	Search string
	// Line selects those that have ever affected a line.
	Line *uint32
	// From and To select those that were live at some time in [From, To).
	From, To time.Time
	// Before is the last id of the page before.
	Before incident.ID
	Limit  int
	// Now is the time at which silences are judged.
	Now time.Time
	// Pause, if set, is called after each ScanRows incidents that have been read. Its error ends the query.
	Pause func() error
}

// ScanRows take a few milliseconds to read.
const ScanRows = 256

// Incidents returns a page of incidents, newest first, and whether more follow.
func (s *Store) Incidents(q IncidentQuery) (page []incident.Incident, more bool, err error) {
	err = s.EachIncident(q, func(i *incident.Incident) bool {
		if more = q.Limit > 0 && len(page) == q.Limit; !more {
			page = append(page, *i)
		}
		return !more
	})
	return page, more, cmp.Or(err, s.MarkSilenced(page, q.Now))
}

// EachIncident visits those that a query selects, newest first, until visit returns false. It heeds neither Limit nor Now.
func (s *Store) EachIncident(q IncidentQuery, visit func(*incident.Incident) bool) (err error) {
	var chosen []uint32
	var search *incident.Search
	if active := s.Head().Current; active != nil {
		if q.Line != nil {
			chosen = active.Inventory.Namesakes(*q.Line)
		}
		if q.Search != "" {
			search = incident.NewSearch(active.Inventory, s.Head().Facts, q.Search)
		}
	}
	index, before := tableIncidents, uint64(math.MaxUint64)
	if len(q.States) > 0 && !slices.ContainsFunc(q.States, func(s incident.State) bool { return !s.Live() }) {
		index = tableLive
	}
	if q.Before > 0 {
		before = uint64(q.Before)
	}
	for rows := ScanRows; rows == ScanRows && err == nil; {
		rows = 0
		err = s.read(func(r raftlog.Reader) error {
			places := s.atlas(r)
			return index.scan(r, 0, before, true, func(id uint64, _ []byte) (more bool, err error) {
				i, err := q.read(places, incident.ID(id), chosen, search)
				if err != nil || i != nil && !visit(i) {
					return false, err
				}
				before, rows = id, rows+1
				return rows < ScanRows, nil
			})
		})
		if rows == ScanRows && err == nil && q.Pause != nil {
			err = q.Pause()
		}
	}
	return err
}

// read returns an incident if the query selects it, or else nil. chosen has the ids of the line that Line names.
func (q *IncidentQuery) read(a *atlas, id incident.ID, chosen []uint32, search *incident.Search) (*incident.Incident, error) {
	if q.Line != nil { // Its lines are far quicker to read than the incident.
		if ever, err := readLines(a, tableEver, id); err != nil || !slices.ContainsFunc(chosen, ever.Has) {
			return nil, err
		}
	}
	i, err := readIncident(a, id)
	if err != nil {
		return nil, err
	}
	if selected, err := q.selects(a, i, search); !selected {
		return nil, err
	}
	return i, nil
}

// selects applies all of the query but its Line.
func (q *IncidentQuery) selects(a *atlas, i *incident.Incident, search *incident.Search) (bool, error) {
	switch {
	case len(q.States) > 0 && !slices.Contains(q.States, i.State),
		q.Kind != "" && q.Kind != i.Kind,
		q.Cause != "" && q.Cause != i.Cause,
		q.Severity != "" && q.Severity != i.Severity,
		!q.Place.Covers(i.Scope.Place),
		!q.To.IsZero() && !cmp.Or(i.First, i.Opened).Before(q.To),
		!i.State.Live() && i.Ended.Before(q.From):
		return false, nil
	}
	mentioned := search == nil || search.Mentions(i)
	within := q.Touches.Covers(i.Scope.Place)
	if mentioned && within {
		return true, nil
	}
	ever, err := readLines(a, tableEver, i.ID)
	if err != nil {
		return false, err
	}
	where, err := a.whereabouts(i, ever)
	return err == nil && (mentioned || search.Finds(ever, where)) && (within || q.touched(where, ever)), err
}

func (q *IncidentQuery) touched(where incident.Whereabouts, affected lineset.Set) bool {
	for line := range affected.All() {
		if p := where.Place(line); q.Touches.Holds(incident.Place{Region: p.Region, Node: p.Node, Port: p.Port}) {
			return true
		}
	}
	return false
}
