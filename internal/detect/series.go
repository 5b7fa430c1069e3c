package detect

import (
	"math"
	"time"
)

// A moment is the window being closed.
type moment struct {
	start, length, origin int64
	shift                 uint
	acceptAfter           time.Duration
}

func (at moment) timeOf(s sample) int64 { return (at.origin + int64(s.offset)) << at.shift }

// A series is one metric of one line.
type series struct {
	Tracks     [2]track // by side
	LastTime   int64    // of the last sample, in Unix nanoseconds; 0 before the first
	LastValue  float64
	FirstValue float64 // the last that it rested at while warming up, or else its first
	HeldSince  int64
	Until      int64   // the last verdict stands in windows that end by then
	Interval   float32 // usual time between samples, in nanoseconds
	Samples    float32 // usual number of values in a window that has any
	Zeros      float32 // share of healthy values that are exactly 0
	Quantum    float32 // smallest healthy step between values; 0 if there was none
	Stride     float32 // usual size of the slight steps that follow a window with none
	Events     eventSize
	Slack      float32 // doubt about the baseline after a silence, in scales
	P          float32 // the last verdict; 0 is none
	Before     float32 // the verdict before P
	Latest     float32 // the last window's level, as the first track saw it
	Age        uint16  // windows learned from, up to memory
	Steps      uint8   // healthy windows that had a step, up to trustedSteps
	Still      uint8   // of the windows in Age, those that only repeated the value before
	Leaps      uint8   // windows in a row in which it moved as a cached counter does, up to cachedAfter
	Rises      uint8
	Falls      uint8
	Voted      bool // on its metric's kind
	Counter    bool
	FromZero   bool // its first sample was 0
	Flag       bool // it is 1 for success and 0 for failure, so that its ones count as its zeros
	Errors     bool // only its rises are bad
	Rested     bool // the last sample was the same as the one before
	Lay        bool // the last healthy window only repeated the value before
	Rare       bool // it has been mostly zero
	Told       bool // P has been a window's verdict
	// Held freezes the baseline while the series alerts, so that a fault never becomes normal.
	Held bool
}

// A judgement is what a series made of one window.
type judgement struct {
	reading
	findings [2]finding // by side
}

// step tests one window's samples, which are in time order, and then learns from them.
func (s *series) step(m *metric, samples []sample, at moment, buffers *scratch) {
	var j judgement
	if s.judge(&j, m, samples, at, buffers); len(j.values) == 0 {
		return
	}
	wasCalm := s.calm()
	first, last := sidesOf(m.Config.Bad)
	s.Latest = float32(j.findings[first].level)
	for side := first; side <= last; side++ {
		s.Tracks[side].learn(&j.findings[side], s)
	}
	if s.frozen() {
		s.Events.learn(&j.reading, false)
		return
	}
	s.learn(&j.reading, wasCalm && s.calm())
	s.learnLeaps(&j.reading)
	if s.Age >= seeds && s.Tracks[first].Level*first.sign() < 0 && j.sorted[len(j.sorted)-1] < 0 {
		m.negatives++
	}
}

// judge gives the series its verdict. Forecasts run it on a copy, so outside s
// it must change nothing but the vote on the metric's kind.
func (s *series) judge(j *judgement, m *metric, samples []sample, at moment, buffers *scratch) {
	if s.LastTime >= at.start+at.length { // The baseline was saved by a clock that ran ahead.
		s.LastTime = 0
	}
	for len(samples) > 0 && s.LastTime != 0 && at.timeOf(samples[0]) <= s.LastTime {
		samples = samples[1:]
	}
	if len(samples) == 0 {
		return
	}
	s.Errors = m.Config.Bad == High
	s.classify(m, samples)
	j.reading = s.read(samples, at, m.Signed, buffers)
	s.noteTiming(samples, at)
	s.Before, s.P, s.Told = s.P, 0, false
	if len(j.values) == 0 {
		return
	}
	if s.Held && at.acceptAfter > 0 && at.start-s.HeldSince >= int64(at.acceptAfter) {
		s.forget()
	}
	first, last := sidesOf(m.Config.Bad)
	p, told := 1.0, 1.0
	for side := first; side <= last; side++ {
		f := &j.findings[side]
		s.Tracks[side].judge(f, s, m, side, &j.reading)
		p, told = min(p, f.p), min(told, max(f.p, f.excuse))
	}
	if s.Age >= WarmUp {
		s.P = float32(max(told*float64(last-first+1), leastChance))
		if !s.Held {
			s.HeldSince = at.start
		}
		s.Held = p <= holdAt || s.Held && p <= releaseAbove
	}
}

