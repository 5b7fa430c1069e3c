package aggregator

import (
	"context"
	"runtime/debug"
	"time"
)

// The garbage collector's headroom, as a percentage of the live heap. Most of
// that is links and names, which live long, so little is needed between windows.
const restingGarbage, workingGarbage = 15, 150

// paceGarbage keeps the garbage collector from taking half of the cores between a close and its readers.
func (s *Server) paceGarbage(ctx context.Context) {
	schedule := s.Folder.Schedule
	for {
		debug.SetGCPercent(restingGarbage)
		closes := schedule.Close(schedule.LastClosed(s.Now()) + 1)
		if s.clock.SleepUntil(ctx, closes.Add(-schedule.Window/20)) != nil {
			return
		}
		debug.SetGCPercent(workingGarbage)
		if s.clock.SleepUntil(ctx, closes.Add(min(schedule.Window/2, 1500*time.Millisecond))) != nil {
			return
		}
	}
}
