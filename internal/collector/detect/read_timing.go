package detect

import (
	"cmp"
	"time"
)

// longestGuess bounds a polling interval that only one gap has shown, where no other line has shown one.
const longestGuess = 15 * time.Minute

// No verdict stands for a polling interval of over longestPeriod, or mostWindows if that is more. Stray dates can show any interval.
const (
	longestPeriod = 24 * time.Hour
	mostWindows   = 1000
)

// noteTiming learns the polling interval, and returns the time since the last window's samples.
//
// A line that is polled, or delivered, less often than once a window keeps its verdict, as Repeated allows,
// until the next is overdue by half. One gap may be an outage, and one late write a backlog, so it takes two to show a habit.
func (s *series) noteTiming(m *metric, samples []sample, at *moment) (elapsed time.Duration) {
	r, first, last := &s.Reader, at.timeOf(samples[0]), at.timeOf(samples[len(samples)-1])
	if r.LastTime != 0 {
		elapsed = time.Duration(last - r.LastTime)
		r.learnInterval(float32(elapsed)/float32(len(samples)), len(samples) == 1)
	} else if len(samples) > 1 {
		r.Interval, r.opening = float32(last-first)/float32(len(samples)-1), openingGaps
	}
	period := int64(min(r.Interval, max(float32(longestPeriod), mostWindows*float32(at.length))))
	if r.Unconfirmed {
		period = min(period, int64(cmp.Or(m.slowest, float32(longestGuess))))
	}
	if first < at.start {
		batch := min(last-r.LastTime+period, int64(MaxDelay))
		period, r.Batch = max(period, min(batch, 2*int64(r.Batch))), float32(batch)
	} else {
		r.Batch *= 0.5
	}
	period = max(period, int64(r.Round))
	r.fadeRound()
	s.Until = max(at.start+at.length, max(last, at.start)+period+period/2)
	r.LastTime, r.LastValue = last, samples[len(samples)-1].value
	return elapsed
}

// openingGaps is how many gaps after its first may show that a series is polled more slowly than it began.
const openingGaps = 3

// learnInterval takes the mean time between a window's samples, and whether there was only one.
func (r *reader) learnInterval(spacing float32, lone bool) {
	first := r.Interval == 0
	switch shorter, longer := min(spacing, r.Spacing), max(spacing, r.Spacing); {
	case first, r.Unconfirmed && 2*spacing < r.Interval:
		r.Interval = spacing
	case r.Spacing > 0 && quickerBy*longer < r.Interval:
		r.Interval = longer
	case longer < 1.1*shorter && r.mayHaveSlowedTo(shorter, lone): // Two outages are seldom of one length.
		r.Interval = shorter
	default:
		r.Interval += (min(spacing, 2*r.Interval) - r.Interval) / 4
	}
	if r.Spacing, r.Unconfirmed = spacing, first; first {
		r.opening = openingGaps
	} else if r.opening > 0 {
		r.opening--
	}
}

// mayHaveSlowedTo reports whether two gaps of some length may show a slower pace. An older series has to rule out more: lost polls
// often make two gaps of twice its interval, which it follows in time anyway, and a poller that stalls sends several samples at its old pace.
func (r *reader) mayHaveSlowedTo(gap float32, lone bool) bool {
	if r.opening > 0 {
		return gap > 1.5*r.Interval
	}
	const overTwice = 1.8 // The first gap has already lengthened the interval by a quarter.
	return lone && gap > overTwice*r.Interval && gap < 1.05*float32(longestGuess)
}

// trains marks the samples that came much sooner after the one before than the polling interval says, as a train of pings does.
// One burst may spoil a whole train. The zero value has none.
type trains struct {
	follows  []bool
	shortest float32 // of their gaps, in nanoseconds
}

// trainGap returns the time within which a sample follows another of its train, in a series with some mean interval.
func (m *metric) trainGap(interval float32) float32 { return min(interval/2, 4*float32(m.burst())) }

// findTrains takes a window's samples, and the time of the one before them.
func (buffers *scratch) findTrains(m *metric, r *reader, before int64, samples []sample, at *moment) (t trains) {
	if r.Counter {
		return t
	}
	soon := m.trainGap(r.Interval)
	for i, one := range samples {
		now := at.timeOf(one)
		if gap := float32(now - before); gap < soon {
			if t.follows == nil {
				buffers.follows = append(buffers.follows[:0], make([]bool, len(samples))...)
				t = trains{buffers.follows, gap}
			}
			t.follows[i], t.shortest = true, min(t.shortest, gap)
		}
		before = now
	}
	return t
}

// thin returns the median of each train's values in place of them.
func (t trains) thin(values []float64, buffers *scratch) []float64 {
	if t.follows == nil {
		return values
	}
	thinned := append(buffers.thinned[:0], values...)
	kept := 0
	for from, to := 0, 1; from < len(values); from, to = to, to+1 {
		for to < len(values) && t.follows[to] {
			to++
		}
		sortValues(thinned[from:to])
		thinned[kept], kept = thinned[(from+to)/2], kept+1
	}
	buffers.thinned = thinned
	return thinned[:kept]
}
