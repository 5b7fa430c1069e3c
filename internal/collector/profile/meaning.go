package profile

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strings"
)

// A Meaning is all that is known of a metric before its first sample.
type Meaning struct {
	Metric
	// Stem is its name without any labels at the end.
	Stem string
	// Profile names the shipped profile that declares it, if any.
	Profile string
	// Stated is what the config says of it, and Key the name or pattern under which it does.
	Stated Metric
	Key    string

	// These are what an undeclared name suggests. A series' own moves can overrule the first two.
	LikelyCounter, LikelyGauge bool
	Events                     bool // it counts what has happened to things, as in rebooted_modems
	Physical                   bool // it is a measurement, and not a count of things

	// healthyByWord says that only a word has shown it to be a state. Its healthy code stands for that word, and not for the device's number.
	healthyByWord bool
}

// rateEnding is of a share or a rate whose words are not parted, as in lostPacketsPercent.
var rateEnding = regexp.MustCompile(`(?i)(rate|ratio|pct|percent(age)?|fraction|avg|persec(ond)?|[bp]ps)$`)

// Of returns a metric's meaning. So many bytes at the end of its name are known to come from labels.
func (c Config) Of(name string, ofLabels int) Meaning {
	m := Meaning{Stem: stemOf(name, ofLabels)}
	m.Stated, m.Key = c.entry(name)
	declared, found := shipped().find(name, ofLabels)
	if m.Key == "" && found && declared.name != "" {
		m.Stated, m.Key = c.entryOf(declared)
	}
	switch m.Metric = m.Stated; {
	case found && declared.Ignore: // Only an entry of its own in the config brings it back.
		m.Profile, m.Ignore = declared.profile, m.Ignore || m.Key == ""
		if !m.Ignore {
			m.Profile = ""
			m.guess(name)
		}
	case found && m.Stated.allows(declared.Measures):
		m.Profile, m.Metric = declared.profile, m.Stated.over(declared.rescaled(m.Stated.Scale))
		m.LikelyCounter = declared.Kind == Counter || declared.Kind == Auto && !rateName.MatchString(m.Stem) && !rateEnding.MatchString(m.Stem)
	default:
		m.guess(name)
	}
	m.complete()
	return m
}

// allows reports whether what the config says of a metric leaves room for a measure.
func (m Metric) allows(measure Measure) bool {
	switch {
	case m.Measures != "":
		return m.Measures == measure
	case measure != State && !measure.Probes():
		return true
	case m.Kind == Counter || m.Limit != nil:
		return false
	case measure == Success:
		return m.Bad != High
	}
	return measure == State || m.Bad != Low
}

// complete fills in what a measure brings.
func (m *Meaning) complete() {
	if m.Measures == "" && m.Limit == nil && m.Kind != Counter && (m.Healthy != nil || m.Causes.Any()) {
		m.Measures = State
	}
	if m.Restarts > 0 {
		m.Kind = cmp.Or(m.Kind, Counter)
	}
	switch m.Measures {
	case State:
		if m.Kind = Gauge; len(m.Healthy) == 0 {
			m.Healthy = []float64{1}
		}
	case Cause:
		m.Kind, m.Optional = Gauge, true
	case Success:
		m.Kind, m.Bad = Gauge, cmp.Or(m.Bad, Low)
	case Loss, Result:
		m.Kind, m.Bad, m.Scale = Gauge, cmp.Or(m.Bad, High), cmp.Or(m.Scale, 1)
	case Decibels:
		m.Scale = cmp.Or(m.Scale, 1)
	case Power:
		m.Kind, m.Bad = cmp.Or(m.Kind, Gauge), cmp.Or(m.Bad, Low)
	case Delay, Failures, Errors, Corrections:
		m.Bad = cmp.Or(m.Bad, High)
	}
	if m.Declared() && (m.Measures == Decibels || m.Measures == Delay || m.Measures == Code) {
		m.Kind = cmp.Or(m.Kind, Gauge)
	}
}

// Declared reports whether a profile or the config says what the metric measures, so that this is no guess.
func (m Meaning) Declared() bool {
	return m.Profile != "" || m.Stated.Measures != "" || m.Stated.Healthy != nil || m.Stated.Causes.Any()
}

