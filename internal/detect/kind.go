package detect

import (
	"regexp"
	"strings"
)

// A series' own rises and falls decide its kind from enoughMoves on. No more than mostMoves are counted.
const (
	enoughMoves = 8
	mostMoves   = 64
)

var (
	// These two decide only for a series that has hardly moved.
	counterName = regexp.MustCompile(`(?i)total|count|err|crc|fec|drop|discard|octets|bytes|packets|retr`)
	gaugeName   = regexp.MustCompile(`(?i)(^|[^a-z])(rate|ratio|pct|percent|per)([^a-z]|$)`)
	// levelName is of quantities that are never added up, however steadily they rise.
	levelName = regexp.MustCompile(`(?i)(^|[^a-z])(db|dbm|celsius|volts|amperes|ber|[kmg]?bps)$|snr|attenuation|temperature`)
	// errorName is of counts of which fewer is never worse. The word must end the name, as it does not in an alarm's margin.
	errorName = regexp.MustCompile(`(?i)(errors|errs|errored_seconds|discards|retransmits|corrected|alarm|failures|packet_loss|loss_(percent|ratio)|` +
		`(^|[^a-z])(crc|drops|dropped|lost))(_(total|count|percent|ratio|rate))?$`)
)

// completed fills in what a metric's name settles and its config leaves open.
func (c MetricConfig) completed(name string) MetricConfig {
	isLevel := levelName.MatchString(name)
	if c.Kind != Gauge && c.Kind != Counter && isLevel && !counterName.MatchString(name) {
		c.Kind = Gauge
	}
	if c.Bad == "" && !isLevel && errorName.MatchString(name) && !strings.Contains(strings.ToLower(name), "since") {
		c.Bad = High
	}
	return c
}

// likelyCounter is the guess for a series that has hardly moved: an error
// counter at rest looks like a constant, and its first errors like a step. The
// same metric on other lines is the best guide, and then its name.
func (m *metric) likelyCounter() bool {
	if m.Counters+m.Gauges < 2 {
		return m.CounterName
	}
	return m.Counters > 3*m.Gauges
}

// classify decides whether the series is a counter, taking this window's
// samples into account. A counter rises, and falls only when it wraps or is reset.
func (s *series) classify(m *metric, samples []sample) {
	if m.Config.Kind == Gauge || m.Config.Kind == Counter {
		s.Counter = m.Config.Kind == Counter
		return
	}
	before := s.Rises + s.Falls
	if before >= mostMoves {
		if !s.Counter {
			return
		}
		// A smooth gauge rises for hours, so a counter is never settled.
		s.Rises, s.Falls = s.Rises/2, s.Falls/2
	}
	s.countMoves(m, samples)
	counter := s.Counter
	switch moves := s.Rises + s.Falls; {
	case s.wanders(m):
		counter = false
	case moves < enoughMoves:
		counter = m.likelyCounter() || (s.FromZero || s.FirstValue == 0) && s.climbs()
	case s.Rises >= 7*s.Falls:
		counter = true
	}
	if counter != s.Counter {
		s.become(counter, before < enoughMoves && 3*uint16(before) < s.Age)
	}
}

func (s *series) countMoves(m *metric, samples []sample) {
	last := s.LastValue
	if s.LastTime == 0 {
		last, s.FirstValue, s.FromZero = samples[0].value, samples[0].value, samples[0].value == 0
	}
	for _, one := range samples {
		if s.Rises+s.Falls >= mostMoves {
			break
		}
		switch {
		case s.isReset(m, last, one.value):
		case one.value < last || one.value < 0:
			s.Falls++
		case one.value > last:
			s.Rises++
		}
		if s.Rested, last = one.value == last, one.value; s.Rested && s.Age < WarmUp {
			s.FirstValue = last
		}
	}
	switch {
	case s.Voted:
	case s.wanders(m):
		s.Voted, m.Gauges = true, m.Gauges+1
	case s.climbs():
		s.Voted, m.Counters = true, m.Counters+1
	}
}

// isReset reports whether a fall says nothing about the kind. Among counters, one
// that is mostly idle may be reset as often as it rises. It holds its total until
// then, while a count for each poll falls as soon as its burst is over.
func (s *series) isReset(m *metric, from, to float64) bool {
	if m.CounterName && from >= 1<<31 && from < 1<<32 && to < from/2 && to >= 0 { // A busy one wraps every few polls.
		return true
	}
	return to >= 0 && to < from/2 && s.Rested && s.Counter && m.Counters >= 2 && m.likelyCounter()
}

// wanders takes more falls among counters, which may be reset now and then.
func (s *series) wanders(m *metric) bool {
	falls := uint8(2)
	if m.Counters >= 2 && m.likelyCounter() {
		falls = 6
	}
	return s.Falls >= falls && s.Rises < 4*s.Falls
}

// climbs takes three rises, since a fault on a constant gauge may take one or two.
func (s *series) climbs() bool { return s.Rises >= 3 && s.Rises >= 7*s.Falls }

// become changes the series' kind. One that lay still has a known baseline as
// either kind, and keeps its age, since a fault may be what made it move.
func (s *series) become(counter, layStill bool) {
	s.Counter = counter
	if s.Age < seeds || !layStill {
		s.forget()
		return
	}
	level := s.FirstValue
	if counter {
		level = 0
	}
	s.Tracks = [2]track{high: {Level: level}, low: {Level: -level}}
	s.Held, s.Quantum, s.Zeros, s.Rare = false, 0, 0, false
	if level == 0 {
		s.Zeros = 1
	}
}
