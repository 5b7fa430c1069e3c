package detect

import (
	"math"
	"time"
)

// longestInterval bounds Interval, in windows.
const longestInterval = 1024

// Interval returns how many windows pass between polls: enough for 99% of the
// series that have a verdict, so that one odd line does not speak for the rest.
func (d *Detector) Interval() int {
	var counts [longestInterval + 1]int32
	total := int32(0)
	for _, m := range d.metrics {
		for _, s := range m.series.glances {
			if s.judged && s.until >= (d.buffer.closed+1)*d.buffer.length {
				const jitter = 0.25
				windows := math.Ceil(float64(s.interval)/float64(d.buffer.length) - jitter)
				counts[int(min(max(windows, 1), longestInterval))]++
				total++
			}
		}
	}
	windows := longestInterval
	for spared := total / 100; windows > 1 && counts[windows] <= spared; windows-- {
		spared -= counts[windows]
	}
	return windows
}

// MostlyWithin reports whether most series are polled at least once in so long. It goes by a sample of them.
func (d *Detector) MostlyWithin(gap time.Duration) bool {
	const stride = 31
	lead := 0
	for _, m := range d.metrics {
		m.series.putBack()
		for slot := 0; slot < m.series.len(); slot += stride {
			if own := m.series.rows[slot].interval; own > float32(gap) {
				lead--
			} else if own > 0 {
				lead++
			}
		}
	}
	return lead > 0
}
