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
	const jitter = 0.25
	var counts [longestInterval + 1]int32
	total, end, length := int32(0), (d.buffer.closed+1)*d.buffer.length, float64(d.buffer.length)
	for _, m := range d.metrics {
		m.series.putBack()
		for slot := range m.series.rows {
			s := &m.series.rows[slot]
			if !s.judged || s.until < end {
				continue
			}
			windows := 1
			if exact := float64(s.interval)/length - jitter; exact > 1 {
				windows = int(math.Ceil(min(exact, longestInterval)))
			}
			counts[windows]++
			total++
		}
	}
	windows := longestInterval
	for spared := total / 100; windows > 1 && counts[windows] <= spared; windows-- {
		spared -= counts[windows]
	}
	return windows
}

// A sample of the series has one in stride.
const stride = 31

// Workload guesses how many full tests the next window to close will take. It goes by a sample of the series, and is 0 after Settle.
func (d *Detector) Workload() int {
	const dozeShare = 1.0 / 5 // of a test, with the chance that it wakes
	if d.settled != unopened {
		return 0
	}
	tests, end := 0.0, (d.buffer.closed+2)*d.buffer.length
	for _, m := range d.metrics {
		m.series.putBack()
		for slot := 0; slot < m.series.len(); slot += stride {
			s := &m.series.rows[slot]
			switch nextPoll := s.until - int64(min(s.interval, float32(longestPeriod)))/2; {
			case nextPoll > end:
			case s.dozing:
				tests += dozeShare
			default:
				tests++
			}
		}
	}
	return int(stride * tests)
}

// MostlyWithin reports whether most series are polled at least once in so long. It goes by a sample of them.
func (d *Detector) MostlyWithin(gap time.Duration) bool {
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
