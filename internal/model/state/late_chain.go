package state

import (
	"errors"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// LateLinks visits the windows in [from, to) that have undecided lines, in order, until
// visit returns false. It gives those lines as they are stored, and the final list without
// its alerts. That is nil if it is not final, was lost in a restore, or is missing.
func (s *Store) LateLinks(from, to int64, visit func(window int64, undecided []byte, list *wire.LateList) bool) error {
	return s.read(func(r raftlog.Reader) (err error) {
		scanErr := r.Items(streamUndecided, uint64(from), uint64(max(from, to)), false, func(seq uint64, undecided []byte) bool {
			var stored []byte
			if stored, err = r.Item(streamLate, seq); stored == nil {
				return err == nil && visit(int64(seq), undecided, nil)
			}
			var link lateLink
			link, err = decodeLateLink(int64(seq), stored)
			return err == nil && visit(int64(seq), undecided, &link.LateList)
		})
		return errors.Join(scanErr, err)
	})
}
