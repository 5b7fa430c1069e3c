package state

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// An incidentJournal lists the incidents that were saved of late, so that who follows them all need read only those.
// It is of this process alone. Readers share its ids, so it only appends to them.
type incidentJournal struct {
	IncidentMark
	ids []incident.ID // the last of those that Saves counts
}

// IncidentMark is a point in the changes to incidents, as one Store has seen them.
type IncidentMark struct {
	Saves uint64
	// News counts those that came with an event or a mute.
	News uint64
}

// journalLength is how many ids are kept, at the least.
const journalLength = 1 << 17

func (j *incidentJournal) add(id incident.ID) {
	if len(j.ids) == 2*journalLength {
		j.ids = slices.Clone(j.ids[journalLength:])
	}
	j.ids = append(j.ids, id)
	j.Saves++
}

// forget says that any incident may have changed.
func (j *incidentJournal) forget() {
	*j = incidentJournal{IncidentMark: IncidentMark{j.Saves + 1, j.News + 1}}
}

func (c *change) saveIncident(i *incident.Incident) error {
	c.journal.add(i.ID)
	return c.save(tableIncidents.key(uint64(i.ID)), i)
}

// IncidentMark returns the present one.
func (s *Store) IncidentMark() IncidentMark { return s.published.Load().journal.IncidentMark }

// IncidentsSavedAfter returns, in order, the ids of those that have changed since a mark, and the mark to give next. It reports false if it no longer knows.
func (s *Store) IncidentsSavedAfter(mark IncidentMark) (ids []incident.ID, next IncidentMark, known bool) {
	j := &s.published.Load().journal
	saves := j.Saves - mark.Saves
	if saves > uint64(len(j.ids)) {
		return nil, j.IncidentMark, false
	}
	return slices.Compact(slices.Sorted(slices.Values(j.ids[uint64(len(j.ids))-saves:]))), j.IncidentMark, true
}

// CurrentIDs returns the ids of what Current would.
func (s *Store) CurrentIDs(since time.Time) ([]incident.ID, error) {
	return view(s, func(r raftlog.Reader) ([]incident.ID, error) { return currentIDs(r, since) })
}

func currentIDs(r raftlog.Reader, since time.Time) (ids []incident.ID, _ error) {
	add := func(id uint64, _ []byte) (bool, error) {
		ids = append(ids, incident.ID(id))
		return true, nil
	}
	err := errors.Join(tableLive.scan(r, 0, math.MaxUint64, false, add), tableEnded.scan(r, milliseconds(since), math.MaxUint64, false, add))
	slices.Sort(ids)
	return ids, err
}

// IncidentsByID returns those of some incidents that exist, in one read. It leaves out their SilencedBy.
func (s *Store) IncidentsByID(ids []incident.ID) ([]*incident.Incident, error) {
	return view(s, func(r raftlog.Reader) (found []*incident.Incident, _ error) {
		for _, id := range ids {
			switch i, err := readIncident(r, id); {
			case err == nil:
				found = append(found, i)
			case !errors.Is(err, ErrNoIncident):
				return nil, err
			}
		}
		return found, nil
	})
}
