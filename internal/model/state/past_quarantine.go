package state

import (
	"maps"
	"math"

	"github.com/quorvet/quorvet/internal/raftlog"
)

// tablePastQuarantine has a row for each window after which the quarantine
// changed. The row says when each collector then in quarantine was put there.
const tablePastQuarantine table = "quarantine/past/"

// pastQuarantineWindows is how long a row is kept: far longer than a window's reports.
const pastQuarantineWindows = 2000

// quarantineTimes holds a time in milliseconds for each collector id.
type quarantineTimes map[uint32]int64

func (h *Head) quarantineTimes() quarantineTimes {
	times := quarantineTimes{}
	for id, mark := range h.Quarantined {
		times[id] = mark.AtMS
	}
	return times
}

// keepPastQuarantine comes before each change of the quarantine.
func (c *change) keepPastQuarantine() error {
	decided := uint64(max(0, c.head.Last))
	if c.head.Pending {
		decided++
	}
	if kept, err := c.tx.Get(tablePastQuarantine.key(decided)); err != nil || kept != nil {
		return err
	}
	var expired []uint64
	err := tablePastQuarantine.scan(c.tx, 0, decided-min(decided, pastQuarantineWindows), false, func(window uint64, _ []byte) (bool, error) {
		expired = append(expired, window)
		return true, nil
	})
	if err != nil {
		return err
	}
	for _, window := range expired {
		c.tx.Delete(tablePastQuarantine.key(window))
	}
	return c.save(tablePastQuarantine.key(decided), c.head.quarantineTimes())
}

// QuarantinedIn returns a test for the collectors that were in quarantine when a
// recent window was decided. No later quarantine or release changes it.
func (s *Store) QuarantinedIn(window int64) (func(collector uint32) bool, error) {
	head := s.Head() // First, so that a change after it has left a row.
	times := head.quarantineTimes()
	err := s.read(func(r raftlog.Reader) error {
		return tablePastQuarantine.scan(r, uint64(window), math.MaxUint64, false, func(_ uint64, row []byte) (bool, error) {
			clear(times)
			return false, decodeRow(row, &times)
		})
	})
	closed := head.Schedule.Close(window).UnixMilli()
	maps.DeleteFunc(times, func(_ uint32, atMS int64) bool { return atMS > closed })
	return func(collector uint32) bool {
		_, was := times[collector]
		return was
	}, err
}
