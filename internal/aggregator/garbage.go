package aggregator

import (
	"context"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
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
	// working is for a close, and for a storm or a backlog, which make garbage all the time.
	working = headroom{32 << 20, 80}
	// allowed is what docs/install.md allows an aggregator in all, less what the program and the store take
	// outside the runtime, and what a storm allocates while a collection is under way.
	allowed, allowedWithAddresses = headroom{255 << 20, 120}, headroom{255 << 20, 175}
	// atMost takes over from those with millions of lines, where fixed costs count for less.
	atMost = headroom{390 << 20, 104}
)

// mostGarbage bounds any headroom. With tens of millions of lines, more would save next to no collections.
const mostGarbage = 512 << 20

// mergerGarbage is a merger's headroom between closes. Its heap is mostly links, which are slow to mark, so with less a rush of handshakes would keep it collecting.
const mergerGarbage = 64 << 20

// rushLinks is how many new links in a window make a rush. Its handshakes would fill any headroom.
const rushLinks = 200

// paceGarbage keeps the garbage collector from taking half of the cores between a close and its readers.
func (s *node) paceGarbage(ctx context.Context, stormy func() bool) {
	var busy atomic.Bool
	// The runtime takes a share of the live heap, so that is worked out again whenever the live heap is.
	afterEachCollection(ctx, func() { s.allowGarbage(busy.Load()) })
	schedule := s.Folder.Schedule
	for {
		links, storm := s.ingest.Links(), stormy()
		busy.Store(storm)
		s.allowGarbage(storm)
		closes := schedule.Close(schedule.LastClosed(s.Now()) + 1)
		if s.clock.SleepUntil(ctx, closes.Add(-schedule.Window/8)) != nil {
			return
		}
		busy.Store(storm || s.ingest.Links() < links+rushLinks)
		s.allowGarbage(busy.Load())
		if busy.Load() {
			s.makeRoom(storm)
		}
		if s.clock.SleepUntil(ctx, closes.Add(min(schedule.Window/2, 1500*time.Millisecond))) != nil {
			return
		}
	}
}

// stormGarbage is about what an owner allocates until its readers have a storm: a byte for each line of each report and copy, four times over.
func stormGarbage(head *state.Head) int {
	if head.Current == nil {
		return 0
	}
	return 4 * wire.Copies * head.Current.Rule.Lines * head.Current.Rule.PerLine / head.OwnerCount()
}

// makeRoom collects now if a window like the last would otherwise start a collection. That doubles an owner's rush, and a set waits for the slowest owner.
func (s *node) makeRoom(storm bool) {
	heap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	runtimemetrics.Read(heap)
	live, used, goal := int(heap[0].Value.Uint64()), int(heap[1].Value.Uint64()), int(heap[2].Value.Uint64())
	// The runtime may begin a collection once seven tenths of the headroom are used.
	room, needed := live+(goal-live)*7/10-used, stormGarbage(s.store.Head())
	if !storm {
		needed /= 8
	}
	if room < needed && used-live > needed/2 {
		runtime.GC()
	}
}

// hasAddresses reports whether more than a few of so many lines have one. It looks at a sample. Labels alone earn no more memory.
func hasAddresses(table *facts.Table, lines int) bool {
	const sample = 256
	for line := 0; line < lines; line += lines/sample | 1 {
		if table.Address(uint32(line)) != (facts.Address{}) {
			return true
		}
	}
	return false
}

func afterEachCollection(ctx context.Context, do func()) {
	runtime.AddCleanup(new([16]byte), func(struct{}) {
		if ctx.Err() == nil {
			do()
			afterEachCollection(ctx, do)
		}
	}, struct{}{})
}

func (s *node) allowGarbage(busy bool) {
	// Until there is an epoch the heap is about to grow, so its size says little.
	const startingPercent = 25
	head, room := s.store.Head(), resting
	switch {
	case head.Current == nil:
		debug.SetGCPercent(startingPercent)
		return
	case busy || len(head.Missed) > 0:
		room = working
	}
	heap := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	runtimemetrics.Read(heap)
	read := func(i int) int { return int(heap[i].Value.Uint64()) }
	lines, live, overhead := head.Current.Rule.Lines, read(0), read(1)-read(2)-read(3)-read(4)
	if s.Folder.IsMerger() {
		garbage := mergerGarbage
		if busy {
			garbage += min(2*stormGarbage(head), mostGarbage)
		}
		debug.SetGCPercent(1 + 100*garbage/max(1<<24, live))
		return
	}
	// A collection visits every link, so with many links a fixed headroom would take a third of a rush's processor time.
	debug.SetGCPercent(1 + 100*min(max(room.bytes(lines), live/2), mostGarbage)/max(1<<24, live))
	limit := allowed
	if hasAddresses(head.Facts, head.Current.Inventory.Len()) {
		limit = allowedWithAddresses
	}
	// Near the limit the runtime collects sooner, and gives free memory back. It is never so low that it would collect without a pause.
	least := live/32 + resting.bytes(lines)
	if head.Decided() < head.Schedule.LastClosed(s.Now())-1 { // Sets are overdue, and collecting often would take the processor that they lack.
		least += min(live/4, mostGarbage)
	}
	debug.SetMemoryLimit(min(operatorsLimit, int64(max(min(limit.bytes(lines), atMost.bytes(lines)), overhead+live+least))))
}
