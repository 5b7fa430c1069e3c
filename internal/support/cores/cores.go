// Package cores tells the cores that a process may use from the threads that it runs on them.
package cores

import (
	"os"
	"runtime"
	"sync/atomic"
)

// actual is GOMAXPROCS from before UseThreads raised it, or 0.
var actual atomic.Int64

// Count returns the cores by which to size budgets and pools of workers.
func Count() int {
	if count := actual.Load(); count > 0 {
		return int(count)
	}
	return runtime.GOMAXPROCS(0)
}

// UseThreads runs goroutines on at least so many threads. An operator's GOMAXPROCS stands.
func UseThreads(least int) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < least {
		actual.Store(int64(Count()))
		runtime.GOMAXPROCS(least)
	}
}
