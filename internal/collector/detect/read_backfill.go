package detect

import "slices"

// A counter's later totals include what its stragglers counted. But no rate is believed across a long gap, and a short one hides a dip in its mean.
// So a counter remembers the gaps between its last minute's samples, and the stragglers that fill one are tested, from the total before it to the one after.
// Any other straggler has been tested already.

// Polls are missing from a gap of over gapPolls intervals.
const gapPolls = 2.5

// A total is a counter's value at some time.
type total struct {
	time  int64
	value float64
}

type counterGap struct{ from, to total }

func (g counterGap) length() int64 { return g.to.time - g.from.time }

// counterGaps has the longest of them. They are not saved: a restart leaves one of its own.
type counterGaps [3]counterGap

// note takes samples that follow a total.
func (gaps *counterGaps) note(before total, samples []sample, interval float32, at *moment) {
	for _, one := range samples {
		next := total{at.timeOf(one), one.value}
		if g := (counterGap{before, next}); float32(g.length()) > gapPolls*interval {
			gaps.add(g)
		}
		before = next
	}
}

func (gaps *counterGaps) add(g counterGap) {
	shortest := &gaps[0]
	for i := range gaps {
		if gaps[i].length() < shortest.length() {
			shortest = &gaps[i]
		}
	}
	if g.length() > shortest.length() {
		*shortest = g
	}
}

// noteGaps comes before the test of samples that are newer than the series' last.
func (s *series) noteGaps(samples []sample, at *moment) {
	r := &s.Reader
	if !r.Counter || r.LastTime == 0 || r.Interval == 0 {
		return
	}
	for i := range s.gaps {
		if g := &s.gaps[i]; g.to.time < at.start-int64(MaxDelay) {
			*g = counterGap{}
		}
	}
	s.gaps.note(total{r.LastTime, r.LastValue}, samples, r.Interval, at)
}

// fillGaps takes a counter's samples that are no newer than its last.
func (s *series) fillGaps(m *metric, old []sample, at *moment, buffers *scratch) {
	open := s.gaps
	s.gaps = counterGaps{}
	for _, g := range open {
		if g.length() == 0 {
			continue
		}
		filling := slices.DeleteFunc(slices.Clone(old), func(one sample) bool {
			t := at.timeOf(one)
			return one.offset < fineOffsets || t <= g.from.time || t >= g.to.time
		})
		if len(filling) == 0 {
			s.gaps.add(g)
			continue
		}
		filling = append(filling, sample{filling[0].slot, uint32(g.to.time>>at.shift - at.origin), g.to.value})
		s.gaps.note(g.from, filling, s.Reader.Interval, at)
		s.testFilling(m, g.from, filling, at, buffers)
	}
}

// testFilling takes the total before a gap, and its stragglers with the sample after it.
func (s *series) testFilling(m *metric, from total, filling []sample, at *moment, buffers *scratch) {
	last := len(filling) - 1
	// A restart, another interface, or deltas that were summed as they came, leave the gap's ends out of step with what is between.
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
