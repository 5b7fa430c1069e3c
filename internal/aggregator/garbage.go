package aggregator

import (
	"context"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync/atomic"
	"time"
)

// headroom is how many bytes of garbage may collect: so many, and so many more for each line.
// It is not a share of the heap, which is mostly names and links that never become garbage.
type headroom struct{ fixed, perLine int }

func (h headroom) bytes(lines int) int { return h.fixed + h.perLine*lines }

// operatorsLimit is GOMEMLIMIT.
var operatorsLimit = debug.SetMemoryLimit(-1)

var (
	// resting lets about two calm windows pass between collections.
	resting = headroom{16 << 20, 5}
	// pulling is for a backlog, which makes garbage all the time, and needs memory of its own.
	pulling = headroom{32 << 20, 15}
	// working is enough for a storm.
	working = headroom{32 << 20, 80}
	// allowed is what docs/install.md allows an aggregator in all, less what the program and the store take outside the runtime.
	allowed = headroom{290 << 20, 120}
)

// rushLinks is how many new links in a window make a rush. Its handshakes would fill any headroom.
const rushLinks = 200

// paceGarbage keeps the garbage collector from taking half of the cores between a close and its readers.
func (s *Server) paceGarbage(ctx context.Context) {
	var closing atomic.Bool
	// The runtime takes a share of the live heap, so that is worked out again whenever the live heap is.
	afterEachCollection(ctx, func() { s.allowGarbage(closing.Load()) })
	schedule := s.Folder.Schedule
	for {
		links := s.ingest.Links()
		closing.Store(false)
		s.allowGarbage(false)
		closes := schedule.Close(schedule.LastClosed(s.Now()) + 1)
		if s.clock.SleepUntil(ctx, closes.Add(-schedule.Window/20)) != nil {
			return
		}
		closing.Store(s.ingest.Links() < links+rushLinks)
		s.allowGarbage(closing.Load())
		if s.clock.SleepUntil(ctx, closes.Add(min(schedule.Window/2, 1500*time.Millisecond))) != nil {
			return
		}
	}
}

func afterEachCollection(ctx context.Context, do func()) {
	runtime.AddCleanup(new([16]byte), func(struct{}) {
		if ctx.Err() == nil {
			do()
			afterEachCollection(ctx, do)
		}
	}, struct{}{})
}

func (s *Server) allowGarbage(closing bool) {
	// Until there is an epoch the heap is about to grow, so its size says little.
	const startingPercent = 25
	head, room := s.store.Head(), resting
	switch {
	case head.Current == nil:
		debug.SetGCPercent(startingPercent)
		return
	case len(head.Missed) > 0:
		room = pulling
	case closing:
		room = working
	}
	heap := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	runtimemetrics.Read(heap)
	read := func(i int) int { return int(heap[i].Value.Uint64()) }
	lines, live, overhead := head.Current.Inventory.Len(), read(0), read(1)-read(2)-read(3)-read(4)
	debug.SetGCPercent(1 + 100*room.bytes(lines)/max(1<<24, live))
	// Near the limit the runtime collects sooner, and gives free memory back. It is never so low that it would collect without a pause.
	debug.SetMemoryLimit(min(operatorsLimit, int64(max(allowed.bytes(lines), overhead+live+live/32+resting.bytes(lines)))))
}
