package detect

import "slices"

// A counter's later totals include what its stragglers counted. But no rate is believed across a long gap, and a short one hides a dip in its mean.
// So a counter remembers the gaps between its last minute's samples, and the stragglers that fill one are tested, from the total before it to the one after.
// Any other straggler has been tested already.

// A gap of over holePolls intervals is a hole.
const holePolls = 2.5

// A total is a counter's value at some time.
type total struct {
	time  int64
	value float64
}

type hole struct{ from, to total }

func (h hole) length() int64 { return h.to.time - h.from.time }

// holes has the longest of them. They are not saved: a restart leaves one of its own.
type holes [3]hole

// note takes samples that follow a total.
func (hs *holes) note(before total, samples []sample, interval float32, at *moment) {
	for _, one := range samples {
		next := total{at.timeOf(one), one.value}
		if h := (hole{before, next}); float32(h.length()) > holePolls*interval {
			hs.add(h)
		}
		before = next
	}
}

func (hs *holes) add(h hole) {
	shortest := &hs[0]
	for i := range hs {
		if hs[i].length() < shortest.length() {
			shortest = &hs[i]
		}
	}
	if h.length() > shortest.length() {
		*shortest = h
	}
}

// noteHoles comes before the test of samples that are newer than the series' last.
func (s *series) noteHoles(samples []sample, at *moment) {
	r := &s.Reader
	if !r.Counter || r.LastTime == 0 || r.Interval == 0 {
		return
	}
	for i := range s.holes {
		if h := &s.holes[i]; h.to.time < at.start-int64(MaxDelay) {
			*h = hole{}
		}
	}
	s.holes.note(total{r.LastTime, r.LastValue}, samples, r.Interval, at)
}

// fillHoles takes a counter's samples that are no newer than its last.
func (s *series) fillHoles(m *metric, old []sample, at *moment, buffers *scratch) {
	open := s.holes
	s.holes = holes{}
	for _, h := range open {
		if h.length() == 0 {
			continue
		}
		filling := slices.DeleteFunc(slices.Clone(old), func(one sample) bool {
			t := at.timeOf(one)
			return one.offset < fineOffsets || t <= h.from.time || t >= h.to.time
		})
		if len(filling) == 0 {
			s.holes.add(h)
			continue
		}
		filling = append(filling, sample{filling[0].slot, uint32(h.to.time>>at.shift - at.origin), h.to.value})
		s.holes.note(h.from, filling, s.Reader.Interval, at)
		s.testFilling(m, h.from, filling, at, buffers)
	}
}

// testFilling takes the total before a hole, and its stragglers with the sample after it.
func (s *series) testFilling(m *metric, from total, filling []sample, at *moment, buffers *scratch) {
	last := len(filling) - 1
	// A restart, another interface, or deltas that were summed as they came, leave the hole's ends out of step with what is between.
	if inStep := from.value <= filling[0].value && filling[last-1].value <= filling[last].value; !inStep || from.time < s.numberedAt {
		from, filling = total{at.timeOf(filling[0]), filling[0].value}, filling[1:last]
	}
	if len(filling) == 0 {
		return
	}
	trial, aside := *s, *at
	r := &trial.Reader
	r.LastTime, r.LastValue, r.Fell, aside.trial = from.time, from.value, false, true
	r.Span.drop()
	if trial.test(m, filling, &aside, buffers); trial.P > 0 && r.Counter {
		s.noteLate(&trial, at)
	}
}
