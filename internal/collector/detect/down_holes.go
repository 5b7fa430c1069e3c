package detect

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A line's time down is a hole in its series. Their samples from that time are passed over: they reach no test, baseline or count of outages.
// A series' last verdict stands meanwhile, so a fault from before goes on, and a healthy line is healthy again as soon as it is back.

// A hole is the time between a line's last sign of life and its return.
type hole struct {
	From, Until int64
	Kind        holeKind
}

// stillOpen is the end of a hole that has none yet.
const stillOpen = math.MaxInt64

type holeKind uint8

const (
	// unlinked is a time with every link down. The links and probes tell of that fault, so it is a hole only in the levels.
	unlinked holeKind = iota
	// unpowered is no failure of any series.
	unpowered
)

// holes are a line's latest, oldest first. Only the last may be open.
type holes []hole

// mostHoles bounds them. Each window's samples could lie in several, as a backlog's do.
const mostHoles = 8

func (h holes) open(kind holeKind) bool {
	return len(h) > 0 && h[len(h)-1].Until == stillOpen && h[len(h)-1].Kind == kind
}

// begin opens a hole from some time on, unless one of its kind is open.
func (h *holes) begin(kind holeKind, from, now int64) {
	if h.open(kind) {
		return
	}
	h.end(now)
	if len(*h) == mostHoles {
		*h = slices.Delete(*h, 0, 1)
	}
	*h = append(*h, hole{from, stillOpen, kind})
}

func (h holes) end(now int64) {
	if len(h) > 0 {
		h[len(h)-1].Until = min(h[len(h)-1].Until, now)
	}
}

// bridge is for an outage that ends now. If a gap in its polls has ended its hole, that lasted until now after all.
func (h holes) bridge(downAt, now int64) {
	if last := len(h) - 1; last >= 0 && h[last].Kind == unlinked && h[last].Until > downAt && h[last].Until < now {
		h[last].Until = now
	}
}

// forget drops those in which no sample can still come. A slow poll may follow one by its whole interval.
func (h *holes) forget(now int64) {
	*h = slices.DeleteFunc(*h, func(one hole) bool { return one.Until < now-int64(profile.LongestAge) })
}

// endAfter reports whether any reaches past some time.
func (h holes) endAfter(at int64) bool { return len(h) > 0 && h[len(h)-1].Until > at }

func (one hole) applies(m *metric) bool {
	return m.isLevel() || one.Kind == unpowered && m.config.Measures != profile.Cause
}

// cover reports whether a series' sample with some time and value is of the line's time down. before is the time of the sample before it.
// A poll takes time, and has one stamp. So the polls on either side of a hole may be of it too, if they read so.
func (h holes) cover(m *metric, s *series, before, at int64, value float64) bool {
	if m.isState() && m.config.CauseOf(value, m.worded) == wire.PowerLost {
		return true
	}
	if m.role != noRole && m.failure(value) == 0 || m.status && !m.codeGivesCause(value) && s.Baseline.Level == value {
		return false
	}
	return slices.ContainsFunc(h, func(one hole) bool {
		within := one.From < at && at < one.Until
		lastBefore := at <= one.From && float32(one.From-at) < s.Reader.Interval
		firstAfter := before < one.Until && one.Until <= at
		return one.applies(m) && (within || (lastBefore || firstAfter) && s.mayBeOfHole(m, value))
	})
}

// mayBeOfHole reports whether a value may have been read, at least in part, while its line was down.
func (s *series) mayBeOfHole(m *metric, value float64) bool {
	if m.role != noRole {
		return m.failure(value) < 1
	}
	return m.isLevel() && !s.Reader.Counter && (m.showsDown(value) || value == 0 || m.volume)
}

// stepAround is step for a line that may have holes. It spoils the samples.
func (s *series) stepAround(h holes, m *metric, samples []sample, at *moment, buffers *scratch) {
	r := &s.Reader
	tested, trailing := samples[:0], buffers.passed[:0]
	before := r.LastTime
	for _, one := range samples {
		now := at.timeOf(one)
		switch covered := h.cover(m, s, before, now, one.value); {
		case !covered:
			tested, trailing = append(tested, one), trailing[:0]
		case now > r.LastTime || r.LastTime >= at.start+at.length:
			trailing = append(trailing, one)
		}
		before = max(before, now)
	}
	buffers.passed = trailing
	if len(tested) > 0 {
		last := r.LastTime
		if m.status && s.Passed && at.timeOf(tested[len(tested)-1]) > last { // Its way back from a code that it never tested is no step.
			r.LastValue = tested[0].value
		}
		if s.Passed && m.role != noRole && m.showsDown(s.PassedValue) { // Its trouble may be more than the hole's, so only an answer shows that it is over.
			s.unwatched = true
		}
		s.skipRateAcross(h, m, at.timeOf(tested[len(tested)-1]))
		s.step(m, tested, at, buffers)
		if r.LastTime != last {
			s.Passed, s.PassedValue = false, 0
		}
	}
	if len(trailing) > 0 {
		s.pass(m, trailing, at, buffers)
	}
}

