package state

import (
	"errors"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// AlertedLines visits the windows in [from, to), in order, with the lines that
// alerted, until visit returns false. It skips those whose number of alerts is
// not wanted, and decodes no blind lines.
func (s *Store) AlertedLines(from, to int64, wanted func(alerts int) bool, visit func(window int64, lines lineset.Set) bool) error {
	head := s.Head()
	from, to = max(from, head.Oldest), min(to, head.Last+1)
	if from >= to {
		return nil
	}
	return s.read(func(r raftlog.Reader) (err error) {
		scanErr := keptItems(r, streamRecords, uint64(from), uint64(to), false, func(seq uint64, value []byte) bool {
			var stored storedRecord
			if stored, err = decodeRecord(int64(seq), value); err != nil || !wanted(stored.AlertLines) {
				return err == nil
			}
			var alerts wire.AlertList
			alerts, _, err = wire.CutAlertList(stored.format.packed(stored.lists), head.Current.Inventory.Len())
			return err == nil && visit(stored.Window, alerts.Lines)
		})
		return errors.Join(scanErr, err)
	})
}
