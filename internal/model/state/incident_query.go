package state

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// IncidentQuery selects incidents. A field that is left out selects all.
type IncidentQuery struct {
	States   []incident.State
	Kind     incident.Kind
	Severity incident.Severity
	Place    incident.Place // those wholly within it
	// Search is an id, the name of any line that an incident has affected, or
	// part of its title, place, sample or notes, in any case.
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
	var chosen, named []uint32
	if active := s.Head().Current; active != nil {
		if q.Line != nil {
			chosen = active.Inventory.Namesakes(*q.Line)
		}
		if q.Search != "" {
			if line, ok := active.Inventory.Lookup(q.Search); ok {
				named = active.Inventory.Namesakes(line)
			}
		}
	}
	index, before := tableIncidents, uint64(math.MaxUint64)
	if len(q.States) > 0 && !slices.ContainsFunc(q.States, func(s incident.State) bool { return !s.Live() }) {
		index = tableLive
	}
	if q.Before > 0 {
		before = uint64(q.Before)
	}
	err = s.read(func(r raftlog.Reader) error {
		silences, err := readSilences(r)
		if err != nil {
			return err
		}
		return index.scan(r, 0, before, true, func(id uint64, _ []byte) (bool, error) {
			i, err := readIncident(r, incident.ID(id))
			if err != nil {
				return false, err
			}
			if ok, err := q.selects(r, i, chosen, named); !ok {
				return true, err
			}
			if more = q.Limit > 0 && len(page) == q.Limit; !more {
				err = s.markSilenced(r, i, silences, q.Now)
				page = append(page, *i)
			}
			return !more, err
		})
	})
	return page, more, err
}

// selects applies the query. chosen and named are the ids of the lines that Line and Search name.
func (q *IncidentQuery) selects(r raftlog.Reader, i *incident.Incident, chosen, named []uint32) (bool, error) {
	switch {
	case len(q.States) > 0 && !slices.Contains(q.States, i.State),
		q.Kind != "" && q.Kind != i.Kind,
		q.Severity != "" && q.Severity != i.Severity,
		!q.Place.Covers(i.Scope.Place),
		!q.To.IsZero() && !cmp.Or(i.First, i.Opened).Before(q.To),
		!i.State.Live() && i.Ended.Before(q.From):
		return false, nil
	}
	if q.Line != nil {
		if ok, err := affected(r, i, chosen); !ok {
			return false, err
		}
	}
	if mentioned := mentions(i, q.Search); mentioned || named == nil {
		return mentioned, nil
	}
	return affected(r, i, named)
}

func affected(r raftlog.Reader, i *incident.Incident, ids []uint32) (bool, error) {
	if i.Scope.Level == incident.LevelLine {
		return slices.Contains(ids, i.Scope.ID), nil
	}
	ever, err := readLines(r, tableEver, i.ID)
	return slices.ContainsFunc(ids, func(id uint32) bool {
		_, found := slices.BinarySearch(ever, id)
		return found
	}), err
}

func mentions(i *incident.Incident, search string) bool {
	if search == "" || strings.TrimPrefix(search, "#") == strconv.FormatUint(uint64(i.ID), 10) {
		return true
	}
	texts := []string{i.Headline(), i.Scope.Place.String()}
	for _, line := range i.Sample {
		texts = append(texts, line.Name)
	}
	for _, note := range i.Notes {
		texts = append(texts, note.Text)
	}
	return strings.Contains(strings.ToLower(strings.Join(texts, "\n")), strings.ToLower(search))
}
