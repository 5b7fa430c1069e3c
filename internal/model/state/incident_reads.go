package state

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// ErrNoIncident says that no incident has an id, or that it has expired.
var ErrNoIncident = errors.New("there is no such incident")

// view runs one consistent read.
func view[T any](s *Store, read func(raftlog.Reader) (T, error)) (value T, err error) {
	err = s.read(func(r raftlog.Reader) (err error) {
		value, err = read(r)
		return err
	})
	return value, err
}

// Incident returns one incident, and says whether it is silenced at now.
func (s *Store) Incident(id incident.ID, now time.Time) (*incident.Incident, error) {
	inForce, err := s.SilencesInForce(now)
	if err != nil {
		return nil, err
	}
	return view(s, func(r raftlog.Reader) (*incident.Incident, error) {
		i, err := readIncident(r, id)
		if err != nil {
			return nil, err
		}
		return i, s.markSilenced(r, i, inForce)
	})
}

// IncidentEvents returns an incident's history, oldest first.
func (s *Store) IncidentEvents(id incident.ID) ([]incident.Event, error) {
	return view(s, func(r raftlog.Reader) ([]incident.Event, error) {
		return rows[incident.Event](r, tableHistory, uint64(id), uint64(id)+1)
	})
}

// OpeningEvidence returns the evidence for an incident's Sample, or nil if none is kept.
func (s *Store) OpeningEvidence(id incident.ID) ([]LineEvidence, error) {
	return view(s, func(r raftlog.Reader) (lines []LineEvidence, err error) {
		err = load(r, tableEvidence.key(uint64(id)), &lines)
		return lines, err
	})
}

// eventPageBytes ends a page of events early, since each may have a note or a list of names of 4 kB.
const eventPageBytes = 1 << 20

// Events returns up to limit events that follow a sequence number, in order. It returns fewer if they are long.
// Numbers may be missing before the oldest that is kept, and where a restore skipped them.
func (s *Store) Events(after uint64, limit int) ([]incident.Event, error) {
	if after >= math.MaxUint64-1 || limit <= 0 {
		return nil, nil
	}
	return view(s, func(r raftlog.Reader) (events []incident.Event, err error) {
		size := 0
		scanErr := r.Items(streamEvents, after+1, math.MaxUint64, false, func(_ uint64, value []byte) bool {
			var event incident.Event
			err = decodeRow(value, &event)
			events, size = append(events, event), size+len(value)
			return err == nil && len(events) < limit && size < eventPageBytes
		})
		return events, errors.Join(scanErr, err)
	})
}

// ExpiredEvent returns the sequence number of the newest event that has expired, or 0.
func (s *Store) ExpiredEvent() (uint64, error) {
	return view(s, func(r raftlog.Reader) (uint64, error) {
		trimmed, err := r.Trimmed(streamEvents)
		return max(trimmed, 1) - 1, err
	})
}

// LastEvent returns the newest event's sequence number, or 0.
func (s *Store) LastEvent() (uint64, error) {
	return view(s, func(r raftlog.Reader) (uint64, error) { return s.Head().issued(r, keyEventCount) })
}

// Current returns the live incidents and those that ended at or after since, by id.
func (s *Store) Current(since time.Time) ([]incident.Incident, error) {
	return view(s, func(r raftlog.Reader) ([]incident.Incident, error) { return readCurrent(r, since) })
}

// Tracking is where a new leader takes up the incidents.
type Tracking struct {
	Progress
	Next      incident.ID
	Usual     *incident.Usual  // nil if no leader of this release has tracked
	Saved     []incident.Saved // those that are live or can reopen
	Measured  lineset.Set      // the lines that have ever had a verdict
	Sightings []incident.Sighting
}

// Tracking returns the committed state of an incident.Tracker.
func (s *Store) Tracking() (Tracking, error) {
	schedule := s.Head().Schedule
	return view(s, func(r raftlog.Reader) (t Tracking, err error) {
		last, err := s.Head().issued(r, keyIncidentCount)
		if err := errors.Join(err, load(r, keyUsual, &t.Usual)); err != nil {
			return t, err
		}
		if t.Progress, err = readProgress(r); err != nil {
			return t, err
		}
		if t.Measured, err = readMeasured(r); err != nil {
			return t, err
		}
		if t.Sightings, err = readSightings(r); err != nil {
			return t, err
		}
		t.Next = incident.ID(last + 1)
		ids, err := currentIDs(r, schedule.End(t.Through-incident.Reopen))
		t.Saved = slices.Grow(t.Saved, len(ids)) // A storm's are tens of megabytes, which must not be copied.
		for _, id := range ids {
			i, failed := readIncident(r, id)
			if failed != nil {
				return t, errors.Join(err, failed)
			}
			saved, failed := readSaved(r, i)
			t.Saved, err = append(t.Saved, saved), errors.Join(err, failed)
		}
		return t, err
	})
}

func readCurrent(r raftlog.Reader, since time.Time) ([]incident.Incident, error) {
	live, liveErr := readIndexed(r, tableLive, 0, math.MaxUint64, math.MaxInt)
	ended, err := readIndexed(r, tableEnded, uint64(max(0, since.UnixMilli())), math.MaxUint64, math.MaxInt)
	all := append(live, ended...)
	slices.SortFunc(all, func(a, b incident.Incident) int { return cmp.Compare(a.ID, b.ID) })
	return all, errors.Join(liveErr, err)
}

// readIndexed returns up to limit incidents from a range of an index.
func readIndexed(r raftlog.Reader, index table, from, to uint64, limit int) (all []incident.Incident, err error) {
	err = index.scan(r, from, to, false, func(id uint64, _ []byte) (bool, error) {
		i, err := readIncident(r, incident.ID(id))
		if err != nil {
			return false, err
		}
		all = append(all, *i)
		return len(all) < limit, nil
	})
	return all, err
}
