package raftlog

import (
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
)

// largeBatch is more than anything but an edit of most lines writes at once.
const largeBatch = 32 << 20

// releaseLargeBatch has Pebble let go of a batch that was just committed, in the background.
//
// Pebble queues a large batch among its memtables, and drops it by slicing that queue. So the batch stays in memory
// until further memtables have outgrown the queue's array, which would otherwise take minutes.
func (s *store) releaseLargeBatch() {
	const spareSlots = 4
	s.releasing.Go(func() {
		// Until the batch is flushed, Pebble would stall another flush, and with it every write.
		for s.db.Metrics().MemTable.Size >= largeBatch {
			if clock.Sleep(s.closing, 50*time.Millisecond) != nil {
				return
			}
		}
		for range spareSlots + 1 {
			s.order <- struct{}{} // It starts a new write-ahead log.
			flushed, err := s.db.AsyncFlush()
			if <-s.order; err != nil {
				return // Only memory is at stake.
			}
			select {
			case <-flushed:
			case <-s.closing.Done():
				return
			}
		}
	})
}
