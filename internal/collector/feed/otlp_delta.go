package feed

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A delta sum gives what was counted since its last point. The points are added up here,
// so that the test sees the same running total as from a cumulative sum, whatever a profile or the config declares.

const (
	// Totals that have stopped are dropped whenever their number has grown by a quarter, and by fewTotals.
	fewTotals = 1 << 14
	// longestGap is the most missing points that are made up for. The test takes no rate across more.
	longestGap = 8
	// remembered is how many of its newest points a total can tell from their retries.
	remembered = 8
	// usualPoints is about how many points a usual rate follows.
	usualPoints = 16
	// noGap stands for a fill where no point is missing, or too many are.
	noGap = -1
	// rewindAfter is how long a total waits for points newer than its newest, before it follows a clock that was set back.
	rewindAfter = time.Minute
	// A date is wrong if it is wrongFrom ahead of its sender's clock, and the next is not.
	wrongFrom = 5 * time.Second
	// quickestRestart is less than any sender takes. A shorter gap between two deltas is only that between two readings of its clock.
	quickestRestart = 50 * time.Millisecond
	// largestTotal is that up to which a float64 counts ones.
	largestTotal = 1 << 53
)

// A total is the sum of a series' deltas.
type total struct {
	sum     float64
	ends    [remembered]int64   // of the newest points that were counted, newest first
	fills   [remembered]float64 // the rate at which the gap before each was made up for, or noGap
	tested  [remembered]float64 // the total that was passed on with each, or NaN
	length  int64               // of the newest point, or 0 if unknown
	rate    float64             // of that point, by the nanosecond
	usual   float64             // a running mean of the rates
	moved   time.Time           // when it arrived
	lead    int64               // the least by which a point has been ahead of this clock, or 0
	late    float64             // the part of sum that overtaken points have added since
	peak    float64             // the largest of them
	undone  bool                // points after the newest have been counted, but had wrong dates
	chained int64               // the end of the last point that began just where the one before ended
	opening int64               // the end of the last point that was taken for a new sender's first
	level   bool                // the series is not monotonic, and has fallen
}

// totals are kept by a series' names and labels, so they outlast the catalogue and do not depend on the attributes' order.
type totals struct {
	byKey map[uint64]*total
	// kept is how many outlasted the last sweep.
	kept int
}

// totalOf returns a series' total, and the series to add its samples to.
// A total that has been dropped begins again at zero under a new series, which the sink joins to the old by its Sum.
func (p *otlpParser) totalOf(s *Series) (*total, *Series) {
	key := extend(extend(extend(0, []byte(s.Line)), []byte(s.Metric)), []byte(s.Labels))
	t := p.totals.byKey[key]
	if t == nil {
		p.makeRoomForTotal()
		t = new(total)
		p.totals.byKey[key] = t
		if s.Sum != nil {
			s = p.renew(s)
		}
	}
	return t, s
}

func (p *otlpParser) makeRoomForTotal() {
	ts, most := &p.totals, max(p.most, mostSeries)
	if ts.byKey == nil {
		ts.byKey = map[uint64]*total{}
	}
	if len(ts.byKey) < min(most, ts.kept+max(ts.kept/4, fewTotals)) {
		return
	}
	live := make(map[uint64]*total, ts.kept)
	for key, t := range ts.byKey {
		if p.arrived.Sub(t.moved) < max(idleFor, longestGap*min(time.Duration(t.length), 24*time.Hour)) {
			live[key] = t
		}
	}
	if len(live) > most-most/8 {
		p.sink.Drop(Overflow, 1, fmt.Sprintf("there are %d delta sums, so their totals begin again: send fewer, or send them as cumulative", len(live)))
		clear(live)
	}
	ts.byKey, ts.kept = live, len(live)
}

