package main

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// With two threads, each goroutine that wakes has the runtime wake the other thread to look for work, and that is a tenth of an
// idle collector's cost. So a collector has one, until it uses busyShare of a core. It then has two until it is under idleShare.
const (
	busyShare = 0.10
	idleShare = 0.05
)

// mostThreads is how many a collector may run goroutines on, or 0 if the environment says.
// The test runs on one core, and the runtime holds memory for each that it may use.
var mostThreads = sync.OnceValue(func() int {
	if os.Getenv("GOMAXPROCS") != "" {
		return 0
	}
	return min(2, runtime.GOMAXPROCS(0))
})

// saveMemory sets the runtime up for a collector, apart from what the environment sets.
func saveMemory() {
	runtime.MemProfileRate = 0 // Nothing reads the profile.
	runtime.GOMAXPROCS(mostThreads())
	if os.Getenv("GOGC") == "" {
		// The heap is long-lived arrays with few pointers, so collecting it often is cheap.
		debug.SetGCPercent(15)
	}
}

// thrift fits the runtime to a collector's load.
type thrift struct {
	// used is the process's time on a processor, as of reviewed.
	used     time.Duration
	reviewed time.Time
	seldom   rate.Sometimes
	// usualGarbage is the percentage that was set for a usual heap, or 0 before the first review.
	usualGarbage uint64
	// allocated is how many bytes the heap had handed out, as of reviewed.
	allocated uint64
}

func newThrift() *thrift {
	return &thrift{reviewed: time.Now(), seldom: rate.Sometimes{Interval: 100 * time.Second}}
}

// review is called once a window, when it delays no report.
func (t *thrift) review() {
	// The runtime collects every two minutes in any case. Doing so just before returns the free pages too.
	t.seldom.Do(debug.FreeOSMemory)
	used, known := processorTime()
	share := float64(used-t.used) / float64(time.Since(t.reviewed))
	t.used, t.reviewed = used, time.Now()
	t.fitGarbage()
	if mostThreads() < 2 || !known {
		return
	}
	switch {
	case share > busyShare:
		runtime.GOMAXPROCS(mostThreads())
	case share < idleShare:
		runtime.GOMAXPROCS(1)
	}
}

func (t *thrift) fitGarbage() {
	if os.Getenv("GOGC") != "" {
		return
	}
	now := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(now)
	percent, live, allocated := now[0].Value.Uint64(), now[1].Value.Uint64(), now[2].Value.Uint64()
	t.usualGarbage = cmp.Or(t.usualGarbage, percent)
	if fitting := garbagePercent(t.usualGarbage, live, allocated-t.allocated); fitting != percent {
		debug.SetGCPercent(int(fitting))
	}
	t.allocated = allocated
}

// A heap of over usualHeap needs no more room for garbage than that one, down to a quarter of the usual share. It is mostly series, which make none.
const usualHeap = 64 << 20

// garbagePercent returns the room for garbage in a heap of so many live bytes, which has allocated so many in the last window.
// A collection takes time in proportion to the heap, so a larger one must not have more of them: the room holds a window's garbage, up to the usual share.
func garbagePercent(usual, live, inWindow uint64) uint64 {
	least := usual * usualHeap / min(max(live, usualHeap), 4*usualHeap)
	return min(max(100*inWindow/max(live, 1), least), usual)
}
