package aggregator

import (
	"context"
	"runtime"
	gauges "runtime/metrics"
)

// collectGarbage runs the garbage collector in the middle of a window, if it
// might otherwise start during the next gathering and take half of the cores from it.
func (s *Server) collectGarbage(ctx context.Context) {
	schedule := s.Folder.Schedule
	before := readHeap()
	for {
		window := schedule.LastClosed(s.Now().Add(-schedule.Window/2)) + 1
		if s.clock.SleepUntil(ctx, schedule.Close(window).Add(schedule.Window/2)) != nil {
			return
		}
		now := readHeap()
		if now.due(now.allocated - before.allocated) {
			runtime.GC()
		}
		before = now
	}
}

// heap is in bytes. allocated only grows, and live is as of the last collection.
type heap struct{ allocated, used, live, goal uint64 }

func readHeap() heap {
	samples := []gauges.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	gauges.Read(samples)
	return heap{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}

// due reports whether so many more bytes could start a collection. The runtime
// starts none before 70% of the way from the live heap to its goal.
func (h heap) due(more uint64) bool { return 10*(h.used+more) >= 3*h.live+7*h.goal }