func (p *otlpParser) delta(s *Series, m *otlpMetric, pt otlpPoint) {
	t, s := p.totalOf(s)
	if pt.end != 0 {
		t.undoWrongDate(pt, p.arrived)
	}
	switch t.level = !m.monotonic && (t.level || pt.value < 0); {
	case t.level:
		p.reject(Malformed, m, "deltas do not give the level of a sum that falls: send it as cumulative")
	case pt.end == 0:
		p.reject(Malformed, m, "a delta needs its time")
	case slices.Contains(t.ends[:], pt.end):
		p.repeat(s, t, slices.Index(t.ends[:], pt.end))
	case t.opens(pt):
		t.opening = pt.end
		p.reject(Ignored, m, "a delta does not follow on from the last, as after a restart, so it may have counted for longer than it says")
	case pt.end > t.ends[0]:
		continued := !t.moved.IsZero()
		sum := t.add(pt, p.arrived)
		if s.Sum == nil {
			s.Sum = &stream.Sum{Rate: t.rate, Rated: t.length > 0, Continued: continued}
		}
		p.add(s, time.Unix(0, pt.end), sum, "")
	case t.addOvertaken(pt): // The test sees it with the next two points.
	case t.ends[0]-pt.end > int64(rewindAfter) && p.arrived.Sub(t.moved) > rewindAfter:
		*t = total{sum: t.sum, moved: p.arrived}
		t.remember(0, pt.end, noGap, t.sum)
		p.add(s, time.Unix(0, pt.end), t.sum, "")
	default:
		p.reject(Ignored, m, "a delta came after newer ones, and cannot be counted now: send them in order, or as a cumulative sum")
	}
}

// repeat passes on again the total of a point that was counted before, as a repeated cumulative sum would.
// Its first write may have been refused by the disk, so this one must wait for a sync of its own.
func (p *otlpParser) repeat(s *Series, t *total, point int) {
	if s.Sum == nil || math.IsNaN(t.tested[point]) { // The newest stands for it. Only that can begin a series.
		point = slices.IndexFunc(t.tested[:], func(total float64) bool { return !math.IsNaN(total) })
	}
	if s.Sum == nil {
		s.Sum = &stream.Sum{Rate: t.rate, Rated: t.length > 0, Continued: true}
	}
	if point >= 0 && t.ends[point] != 0 {
		p.add(s, time.Unix(0, t.ends[point]), t.tested[point], "")
	}
}

// opens reports whether a point seems to be a restarted sender's first. That may have a device's whole total, so it is treated as lost.
// A point that only follows lost ones keeps the sender's beat. After one long gap it does no harm, since no rate is taken.
func (t *total) opens(pt otlpPoint) bool {
	gap := pt.start - max(t.ends[0], t.opening)
	if t.chained == 0 || t.undone || t.length == 0 || gap < int64(quickestRestart) || gap/longestGap > t.length && t.chained == t.ends[0] {
		return pt.end == t.opening
	}
	slack, offBeat := t.length/10, gap%t.length
	return max(pt.length()-t.length, t.length-pt.length(), min(offBeat, t.length-offBeat)) > slack || gap <= slack
}

// ahead returns how far a time is in the future, by the sender's clock.
func (t *total) ahead(end int64, now time.Time) time.Duration {
	return time.Duration(end - now.UnixNano() - t.lead)
}

// undoWrongDate forgets the times of the newest points if they are still in the future, and a point of the present has come.
func (t *total) undoWrongDate(pt otlpPoint, now time.Time) {
	for t.ahead(t.ends[0], now) > wrongFrom && t.ahead(t.ends[0], now)/2 > t.ahead(pt.end, now).Abs() {
		copy(t.ends[:], t.ends[1:])
		copy(t.fills[:], t.fills[1:])
		copy(t.tested[:], t.tested[1:])
		t.ends[remembered-1], t.undone = 0, true
	}
}

// remember puts a point in its place, and forgets the oldest.
func (t *total) remember(i int, end int64, fill, tested float64) {
	copy(t.ends[i+1:], t.ends[i:])
	copy(t.fills[i+1:], t.fills[i:])
	copy(t.tested[i+1:], t.tested[i:])
	t.ends[i], t.fills[i], t.tested[i] = end, fill, tested
}

