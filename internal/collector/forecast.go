package collector

import (
	"sync/atomic"
	"time"
)

// A close takes about 5 ms for quickTests, and a few tens for mostCopied. It takes twice as long if their series are faulty.
// A forecast is a second copy of the series that it tests, and wakes the collector. So a few tests are left to the close.
const quickTests, mostCopied = 2000, 25_000

// forecasts says whether lines are tested as their last polls come, and not all at the close.
// A very large collector that is fed often saves the copy instead, which would be a quarter of its memory.
func (c *Collector) forecasts() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if inStorm := 4*c.stats.outliers > c.stats.lines; inStorm {
		return true
	}
	tests := c.detector.Workload()
	return tests > quickTests && (tests <= mostCopied || !c.detector.MostlyWithin(c.config.Window/4))
}

// forecast holds up the writes that come meanwhile, and on a busy machine until past the close.
// So it gives them back that time, and they still count in their window.
func (c *Collector) forecast(window int64) {
	c.mu.Lock()
	began := time.Now()
	c.detector.ForecastComplete(window)
	c.mu.Unlock()
	c.writes.await(time.Since(began))
}

// writes counts those that pollers' requests have brought, as they are parsed.
type writes struct{ begun, ended atomic.Uint64 }

// Parsing implements feed.Watcher.
func (c loggingSink) Parsing() (done func()) {
	c.writes.begun.Add(1)
	return func() { c.writes.ended.Add(1) }
}

// await waits for those that have begun, for so long at most.
func (w *writes) await(limit time.Duration) {
	for begun, since := w.begun.Load(), time.Now(); w.ended.Load() < begun && time.Since(since) < limit; {
		time.Sleep(time.Millisecond)
	}
}