// noteTiming learns the polling interval, and loosens the baseline after a
// silence, in which the line may have drifted.
//
// A line that is polled, or delivered, less often than once a window keeps its
// verdict, as Repeated allows, until the next is overdue by half.
func (s *series) noteTiming(samples []sample, at moment) {
	last := samples[len(samples)-1]
	if s.LastTime != 0 {
		elapsed := float32(at.timeOf(last) - s.LastTime)
		interval := elapsed / float32(len(samples))
		if s.Interval == 0 {
			s.Interval = interval
		}
		if missed := elapsed / max(s.Interval, float32(at.length)); missed > 4 && !s.Held && !s.mostlyZero() {
			fast := max(s.Tracks[high].Pace, s.Tracks[low].Pace).times()
			s.Slack = min(s.Slack+missed*driftPerWindow*fast, maxSlack*fast)
		}
		s.Interval += (min(interval, 2*s.Interval) - s.Interval) / 4
	}
	period := int64(s.Interval)
	if at.timeOf(samples[0]) < at.start {
		period = max(period, min(at.timeOf(last)-s.LastTime+period, int64(MaxDelay)))
	}
	s.Until = max(at.start+at.length, max(at.timeOf(last), at.start)+period+period/2)
	s.LastTime, s.LastValue = at.timeOf(last), last.value
}

// learn updates what is known about the healthy values, apart from their level.
// Calm says that the window holds no edge of an episode.
func (s *series) learn(r *reading, calm bool) {
	s.countStill(r)
	s.Age = min(s.Age+1, memory)
	family := s.family()
	n, gain := float32(len(r.values)), 1/float32(s.Age)
	s.Samples += (n - s.Samples) * gain
	s.Zeros += (float32(r.zeros)/n - s.Zeros) * gain
	s.learnFlag(r)
	if s.Rare = s.mostlyZero() && s.Age >= WarmUp/2; s.family() != family {
		for side := range s.Tracks { // What is waiting was scored in another way.
			s.Tracks[side].Pending.Valid, s.Tracks[side].Episode = false, episode{}
		}
	}
	s.learnStep(r, calm)
	s.Events.learn(r, calm && s.mostlyZero())
	s.Slack /= 1 + s.Slack
	if s.Slack < 0.1 {
		s.Slack = 0
	}
}

// forget drops the baseline, so that the series warms up again.
func (s *series) forget() {
	s.Tracks, s.Age, s.Held, s.Slack, s.Quantum, s.P = [2]track{}, 0, false, 0, 0, 0
	s.Still, s.Stride, s.Flag = 0, 0, false
}

func (s *series) calm() bool { return s.Tracks[high].Episode.Length|s.Tracks[low].Episode.Length == 0 }

// youth divides a young series' scores, since its scale may be too small by chance.
func (s *series) youth() float32 { return youthAt(s.Age) }

func youthAt(age uint16) float32 { return 1 + 24*(1/float32(age)-1.0/memory) }

// discount multiplies what a young series teaches, so that the pools do not take its errors for a heavy tail.
func (s *series) discount() float32 { return 1 / float32(math.Sqrt(float64(s.youth()))) }

// mostlyZero marks counts of rare events, such as errors and lost probes.
// The gap between the two shares keeps a series from going back and forth.
func (s *series) mostlyZero() bool { return s.Zeros > 0.75 || s.Rare && s.Zeros > 0.6 }

// sparse marks series with too few values in a window to outvote a spike.
func (s *series) sparse() bool { return s.Samples < 2.5 }
