package state

import (
	"errors"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// LateLink is one window's place in the chain of late lists.
type LateLink struct {
	Window int64
	// Undecided is its undecided lines, as they are stored.
	Undecided []byte
	// List is the final list without its alerts. It is nil if that is not final, was lost in a restore, or is missing.
	List *wire.LateList
	// Broken says that the list does not follow the digest of the one that ended before it, which has not expired.
	Broken bool
}

// LateLinks visits the windows in [from, to) that have undecided lines, in order, until visit returns false.
func (s *Store) LateLinks(from, to int64, visit func(LateLink) bool) error {
	oldest := s.Head().Oldest
	return s.read(func(r raftlog.Reader) (err error) {
		scanErr := r.Items(streamUndecided, uint64(from), uint64(max(from, to)), false, func(seq uint64, undecided []byte) bool {
			found := LateLink{Window: int64(seq), Undecided: undecided}
			var link lateLink
			if link, err = readLateLink(r, found.Window); err == nil && link.Final {
				found.List = &link.LateList
				found.Broken, err = link.broken(r, oldest)
			}
			if errors.Is(err, ErrLost) { // A backup lacked this list, or the one before.
				if err = nil; found.List == nil {
					return true
				}
				found.Broken = false
			}
			return err == nil && visit(found)
		})
		return errors.Join(scanErr, err)
	})
}

func (l *lateLink) broken(r raftlog.Reader, oldest int64) (bool, error) {
	if l.follows == 0 {
		before, err := lastLateLink(r, l.Window-1)
		return before.Window >= oldest && before.Digest != l.Previous, err
	}
	before, err := readLateLink(r, l.follows)
	return l.follows >= oldest && before.Digest != l.Previous, err
}
