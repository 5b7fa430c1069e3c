package state

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/raftlog"
)

func readSet(r raftlog.Reader, key []byte) (lineset.Set, error) {
	data, err := r.Get(key)
	if err != nil || len(data) == 0 {
		return nil, err
	}
	return decodeSet(data)
}

func decodeSet(data []byte) (lineset.Set, error) {
	if len(data) == 0 || data[0] != valueVersion {
		return nil, errIncidentFormat
	}
	lines, _, err := lineset.DecodeSet(data[1:], math.MaxInt32)
	return lines, err
}

// readLines returns an incident's row of tableMembers or tableEver.
func readLines(r raftlog.Reader, t table, id incident.ID) (lineset.Set, error) {
	return readSet(r, t.key(uint64(id)))
}

// readCohorts sorts some lines of an incident by their latest onsets, or by their earliest. The cohorts come oldest first.
// Lines whose onset was not kept get the given one.
func readCohorts(r raftlog.Reader, id incident.ID, lines lineset.Set, latest bool, otherwise int64) (cohorts []incident.Cohort, err error) {
	if len(lines) == 0 {
		return nil, nil
	}
	missing := lines.Len()
	wanted, take := shrinking(lines)
	err = tableOnsets.scan(r, uint64(id), uint64(id)+1, latest, func(onset uint64, row []byte) (bool, error) {
		joined, err := decodeSet(row)
		if joined = joined.In(wanted); len(joined) > 0 {
			take(joined)
			cohorts, missing = append(cohorts, incident.Cohort{Onset: int64(onset), Lines: joined}), missing-joined.Len()
		}
		return missing > 0, err
	})
	if rest := lines.In(wanted); len(rest) > 0 {
		if at := slices.IndexFunc(cohorts, func(c incident.Cohort) bool { return c.Onset == otherwise }); at >= 0 {
			cohorts[at].Lines = cohorts[at].Lines.Union(rest)
		} else {
			cohorts = append(cohorts, incident.Cohort{Onset: otherwise, Lines: rest})
		}
	}
	slices.SortFunc(cohorts, func(a, b incident.Cohort) int { return cmp.Compare(a.Onset, b.Onset) })
	return cohorts, err
}

// shrinking gives a set's lines, less those that have been taken. A bitmap is as large as the inventory even for one line,
// and a new leader may read tens of thousands of incidents.
func shrinking(lines lineset.Set) (left lineset.Mask, take func(lineset.Set)) {
	if len(lines) > 64 {
		bitmap := lines.Bitmap()
		return bitmap.Word, bitmap.Exclude
	}
	return func(at int) uint64 { return lines.Word(at) }, func(taken lineset.Set) { lines = lines.Without(taken) }
}

// readSaved returns an incident with its lines. Those that joined up to 0.4.0 have no onset, and get its own.
func readSaved(r raftlog.Reader, i *incident.Incident) (saved incident.Saved, err error) {
	members, membersErr := readLines(r, tableMembers, i.ID)
	ever, everErr := readLines(r, tableEver, i.ID)
	cohorts, err := readCohorts(r, i.ID, members, true, i.Window)
	return incident.Saved{Incident: *i, Members: cohorts, Ever: ever}, errors.Join(membersErr, everErr, err)
}

// IncidentLines returns the lines that an incident affects now, and all that it ever has.
func (s *Store) IncidentLines(id incident.ID) (now, ever lineset.Set, err error) {
	err = s.read(func(r raftlog.Reader) (err error) {
		if now, err = readLines(r, tableMembers, id); err == nil {
			ever, err = readLines(r, tableEver, id)
		}
		return err
	})
	return now, ever, err
}

// IncidentPlaces counts an incident's lines by the places of one level, as they were while it held them.
// An onset that is no longer known is 0.
func (s *Store) IncidentPlaces(i *incident.Incident, level incident.Level) ([]incident.Row, error) {
	return view(s, func(r raftlog.Reader) ([]incident.Row, error) {
		saved, err := readSaved(r, i)
		where, whereErr := s.atlas(r).whereabouts(i, saved.Ever)
		earlier, unknown := incident.Distinct(where.Inventory, saved.Ever).Without(incident.LinesOf(saved.Members)), i.Window
		if i.Scattered && i.Severity == incident.Warning {
			unknown = 0
		}
		cohorts, earlierErr := readCohorts(r, i.ID, earlier, false, unknown)
		return incident.Breakdown(where, level, saved.Members, cohorts), errors.Join(err, whereErr, earlierErr)
	})
}
