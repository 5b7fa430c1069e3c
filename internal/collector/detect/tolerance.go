package detect

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// These apply where no tolerance is stated.
const (
	defaultTolerance = 0.1 // of the level
	defaultDecibels  = 2
	errorsTolerance  = 3 // times the level
	// probeSlack is for the delays of a probe's own host, in seconds.
	probeSlack = 0.01
	// impulseRate is how many errors a second an appliance may cause while it runs.
	impulseRate = 10
)

// A quantity is what a metric's name says that it measures, which says how far a healthy line may move.
type quantity uint8

const (
	unknown quantity = iota
	usage
	decibels
	delay
	// The rest count errors.
	failures
	impulses
	corrections
)

func quantityOf(name string, bad Direction) quantity {
	switch errors := bad == High && errorName.MatchString(name); {
	case decibelName.MatchString(name):
		return decibels
	case errors && correctedName.MatchString(name):
		return corrections
	case errors && impulseName.MatchString(name):
		return impulses
	case errors:
		return failures
	case delayName.MatchString(name):
		return delay
	case usageName.MatchString(name):
		return usage
	}
	return unknown
}

func (m *metric) errors() bool { return m.quantity >= failures }

// stated reports whether the config or the name says how far a healthy line may move.
func (m *metric) stated() bool { return m.config.Tolerance.Stated || m.errors() || m.role != noRole }

// tolerance returns the largest move from a level that is never a fault.
func (m *metric) tolerance(level float64) float64 {
	switch t := m.config.Tolerance; {
	case t.Percent:
		return t.Size / 100 * math.Abs(level)
	case t.Stated:
		return t.Size
	case strings.Contains(m.name, probeDuration):
		return max(level/2, probeSlack)
	case m.quantity == decibels:
		return defaultDecibels
	case m.role != noRole:
		return grossLoss / m.role.failure(1)
	case m.quantity == corrections:
		return 9 * math.Abs(level)
	case m.errors():
		return errorsTolerance * math.Abs(level)
	}
	return defaultTolerance * math.Abs(level)
}

// passing returns the largest rise that a healthy series may make for a spell, as it does during a download or while a motor runs.
func (m *metric) passing(s *series) float64 {
	switch {
	case m.config.Tolerance.Stated:
	case m.quantity == delay:
		return s.Baseline.Level
	case m.quantity < impulses || s.Baseline.Rate.steady(m):
	case s.Reader.Counter:
		return impulseRate
	case !s.Baseline.Fractional:
		return impulseRate * float64(s.Reader.Interval) / 1e9
	}
	return 0
}

// A Tolerance is the largest change in a metric that does no harm. The zero value is no statement.
type Tolerance struct {
	Stated bool
	// Size is in the metric's units, or in percent of the line's level.
	Size    float64
	Percent bool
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