// add counts a point that is newer than all others, and returns the total to test.
func (t *total) add(pt otlpPoint, now time.Time) float64 {
	since := pt.end - t.ends[0]
	length, gap := t.measure(pt, since)
	switch pt.start {
	case 0:
		t.chained = 0
	case t.ends[0]:
		t.chained = pt.end
	}
	if lead := max(pt.end-now.UnixNano(), 0); t.ends[0] == 0 || lead < t.lead {
		t.lead = lead
	}
	gap, t.undone = gap && !t.undone && t.ahead(pt.end, now) <= wrongFrom, false
	rate, fill := 0.0, float64(noGap)
	if length > 0 && pt.value > 0 {
		rate = pt.value / float64(length)
	}
	// A lost write must not look like a drop in traffic. The lower of the rates around it does not multiply a burst of errors.
	if gap {
		fill = min(rate, t.rate)
		t.sum += fill * float64(since-length)
	}
	if t.sum += pt.value; pt.value < 0 || !(t.sum <= largestTotal) { // An SDK sends a negative delta when the device's counter restarts.
		t.sum, t.late, rate, fill = 0, 0, 0, noGap
	}
	if t.usual += (rate - t.usual) / usualPoints; t.length == 0 {
		t.usual = rate
	}
	// The test forgives one odd poll. So overtaken points raise this one only to a count that the series really had, and the rest waits for the next.
	// Errors that lasted then show in two polls, and a backlog of usual traffic in one at most.
	waiting := max(t.late-max(t.peak-pt.value, 0), 0)
	t.length, t.rate, t.moved, t.late, t.peak = length, rate, now, 0, 0
	t.remember(0, pt.end, fill, t.sum-waiting)
	return t.sum - waiting
}

// measure returns for how long a new point counted, and whether a few points may be missing before it.
func (t *total) measure(pt otlpPoint, since int64) (length int64, gap bool) {
	switch length = pt.length(); {
	case t.ends[0] == 0:
		return length, false
	case length > 0:
		return length, since > length && (since-length)/longestGap <= length
	case since-t.length < t.length/2:
		return since, false
	}
	// With no start time, either points are missing or the sender has slowed down. Take whichever changes the rate by the smaller ratio.
	length = since
	if t.rate > 0 && pt.value > 0 && pt.value/float64(t.length)*pt.value/float64(since) < t.rate*t.rate {
		length = t.length
	}
	return length, (since-t.length)/longestGap <= t.length
}

// addOvertaken counts what a point has beyond what was made up for it. It reports whether it could.
func (t *total) addOvertaken(pt otlpPoint) bool {
	i := slices.IndexFunc(t.ends[:], func(end int64) bool { return end < pt.end })
	if i < 1 || t.fills[i-1] == noGap || pt.value < 0 {
		return false
	}
	fill, length, untilNext := t.fills[i-1], pt.length(), t.ends[i-1]-pt.end
	if length == 0 {
		length = min(t.length, pt.end-t.ends[i])
		if i == 1 && untilNext < t.length { // The newest point was shorter than it seemed.
			t.length, t.rate = untilNext, t.rate*float64(t.length)/float64(untilNext)
		}
	}
	extra := max(pt.value-fill*float64(length), 0) // A total that fell would look like a restart.
	// A usual count that is well above the fill came before a fall. Added now, it would hide that fall.
	if extra > pt.value/10 && pt.value <= 2*t.usual*float64(length) {
		return false
	}
	t.sum, t.late, t.peak = t.sum+extra, t.late+extra, max(t.peak, pt.value)
	t.remember(i, pt.end, fill, math.NaN())
	return true
}

// length is 0 if the point has no usable start time.
func (pt *otlpPoint) length() int64 {
	if pt.start == 0 {
		return 0
	}
	return max(pt.end-pt.start, 0)
}
