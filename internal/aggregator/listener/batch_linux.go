package listener

import "sync/atomic"

// runBatch runs some jobs as if each had a goroutine, so one that blocks holds up no other. But starting a goroutine
// and growing its stack cost as much as taking a report. So each goroutine goes on to the next job, and
// starts one more first. That one runs only when a core is free, or when the first blocks.
func runBatch(jobs []func()) {
	var taken atomic.Int64
	var work func()
	work = func() {
		at := taken.Add(1) - 1
		if at+1 < int64(len(jobs)) {
			go work()
		}
		for ; at < int64(len(jobs)); at = taken.Add(1) - 1 {
			jobs[at]()
		}
	}
	if len(jobs) > 0 {
		go work()
	}
}