// Due reports whether the metric is known to be a level that a working line has at all times, as the quality of a call is not.
func (m Meaning) Due() bool {
	if m.Optional || m.OnChange || m.Ignore {
		return false
	}
	switch m.Measures {
	case Decibels, Power:
		return true
	case "", Code:
		return m.Kind == Gauge && (m.Declared() || m.Stated.Kind == Gauge && m.Key != "")
	}
	return false // Links, probes and delays stand in for each other, and errors may be sent only when there are any.
}

// Settled reports whether no samples can change the metric's kind. Some pollers send a count for each poll
// under the name of a profile's counter, so there the kind is only what is expected.
func (m Meaning) Settled() bool {
	return m.Kind == Gauge || m.Kind == Counter && (m.Stated.Kind == Counter || m.Restarts > 0 || m.Limit != nil)
}

// usualDistance is how much further a line may be from one collector than from another, in seconds of round trip.
const usualDistance = 0.05

// aroundTheEarth is about the round trip between opposite sides of it, by cable.
const aroundTheEarth = 0.3

// Local reports whether the metric's level may depend on who measures it. What a line's own equipment reports does not.
func (m Meaning) Local() bool {
	unknown := !m.Declared() && m.Measures == "" && m.Bad != Low && !m.LikelyCounter
	return m.Distance.Stated || m.Measures == Delay || m.Measures.Probes() || unknown
}

// Allowance returns how far another collector's level may be from this one by distance alone, in the metric's units.
func (m Meaning) Allowance(level float64) float64 {
	switch {
	case m.Distance.Stated:
		return m.Distance.At(level)
	case m.Measures != Delay:
		return 0
	case m.Scale == 0: // Its unit is not known.
		return math.Abs(level)
	}
	return usualDistance / m.Scale
}

// Farthest returns a rise that no distance explains, in the metric's units. It is known only for a delay.
func (m Meaning) Farthest(level float64) float64 {
	if m.Measures != Delay || m.Scale == 0 {
		return math.Inf(1)
	}
	return max(aroundTheEarth/m.Scale, 2*m.Allowance(level))
}

// Origin says where the meaning comes from.
func (m Meaning) Origin() string {
	switch {
	case m.Key != "" && m.Profile != "":
		return "config and profile " + m.Profile
	case m.Profile != "" && (!m.Stated.Ignore || !m.Ignore):
		return "profile " + m.Profile
	case m.Stated.Ignore || m.Declared() || m.Stated.Bad != "" && m.Stated.Kind != "" && m.Stated.Kind != Auto:
		return "config"
	case m.Key != "":
		return "config and guess"
	}
	return "guess"
}

// String describes the meaning in the config's own keys.
func (m Meaning) String() string {
	if m.Ignore {
		return "ignore: true"
	}
	var keys []string
	add := func(key string, value any, has bool) {
		if has {
			keys = append(keys, fmt.Sprint(key, ": ", value))
		}
	}
	add("measures", m.Measures, m.Measures != "")
	add("healthy", strings.ReplaceAll(fmt.Sprint(m.Healthy), " ", ", "), m.Measures == State)
	add("causes", m.Causes, m.Causes.Any())
	if m.Measures == Cause {
		return strings.Join(keys, ", ")
	}
	add("kind", cmp.Or(m.Kind, Auto), m.Measures != State && !m.Measures.Probes())
	add("bad", cmp.Or(m.Bad, Both), m.Measures != State && !m.Measures.Probes())
	add("scale", m.Scale, m.Scale != 0 && m.Measures != Result)
	add("tolerance", m.Tolerance, m.Tolerance.Stated)
	if m.Limit != nil {
		add("limit", *m.Limit, true)
	}
	add("overload", m.Overload, m.Overload != 0)
	add("span", m.Span, m.Span > 0)
	add("restarts", m.Restarts, m.Restarts > 0)
	add("max_age", m.MaxAge, m.MaxAge > 0)
	add("on_change", true, m.OnChange)
	add("optional", true, m.Optional)
	return strings.Join(keys, ", ")
}
