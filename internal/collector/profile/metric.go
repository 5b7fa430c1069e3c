// Package profile says what a metric means: its kind, its bad direction, its unit, and the labels that tell its series apart.
//
// Three things can say so, and the first that speaks wins, key by key: the operator's config (config.go),
// a shipped profile (shipped.go, and the YAML in shipped/), and a guess from the name (guess.go).
//
// Some pollers convert a value and keep its name. So a loss that should run to 1 is read as a percentage once any line gives
// more. A level in parts of a decibel is read as whole decibels while it is too small on every line. A counter that falls as
// often as it rises is read as a count for each poll.
package profile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// MaxValue is the largest size of a sample, or of a number in a config.
const MaxValue = 1e30

// LongestAge is the oldest that any sample may be when it arrives.
const LongestAge = time.Hour

// Kind says how a metric's samples are read.
type Kind string

// The kinds of metric. The zero value is Auto.
const (
	// Auto tells counters from gauges by how their values move.
	Auto Kind = "auto"
	// Gauge is a reading that stands by itself, including a count for each poll.
	Gauge Kind = "gauge"
	// Counter is a running total, of which the rate is tested.
	Counter Kind = "counter"
)

// Direction says which way a metric moves when a line is in trouble.
type Direction string

// The bad directions. The zero value is Both, unless the metric's name says which.
const (
	Both Direction = "both"
	High Direction = "high"
	Low  Direction = "low"
)

// A Measure is what a metric measures. It brings a direction and a tolerance.
type Measure string

// The measures. The zero value is a level of which nothing more is known.
const (
	State       Measure = "state"       // a code or a word, of which only the healthy ones are no fault
	Code        Measure = "code"        // a state whose healthy code is not known, so that any change is a fault
	Cause       Measure = "cause"       // why a line last went down; it is not tested
	Success     Measure = "success"     // 1 for a probe that was answered, and 0 for one that was not
	Loss        Measure = "loss"        // the share of probes lost
	Result      Measure = "result"      // 0 for a probe that was answered, and any other code for one that was not
	PollError   Measure = "poll_error"  // 0 unless the poller could not probe
	Delay       Measure = "delay"       // its scale is in seconds
	Decibels    Measure = "decibels"    // its scale is in dB
	Power       Measure = "power"       // light or a signal in watts, or any part of one
	Usage       Measure = "usage"       // a count of calls or users, which may grow from nothing
	Traffic     Measure = "traffic"     // octets or packets
	Failures    Measure = "failures"    // drops, timeouts or errored seconds
	Errors      Measure = "errors"      // those that impulse noise causes, in bursts
	Corrections Measure = "corrections" // errors that did no harm
)

var measures = []Measure{State, Code, Cause, Success, Loss, Result, PollError, Delay, Decibels, Power, Usage, Traffic, Failures, Errors, Corrections}

// Probes reports whether a measure is a probe's outcome.
func (m Measure) Probes() bool { return m == Success || m == Loss || m == Result }

// A Metric is what a config or a profile says of one metric. docs/reference/metrics.md explains each key.
type Metric struct {
	Measures Measure   `yaml:"measures"`
	Kind     Kind      `yaml:"kind"`
	Bad      Direction `yaml:"bad"`
	Ignore   bool      `yaml:"ignore"`
	// Scale is what a value of 1 stands for: so many seconds, decibels, or of all probes.
	Scale float64 `yaml:"scale"`
	// Optional says that a working line may leave it out, so that the line is judged without it.
	Optional bool `yaml:"optional"`
	// Signed says that 0 is a level like any other, and not that of a dead line.
	Signed bool `yaml:"signed"`
	// NoReading lists the values that a device sends when it has none.
	NoReading Codes `yaml:"no_reading"`

	Tolerance Tolerance `yaml:"tolerance"`
	// Limit is a value past which, in the bad direction, a sample is bad whatever the baseline.
	Limit *float64 `yaml:"limit"`
	// Overload is a level in decibels past which a rise is a fault too, although the bad direction is low.
	Overload float64 `yaml:"overload"`
	// Allowed is the share of a healthy line's samples that may be bad, and Burst how long they last on average.
	Allowed Share         `yaml:"allowed"`
	Burst   time.Duration `yaml:"burst"`
	// Distance says that the level depends on who measures it, and by how much at most.
	Distance Tolerance `yaml:"distance"`

	// Span is the time over which a counter's rate is taken. Restarts is how often it starts again from zero.
	Span     time.Duration `yaml:"span"`
	Restarts time.Duration `yaml:"restarts"`
	// MaxAge is how old a sample may be when it arrives. Zero leaves that to the pace of the metric's polls.
	MaxAge time.Duration `yaml:"max_age"`

	// States gives the code of each word, and Healthy the codes that are no fault.
	States  map[string]float64 `yaml:"states"`
	Healthy Codes              `yaml:"healthy"`
	Causes  Causes             `yaml:"causes"`
	// OnChange says that a state may be sent only when it changes.
	OnChange bool `yaml:"on_change"`

	// Labels identify its series, besides the common ones. Of an entry such as "ifName|ifIndex", only the first that a series has counts.
	Labels []string `yaml:"labels"`
	// Only drops a series that has one of these labels with another value.
	Only map[string]string `yaml:"only"`
}