// skipRateAcross keeps a counter from taking a rate across a hole that ends by the time of its newest sample.
func (s *series) skipRateAcross(h holes, m *metric, newest int64) {
	for _, one := range h {
		if r := &s.Reader; one.applies(m) && r.LastTime < one.Until && one.Until <= newest {
			r.SwitchedAt = max(r.SwitchedAt, one.Until)
		}
	}
}

// pass takes samples that show only that the series is still polled.
func (s *series) pass(m *metric, samples []sample, at *moment, buffers *scratch) {
	if s.dozed.windows > 0 {
		s.catchUp(m, buffers)
	}
	r, last := &s.Reader, samples[len(samples)-1]
	if r.LastTime >= at.start+at.length { // The baseline was saved by a clock that ran ahead.
		r.LastTime = 0
	}
	s.tracePassed(samples, at, buffers)
	working, first := r.LastValue, r.LastTime == 0
	s.noteTiming(m, samples, at)
	if pace := at.paceOf(m, last); pace.Every > 0 {
		s.Paced = true
		s.notePace(m, pace, at)
	}
	s.Passed, s.PassedValue, s.Retired, s.lostWindows = true, last.value, false, 0
	if m.role != noRole && s.Reach == untried {
		s.Reach = unreached
	}
	if m.isLevel() && !first {
		r.LastValue = working
	}
	if r.Counter {
		r.SwitchedAt = r.LastTime + 1
	}
}

// reconsider takes back what a series has made of samples that have turned out to be of a hole, and reports whether there were any.
// Pings stop a poll before a state can say why. A fault that was found before the hole stands.
func (s *series) reconsider(h holes, m *metric, window int64) bool {
	r := &s.Reader
	if s.Passed || !h.endAfter(r.LastTime) || r.LastTime == 0 || !h.cover(m, s, r.LastTime, r.LastTime, r.LastValue) {
		return false
	}
	s.Passed, s.PassedValue = true, r.LastValue
	from := int64(stillOpen)
	for _, one := range h {
		if one.applies(m) && one.Until > r.LastTime {
			from = min(from, one.From)
		}
	}
	if faultyBefore := s.HeldSince != 0 && s.HeldSince+window <= from; !faultyBefore {
		s.forgetFailure(m)
	}
	return true
}

// forgetFailure drops the evidence of the series' present trouble, if it has any.
func (s *series) forgetFailure(m *metric) {
	if c := &s.Counts[limit]; c.Run > 0 {
		*c = count{History: c.History}
		c.History.Fresh, c.History.Spoilt = tally{}, false
	}
	if b := &s.Baseline; len(m.sides) > 0 && b.Age >= seeds && (s.P > 0 && s.P < 1 || s.Withheld || m.showsDown(s.PassedValue)) {
		s.endExcursions()
		b.Last, b.Away, s.Departed, s.Fault = b.Level, 0, false, fault{}
		if m.isLevel() && !s.Reader.Counter {
			s.Reader.LastValue = b.Level
		}
	}
	if s.P > 0 || s.Withheld && s.works(m) {
		s.P, s.Before = 1, 1
	}
	s.HeldSince, s.WellAt, s.Withheld, s.unwatched, s.silentSince = 0, 0, false, false, 0
}

// excuse reports whether a series that is overdue at the end of a window stopped with its line, and has not had the time to come back.
func (h holes) excuse(m *metric, s *series, end int64) bool {
	if m.isState() || s.HeldSince != 0 || end <= s.Until {
		return false
	}
	return slices.ContainsFunc(h, func(one hole) bool {
		due := one.Until != stillOpen && float32(end-one.Until) > 1.5*s.Reader.Interval
		return one.applies(m) && s.Until >= one.From && !due
	})
}

// acceptDowntime is for a line that is accepted as it was at some time. If its links were down, so are its levels from now on,
// though they were never tested so. They would otherwise alert as soon as the links no longer do.
func (d *Detector) acceptDowntime(line int, given int64) {
	o := d.downtimeOf(line)
	if o == nil {
		return
	}
	o.Founded = false
	if !o.Holes.open(unlinked) || o.Holes[len(o.Holes)-1].From > given {
		return
	}
	for m, s := range d.seriesOf(line) {
		if m.isLevel() && s.Passed {
			s.forgetBaseline()
			s.Reader.LastValue, s.Passed, s.PassedValue = s.PassedValue, false, 0
		}
	}
	o.Holes = o.Holes[:len(o.Holes)-1]
}

// tracePassed keeps a line's graph true of its time down.
func (s *series) tracePassed(samples []sample, at *moment, buffers *scratch) {
	r, values := &s.Reader, buffers.values[:0]
	before, total := r.LastTime, r.LastValue
	if s.Passed {
		total = s.PassedValue
	}
	for _, one := range samples {
		switch now := at.timeOf(one); {
		case !r.Counter:
			values = append(values, one.value)
		case before != 0 && now > before && one.value >= total:
			values = append(values, (one.value-total)*1e9/float64(now-before))
		}
		before, total = at.timeOf(one), one.value
	}
	buffers.values = values
	s.trace.add(values, r.Counter)
}
