package notify

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

// A ledger is a leader's copy of the outbox, and of the incidents that are recent or have notices.
// Only what has changed is read again: in a storm, reading them all takes seconds.
type ledger struct {
	*Notifier
	outbox    state.Outbox
	standings []*standing // by id, and nil until they have been read
	mark      state.IncidentMark
}

// read brings it up to date, and returns the standings by id.
func (l *ledger) read() (standings []*standing, err error) {
	now, head := l.Now(), l.Store.Head()
	held := l.Holds.During(func() { err = l.catchUp() })
	if err != nil {
		l.standings = nil
		return nil, err
	}
	l.standings = slices.DeleteFunc(l.standings, func(s *standing) bool {
		return !s.State.Live() && now.Sub(s.closedAt) > lifetime && len(l.outbox.Notices[s.ID]) == 0
	})
	standings = slices.Clone(l.standings)
	for n, s := range standings {
		s.doubt, s.held = doubtOf(s, head), held[s.ID]
		if standings[n], err = l.muteFormer(s, l.outbox); err != nil {
			return nil, err
		}
	}
	return standings, nil
}

func (l *ledger) catchUp() error {
	revision, err := l.Store.OutboxRevision()
	if err != nil {
		return err
	}
	ids, mark, known := l.Store.IncidentsSavedAfter(l.mark)
	if !known || l.standings == nil || revision != l.outbox.Revision {
		if ids, err = l.startAfresh(); err != nil {
			return err
		}
	}
	l.mark = mark
	for some := range slices.Chunk(ids, state.ScanRows) {
		found, err := l.Store.IncidentsByID(some)
		if err != nil {
			return err
		}
		for _, i := range found {
			taken, err := l.taken(i)
			if err != nil {
				return err
			}
			l.put(standingOf(i, taken))
		}
	}
	return nil
}

// startAfresh reads the outbox, and returns the incidents to read.
func (l *ledger) startAfresh() (ids []incident.ID, err error) {
	l.standings = []*standing{}
	if l.outbox, err = l.Store.Outbox(); err != nil {
		return nil, err
	}
	ids, err = l.Store.CurrentIDs(l.Now().Add(-lifetime))
	ids = slices.AppendSeq(ids, maps.Keys(l.outbox.Notices))
	slices.Sort(ids)
	ids = slices.Compact(ids)
	expired := standingOf(&incident.Incident{State: incident.Resolved}, false) // Each is taken for that until it has been read.
	for _, id := range ids {
		s := *expired
		s.ID = id
		l.standings = append(l.standings, &s)
	}
	return ids, err
}

func (l *ledger) put(s *standing) {
	at, found := slices.BinarySearchFunc(l.standings, s.ID, func(s *standing, id incident.ID) int { return cmp.Compare(s.ID, id) })
	if found {
		l.standings[at] = s
	} else {
		l.standings = slices.Insert(l.standings, at, s)
	}
}

// note takes in a command that has been committed.
func (l *ledger) note(changes *state.SetNotices) {
	l.outbox.Revision++
	for id, notices := range changes.Notices {
		if len(notices) == 0 {
			delete(l.outbox.Notices, id)
		} else {
			l.outbox.Notices[id] = notices
		}
	}
}
