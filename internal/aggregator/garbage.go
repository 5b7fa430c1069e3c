package aggregator

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

// headroom is how many bytes of garbage may collect: so many, and so many more for each line.
// It is not a share of the heap, which is mostly names and links that never become garbage.
type headroom struct{ fixed, perLine int }

var (
	// resting lets about two calm windows pass between collections.
	resting = headroom{16 << 20, 5}
	// working is enough for a storm.
	working = headroom{32 << 20, 80}
)

// rushLinks is how many new links in a window make a rush. Its handshakes would fill any headroom.
const rushLinks = 200

// paceGarbage keeps the garbage collector from taking half of the cores between a close and its readers.
func (s *Server) paceGarbage(ctx context.Context) {
	schedule := s.Folder.Schedule
	for {
		links := s.ingest.Links()
		s.allowGarbage(resting)
		closes := schedule.Close(schedule.LastClosed(s.Now()) + 1)
		if s.clock.SleepUntil(ctx, closes.Add(-schedule.Window/20)) != nil {
			return
		}
		if s.ingest.Links() < links+rushLinks {
			s.allowGarbage(working)
		}
		if s.clock.SleepUntil(ctx, closes.Add(min(schedule.Window/2, 1500*time.Millisecond))) != nil {
			return
		}
	}
}

func (s *Server) allowGarbage(room headroom) {
	// Until there is an epoch the heap is about to grow, so its size says little.
	const startingPercent = 25
	active := s.store.Head().Current
	if active == nil {
		debug.SetGCPercent(startingPercent)
		return
	}
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(live)
	debug.SetGCPercent(1 + 100*(room.fixed+room.perLine*active.Inventory.Len())/max(1<<24, int(live[0].Value.Uint64())))
}
