package reports

import (
	"net/http"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A report names its committee's revision, and is held under the epoch of its window. If the committee's lines have
// been edited in between, the report counts as missing for the lines that it lacks, and stands for the others.
// So no edit depends on how soon or how late collectors hear of it.

// Lister returns the epoch that knows a collector's list at a revision, for a window of the active one, and its committee there. That is
// a later epoch for a collector that has heard of a change before it reported: its assignment no longer has the window's own list.
// For one that was cut off it can be an earlier epoch, since a committee forgets its old lists. If none knows the list, it returns the active one.
func Lister(head *state.Head, active *state.ActiveEpoch, collector uint32, reported Key) (_ *state.ActiveEpoch, committee int, known bool) {
	return findLister(head, active, collector, reported, func() bool { return true })
}

// findLister is Lister, but passes over an epoch that it would have to unfold and may not.
func findLister(head *state.Head, active *state.ActiveEpoch, collector uint32, reported Key, mayUnfold func() bool) (_ *state.ActiveEpoch, committee int, known bool) {
	knows := func(e *state.ActiveEpoch) (committee int, known bool) {
		if committee, _, known = e.Seat(collector); known {
			_, known = e.EditsSince(committee, reported.Epoch)
		}
		return committee, known
	}
	if committee, known = knows(active); known {
		return active, committee, true
	}
	if _, _, seated := active.Seat(collector); seated && reported.Window <= head.Decided() { // Before that, it can still fetch its list and report again.
		// It may have been warming up on the lines of a move. While it can fetch the window's own list, it must report on that.
		served := active.Move() == head.Current.Move() && active.Revision(committee) == head.Current.Revision(committee)
		for _, number := range head.MayList(reported.Epoch) {
			outdated := served && head.MoveFrom(number) != active.Move()
			if outdated || head.WouldUnfold(number) && !mayUnfold() {
				continue
			}
			if then := head.EarlierFrom(number); then != nil {
				if theirs, known := knows(then); known {
					return then, theirs, true
				}
			}
		}
	}
	for later := range head.Epochs {
		if later.Number > active.Number && (later.Move() == active.Move() || later.Number <= head.Current.Number) {
			if theirs, known := knows(later); known {
				return later, theirs, true
			}
		}
	}
	return active, committee, false
}

// asListed returns a window's lines under the ids that they have on a report's list. A line that is retired
// and put back gets another id, but a collector that missed both edits has tested it all along.
func (s *Store) asListed(lines, listed []uint32) ([]uint32, error) {
	if s.Names == nil || len(lines) == 0 || len(listed) == 0 || &lines[0] == &listed[0] {
		return lines, nil
	}
	lacking, spare := lineset.Without(lines, listed), lineset.Without(listed, lines)
	if len(lacking) == 0 || len(spare) == 0 {
		return lines, nil
	}
	names, err := s.Names(slices.Concat(spare, lacking))
	if err != nil {
		return nil, err
	}
	ids, renamed := make(map[string]uint32, len(spare)), slices.Clone(lines)
	for i, line := range spare {
		ids[names[i]] = line
	}
	for i, line := range lacking {
		if id, found := ids[names[len(spare)+i]]; found {
			position, _ := slices.BinarySearch(lines, line)
			renamed[position] = id
		}
	}
	return renamed, nil
}

// checkRevision refuses a report whose positions this replica cannot interpret, or not yet.
func (s *Store) checkRevision(head *state.Head, active *state.ActiveEpoch, collector uint32, committee int, reported Key) *wire.Refusal {
	paced := false
	_, _, known := findLister(head, active, collector, reported, func() bool {
		paced = paced || !s.mayUnfold(head, collector, reported.Window)
		return !paced
	})
	if paced {
		return noRoom(reported.Window)
	}
	if committee >= 0 && known {
		return nil
	}
	switch own := active.Revision(committee); {
	case reported.Epoch > max(active.Number, head.Current.Number, head.Floor): // This replica may be behind, unless a restore has undone that epoch.
		return wire.Refuse(reported.Window, http.StatusTooEarly, "window %d is in epoch %d, not %d", reported.Window, own, reported.Epoch)
	case reported.Epoch == own:
		return wire.Refuse(reported.Window, http.StatusUnprocessableEntity, "this collector has no lines in epoch %d", own)
	}
	return Outdated(reported, active.Revision(committee))
}

// Outdated refuses a report that should have named another revision.
func Outdated(reported Key, revision uint64) *wire.Refusal {
	return wire.Refuse(reported.Window, http.StatusUnprocessableEntity, "window %d is in epoch %d, not %d: fetch the assignment", reported.Window, revision, reported.Epoch)
}

// held returns a window's reports, or nil. An edit that was slow to commit can change the epoch of a
// window that has been reported on already. Those reports are then carried over. It needs s.mu.
func (s *Store) held(key Key, active *state.ActiveEpoch) *window {
	if s.windows[key] != nil || !active.IsEdit() {
		return s.windows[key]
	}
	for former, old := range s.windows {
		if former.Window != key.Window || former.Epoch > key.Epoch || old.activeEpoch.Move() != active.Move() {
			continue
		}
		w := *old
		w.activeEpoch, w.slots = active, make([]slot, len(old.slots))
		for c, reports := range old.slots {
			w.slots[c] = reports.relisted(old.activeEpoch.Committees[c].Lines, active.Committees[c].Lines)
		}
		s.drop(former)
		s.keep(key, &w)
		break
	}
	return s.windows[key]
}

func (s slot) relisted(from, to []uint32) slot {
	findings := s.findings
	s.findings = nil
	for _, f := range findings {
		if f != nil {
			f, _ = f.Relisted(from, to) // A malformed copy becomes empty, which is malformed too.
		}
		s.findings = append(s.findings, f)
	}
	return s
}
