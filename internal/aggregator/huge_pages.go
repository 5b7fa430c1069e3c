package aggregator

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/hugepages"
)

// gatherEvery is how often the heap is put on huge pages again. It grows, and the runtime splits a page to give part of it back.
const gatherEvery = 30 * time.Second

// gatherPages keeps the heap on huge pages until ctx ends. Other threads wait while one is made, so that is not done around a close.
func (s *node) gatherPages(ctx context.Context) {
	for clock.Sleep(ctx, gatherEvery) == nil {
		schedule := s.Folder.Schedule
		lull := schedule.Close(schedule.LastClosed(s.Now()) + 1).Add(schedule.Window / 2)
		if s.clock.SleepUntil(ctx, lull) == nil {
			hugepages.Gather(func() bool { return s.Now().Sub(lull) < schedule.Window/4 })
		}
	}
}
