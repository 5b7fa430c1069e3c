package detect

import (
	"math"
	"slices"
	"time"
)

// A straggler is a delayed sample that is older than one which its series has tested.
// Stragglers are tested on a copy of the series, and add a test to the line's verdict in the window that they come in.
// So they can raise an alert. Being old news, they end none and teach nothing.
// A counter's are tested where they fill a gap: see read_backfill.go.
//
// A sample that is sent again must not raise its alert twice. So a series keeps the times of its samples in windows that showed
// any sign of trouble. To test the others again does no harm.

// mostTroubled bounds those times.
const mostTroubled = 4096

// seconds is a set of the 64 seconds up to a series' last sample, whose own is the lowest bit.
// That covers MaxDelay.
type seconds uint64

func secondsBetween(earlier, later int64) uint64 {
	return uint64(later/int64(time.Second) - earlier/int64(time.Second))
}

// A lateVerdict is what a window's stragglers showed.
type lateVerdict struct {
	end                int64 // of the window
	p, value, expected float64
}

// noteLate keeps the worst verdict that a window's stragglers have given.
func (s *series) noteLate(tested *series, at *moment) {
	if end, p := at.start+at.length, float64(tested.P); s.late.end != end || p < s.late.p {
		s.late = lateVerdict{end, p, tested.Value, tested.Expected}
	}
}

// alertsLate reports whether a series alerts, in the window with some end, after a feed has brought it late samples.
// The collector's own probes are no feed: no other member gets them.
func (s *series) alertsLate(end int64) bool {
	if s.missedBy == 0 || s.Paced {
		return false
	}
	return s.P > 0 && s.P <= alertAt || s.late.end == end && s.late.p <= alertAt
}

// lateStep is the unit in which a byte holds any delay up to MaxDelay.
const lateStep = int64(time.Second / 4)

// FoundLate returns by how much the samples behind a line's alert in the last window may have missed their own, or 0.
func (d *Detector) FoundLate(line int) time.Duration {
	if line >= len(d.verdicts.lines) {
		return 0
	}
	return time.Duration(int64(d.verdicts.lines[line].foundLate) * lateStep)
}

// step tests one window's samples, which are in time order, and learns from them.
func (s *series) step(m *metric, samples []sample, at *moment, buffers *scratch) {
	r := &s.Reader
	if s.dozed.windows > 0 {
		s.catchUp(m, buffers)
	}
	s.late = lateVerdict{}
	if r.LastTime >= at.start+at.length { // The baseline was saved by a clock that ran ahead.
		r.LastTime = 0
	}
	if r.TroubledFrom == 0 || r.LastTime == 0 { // Baselines from before version 4 do not say what they have tested.
		r.TroubledFrom, r.Troubled = r.LastTime+1, nil
	}
	for len(samples) > 0 && at.timeOf(samples[0]) < s.numberedAt>>at.shift<<at.shift {
		samples = samples[1:]
	}
	if s.missedBy = 0; len(samples) > 0 && at.timeOf(samples[0]) < at.start {
		s.missedBy = uint8(min((at.start-at.timeOf(samples[0])+lateStep-1)/lateStep, math.MaxUint8))
	}
	old := 0
	for old < len(samples) && r.LastTime != 0 && at.timeOf(samples[old]) <= r.LastTime {
		old++
	}
	if old > 0 {
		s.testStragglers(m, samples[:old], at, buffers)
	}
	if samples = samples[old:]; len(samples) == 0 {
		return
	}
	s.noteGaps(samples, at)
	zeros := r.zerosAfter(samples, at)
	s.testNewest(m, s.testBeforeSilence(m, samples, at, buffers), at, buffers)
	if s.backUp(m, samples, at) {
		s.Until = at.start + at.length
	}
	if r.Zeros, s.Retired = zeros, false; !at.trial {
		r.noteTroubled(s, samples, at, buffers)
	}
}

// backUp reports whether a seldom polled link alerts for samples that its newest has superseded, as when a backlog has both its fall and its repair.
// That alert is true of this window. To let it stand until the next poll would call a link down whose last word was that it is up.
func (s *series) backUp(m *metric, samples []sample, at *moment) bool {
	if len(samples) < 2 || m.role != linkState || s.P == 0 || s.P > alertAt || s.Reader.Interval <= float32(at.length) {
		return false
	}
	lastPoll := at.timeOf(samples[len(samples)-1]) - int64(samePoll)
	return !slices.ContainsFunc(samples, func(one sample) bool { return at.timeOf(one) >= lastPoll && m.failure(one.value) > 0 })
}

// zerosAfter returns the reader's Zeros once it has taken some newer samples.
func (r *reader) zerosAfter(samples []sample, at *moment) seconds {
	last := at.timeOf(samples[len(samples)-1])
	zeros := r.Zeros << secondsBetween(r.LastTime, last)
	for _, one := range samples {
		if one.value == 0 {
			zeros |= 1 << secondsBetween(at.timeOf(one), last)
		}
	}
	return zeros
}

