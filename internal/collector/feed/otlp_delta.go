package feed

import (
	"fmt"
	"time"
)

// A delta sum gives what was counted since its last point. The points are added up here,
// so that the test sees the same running total as from a cumulative sum, whatever a profile or the config declares.

const (
	// maxTotals bounds their memory, to some 50 MiB. Past it all start again from zero, as counters may.
	maxTotals = 1 << 19
	// longestGap is the most missing points that are made up for. The test takes no rate across more.
	longestGap = 8
	// rewindAfter is how long a total waits for points newer than its newest, before it follows a clock that was set back.
	rewindAfter = time.Minute
	// largestTotal is that up to which a float64 counts ones.
	largestTotal = 1 << 53
)

// A total is the sum of a series' deltas.
type total struct {
	sum   float64
	end   int64     // of the newest point
	rate  float64   // of that point, by the nanosecond
	moved time.Time // when it arrived
	level bool      // the series is not monotonic, and has fallen
}

// totals are kept by a series' names and labels, so they outlast the catalogue and do not depend on the attributes' order.
type totals map[uint64]*total

func (ts *totals) of(s *Series) *total {
	key := extend(extend(extend(0, []byte(s.Line)), []byte(s.Metric)), []byte(s.Labels))
	t := (*ts)[key]
	if t == nil {
		if *ts == nil || len(*ts) == maxTotals {
			*ts = totals{}
		}
		t = new(total)
		(*ts)[key] = t
	}
	return t
}

func (p *otlpParser) delta(s *Series, m *otlpMetric, pt otlpPoint) {
	t := p.totals.of(s)
	switch t.level = !m.monotonic && (t.level || pt.value < 0); {
	case t.level:
		p.reject(Malformed, m, "deltas do not give the level of a sum that falls: send it as cumulative")
	case pt.end == 0:
		p.reject(Malformed, m, "a delta needs its time")
	case t.add(pt, p.arrived):
		p.add(s, time.Unix(0, pt.end), t.sum, "")
	default:
		p.drop(Ignored, 1, func() string { return fmt.Sprintf("%.80q has a delta that is no newer than the last", m.name) })
	}
}

// add reports whether a point is new. One that is sent again must not count twice.
func (t *total) add(pt otlpPoint, now time.Time) bool {
	if pt.end <= t.end {
		setBack := t.end-pt.end > int64(rewindAfter) && now.Sub(t.moved) > rewindAfter
		if setBack {
			t.end, t.rate, t.moved = pt.end, 0, now
		}
		return setBack
	}
	var rate float64
	if length := pt.end - pt.start; pt.start > 0 && length > 0 && pt.value > 0 {
		rate = pt.value / float64(length)
		// A lost write must not look like a drop in traffic. The lower of the rates around it does not multiply a burst of errors.
		if gap := pt.start - t.end; gap > 0 && gap/longestGap <= length {
			t.sum += min(rate, t.rate) * float64(gap)
		}
	}
	if t.sum += pt.value; pt.value < 0 || t.sum > largestTotal { // An SDK sends a negative delta when the device's counter restarts.
		t.sum, rate = 0, 0
	}
	t.end, t.rate, t.moved = pt.end, rate, now
	return true
}