func (m Metric) check() error {
	switch {
	case !slices.Contains([]Kind{"", Auto, Gauge, Counter}, m.Kind):
		return fmt.Errorf("kind is %q: use gauge, counter or auto", m.Kind)
	case !slices.Contains([]Direction{"", Both, High, Low}, m.Bad):
		return fmt.Errorf("bad is %q: use high, low or both", m.Bad)
	case m.Measures != "" && !slices.Contains(measures, m.Measures):
		return fmt.Errorf("measures is %q: use one of %v", m.Measures, measures)
	case m.Limit != nil && m.Bad != High && m.Bad != Low:
		return errors.New("a limit needs a direction: add bad: high or bad: low")
	case m.Limit != nil && !(math.Abs(*m.Limit) <= MaxValue):
		return fmt.Errorf("limit is %g: use a finite number", *m.Limit)
	case !(math.Abs(m.Overload) <= MaxValue):
		return fmt.Errorf("overload is %g: use a finite number", m.Overload)
	case m.Scale != 0 && !(m.Scale >= 1e-12 && m.Scale <= 1e12):
		return fmt.Errorf("scale is %g: use a number above 0, such as 0.1 for tenths of a decibel", m.Scale)
	case min(m.Burst, m.Span, m.Restarts) < 0:
		return errors.New("burst, span or restarts is negative")
	case m.MaxAge < 0 || m.MaxAge > LongestAge:
		return fmt.Errorf("max_age is %v: use a time of up to %v, such as 5m", m.MaxAge, LongestAge)
	case (m.Measures == State || m.Measures.Probes()) && (m.Kind == Counter || m.Limit != nil):
		return fmt.Errorf("a metric that measures %s is no counter, and takes no limit", m.Measures)
	}
	for word, code := range m.States {
		if !(math.Abs(code) <= MaxValue) {
			return fmt.Errorf("the state %q is %g: use a finite number", word, code)
		}
	}
	return m.checkCauses()
}

// over returns m, with the keys that it leaves out taken from base.
func (m Metric) over(base Metric) Metric {
	m.Measures, m.Kind, m.Bad = cmp.Or(m.Measures, base.Measures), cmp.Or(m.Kind, base.Kind), cmp.Or(m.Bad, base.Bad)
	m.Scale, m.Tolerance, m.Limit = cmp.Or(m.Scale, base.Scale), cmp.Or(m.Tolerance, base.Tolerance), cmp.Or(m.Limit, base.Limit)
	m.Allowed, m.Burst, m.Distance = cmp.Or(m.Allowed, base.Allowed), cmp.Or(m.Burst, base.Burst), cmp.Or(m.Distance, base.Distance)
	m.Span, m.Restarts, m.OnChange = cmp.Or(m.Span, base.Span), cmp.Or(m.Restarts, base.Restarts), m.OnChange || base.OnChange
	m.Labels, m.Signed, m.Overload = slices.Concat(m.Labels, base.Labels), m.Signed || base.Signed, cmp.Or(m.Overload, base.Overload)
	m.MaxAge = cmp.Or(m.MaxAge, base.MaxAge)
	m.Optional = m.Optional || base.Optional
	if m.NoReading == nil {
		m.NoReading = base.NoReading
	}
	if m.States == nil {
		m.States = base.States
	}
	if m.Healthy == nil {
		m.Healthy = base.Healthy
	}
	if m.Causes.Power == nil && m.Causes.Signal == nil && m.Causes.Hangup == nil && m.Causes.Starting == nil {
		m.Causes = base.Causes
	}
	if m.Only == nil {
		m.Only = base.Only
	}
	return m
}

// rescaled returns m for values on another scale, unless that is 0.
func (m Metric) rescaled(scale float64) Metric {
	if scale != 0 && !m.Tolerance.Percent {
		m.Tolerance.Size *= cmp.Or(m.Scale, scale) / scale
	}
	m.Scale = cmp.Or(scale, m.Scale)
	return m
}

// A Tolerance is the largest change in a metric that does no harm. The zero value is no statement.
type Tolerance struct {
	Stated bool
	// Size is in the metric's units, or in percent of the line's level.
	Size    float64
	Percent bool
}

// At returns the tolerance of a level, in the metric's units.
func (t Tolerance) At(level float64) float64 {
	if t.Percent {
		return t.Size / 100 * math.Abs(level)
	}
	return t.Size
}

func (t Tolerance) String() string {
	if t.Percent {
		return fmt.Sprint(t.Size, "%")
	}
	return fmt.Sprint(t.Size)
}

// UnmarshalYAML reads a number or a percentage.
func (t *Tolerance) UnmarshalYAML(node *yaml.Node) error {
	number, percent := strings.CutSuffix(node.Value, "%")
	size, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err != nil || !(size >= 0 && size <= MaxValue) {
		return fmt.Errorf("line %d: tolerance is %q: use a size of 0 or more with no unit, such as 0.5 or 10%%", node.Line, node.Value)
	}
	*t = Tolerance{Stated: true, Size: size, Percent: percent}
	return nil
}

// Codes are written as one number or a list.
type Codes []float64

// UnmarshalYAML reads them.
func (c *Codes) UnmarshalYAML(node *yaml.Node) error {
	var one float64
	if node.Decode(&one) == nil {
		*c = Codes{one}
	} else if node.Decode((*[]float64)(c)) != nil {
		return fmt.Errorf("line %d: use numbers, such as [1, 5]: `quorvet profiles` lists the code of each word", node.Line)
	}
	return nil
}

// A Share is written as a percentage.
type Share float64

// UnmarshalYAML reads a percentage.
func (s *Share) UnmarshalYAML(node *yaml.Node) error {
	var t Tolerance
	if t.UnmarshalYAML(node) != nil || !t.Percent || t.Size < 1e-13 || t.Size > 50 {
		return fmt.Errorf("line %d: allowed is %q: use a percentage above 0 and up to 50%%, such as 0.1%%", node.Line, node.Value)
	}
	*s = Share(t.Size / 100)
	return nil
}