// testBeforeSilence tests by themselves the samples that came before a long silence, and returns the rest.
// Tested together, they would use up the one window in which the baseline may catch up with a drift.
func (s *series) testBeforeSilence(m *metric, samples []sample, at *moment, buffers *scratch) []sample {
	if at.timeOf(samples[0]) >= at.start || s.Reader.Interval == 0 {
		return samples
	}
	after := len(samples) - 1
	for after > 0 && !s.silence(time.Duration(at.timeOf(samples[after])-at.timeOf(samples[after-1])), at) {
		after--
	}
	if after == 0 {
		return samples
	}
	until := s.Until
	s.test(m, samples[:after], at, buffers)
	if s.P > 0 && s.P <= suspectAt {
		s.noteLate(s, at)
	}
	s.Until = until
	return samples[after:]
}

// testNewest tests the samples that give the window its verdict. Late ones count too, so that no fault is lost. But if the series had
// a clear fault in its last window anyway, they could only make its alert outlast its repair. They are then tested by themselves, first.
// That is only for a steady fault. One that comes and goes often spares the few samples that are on time.
func (s *series) testNewest(m *metric, samples []sample, at *moment, buffers *scratch) {
	late := 0
	if hasAlerted := s.Told && s.P > 0 && s.P <= toldClear; hasAlerted && !s.Paced && s.failsSteadily(at) {
		// After a gap in which its verdict has lapsed, the late samples may hold a repair and another fault. Only the first fault is old news.
		lapsed := s.Until < at.start
		late = slices.IndexFunc(samples, func(one sample) bool { return at.timeOf(one) >= at.start || lapsed && !s.repeatsFault(m, one.value) })
	}
	if late <= 0 {
		s.test(m, samples, at, buffers)
		return
	}
	whole := *s
	whole.noteTiming(m, samples, at) // They came in one batch, whose length says how long the verdict must stand.
	s.test(m, samples[:late], at, buffers)
	s.test(m, samples[late:], at, buffers)
	s.Until, s.Reader.Batch = max(s.Until, whole.Until), whole.Reader.Batch
}

// repeatsFault reports whether a value is more like the series' last, which was faulty, than like a healthy one. A counter's total does not show that.
func (s *series) repeatsFault(m *metric, v float64) bool {
	if m.role != noRole {
		return m.failure(v) > 0
	}
	return !s.Reader.Counter && math.Abs(v-s.Reader.LastValue) < math.Abs(s.Value-s.Expected)/2
}

// failsSteadily reports whether a series has had no relapse, and no good sample since its alert began or for three windows.
func (s *series) failsSteadily(at *moment) bool {
	run := max(s.Counts[high].Run, s.Counts[low].Run, s.Counts[limit].Run)
	unbroken := float32(run)*s.Reader.Interval >= float32(min(s.Reader.LastTime-s.HeldSince, 3*at.length))
	return run > 0 && unbroken && !s.Fault.Unsteady
}

// toldClear is a p-value that stays a clear fault beside a line's other tests.
const toldClear = certain / 64

// silence reports whether a series was without samples for so long that its level may have drifted.
func (s *series) silence(gap time.Duration, at *moment) bool {
	return float64(gap) > levelMemory*max(float64(at.length), float64(s.Reader.Interval))
}

// noteTroubled takes samples that a series has just tested. Its list is then in the buffers, until it is packed.
func (r *reader) noteTroubled(s *series, samples []sample, at *moment, buffers *scratch) {
	expired, _ := slices.BinarySearch(r.Troubled, at.start-int64(MaxDelay))
	if r.Troubled = r.Troubled[expired:]; len(r.Troubled) == 0 {
		r.Troubled = nil
	}
	if calm := (s.P == 0 || s.P >= 1) && s.Counts[high].idle() && s.Counts[low].idle() && s.Counts[limit].idle(); calm || r.Counter {
		return
	}
	times := append(buffers.times[:0], r.Troubled...)
	for _, one := range samples {
		times = append(times, at.timeOf(one))
	}
	buffers.times = times
	slices.Sort(times)
	if extra := len(times) - mostTroubled; extra > 0 {
		r.TroubledFrom, times = times[extra], times[extra:]
	}
	r.Troubled = times
}

// testStragglers takes samples that are no newer than the series' last.
func (s *series) testStragglers(m *metric, old []sample, at *moment, buffers *scratch) {
	r := &s.Reader
	if r.Counter {
		s.fillGaps(m, old, at, buffers)
		return
	}
	stragglers := slices.DeleteFunc(slices.Clone(old), func(one sample) bool {
		t := at.timeOf(one)
		r.Zeros |= seconds(oneIf(one.value == 0)) << secondsBetween(t, r.LastTime)
		_, tested := slices.BinarySearch(r.Troubled, t)
		return tested || t < r.TroubledFrom || t == r.LastTime
	})
	if len(stragglers) == 0 {
		return
	}
	trial, aside := *s, *at
	trial.Reader.LastTime, aside.trial = at.timeOf(stragglers[0])-int64(r.Interval)-1, true
	if trial.test(m, stragglers, &aside, buffers); trial.P > 0 && !trial.Reader.Counter {
		s.noteLate(&trial, at)
	}
	if !at.trial {
		r.noteTroubled(&trial, stragglers, at, buffers)
	}
}
