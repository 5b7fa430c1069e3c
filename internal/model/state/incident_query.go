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
}

// Incidents returns a page of incidents, newest first, and whether more follow.
func (s *Store) Incidents(q IncidentQuery) (page []incident.Incident, more bool, err error) {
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
	inForce, err := s.SilencesInForce(q.Now)
	if err != nil {
		return nil, false, err
	}
	err = s.read(func(r raftlog.Reader) error {
		places := s.atlas(r)
		return index.scan(r, 0, before, true, func(id uint64, _ []byte) (bool, error) {
			i, err := readIncident(r, incident.ID(id))
			if err != nil {
				return false, err
			}
			if ok, err := q.selects(places, i, chosen, search); !ok {
				return true, err
			}
			if more = q.Limit > 0 && len(page) == q.Limit; !more {
				err = s.markSilenced(r, i, inForce)
				page = append(page, *i)
			}
			return !more, err
		})
	})
	return page, more, err
}

// selects applies the query. chosen has the ids of the line that Line names.
func (q *IncidentQuery) selects(a *atlas, i *incident.Incident, chosen []uint32, search *incident.Search) (bool, error) {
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
	if q.Line == nil && mentioned && within {
		return true, nil
	}
	ever, err := readLines(a, tableEver, i.ID)
	if err != nil || q.Line != nil && !slices.ContainsFunc(chosen, ever.Has) {
		return false, err
	}
	if mentioned && within {
		return true, nil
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
