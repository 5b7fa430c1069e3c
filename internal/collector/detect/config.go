package detect

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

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

// MetricConfig describes one metric.
type MetricConfig struct {
	Kind   Kind      `yaml:"kind"`
	Bad    Direction `yaml:"bad"`
	Ignore bool      `yaml:"ignore"`

	Tolerance Tolerance `yaml:"tolerance"`
	// Limit is a value past which, in the bad direction, a sample is bad whatever the baseline.
	Limit *float64 `yaml:"limit"`
	// Allowed is the share of a healthy line's samples that may be bad, and Burst how long they last on average.
	Allowed Share         `yaml:"allowed"`
	Burst   time.Duration `yaml:"burst"`
}

// Config describes the metrics. The zero value tests every metric in both directions.
type Config struct {
	Version int `yaml:"version"`
	// Metrics is keyed by name, or by a pattern as in path.Match. The longest pattern that matches applies.
	Metrics map[string]MetricConfig `yaml:"metrics"`
	// Others applies to each metric that Metrics does not name.
	Others MetricConfig `yaml:"others"`
	// AcceptAfter is how long a change alerts before it becomes the baseline. Zero is for ever.
	AcceptAfter time.Duration `yaml:"accept_after"`
}

const configVersion = 1

// ParseConfig reads a YAML or JSON config. It refuses unknown keys and values.
func ParseConfig(data []byte) (Config, error) {
	var c Config
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	err := decoder.Decode(&c)
	if err == nil || errors.Is(err, io.EOF) {
		err = c.check()
	}
	if err != nil {
		return Config{}, fmt.Errorf("metrics config: %w", err)
	}
	return c, nil
}

func (c Config) check() error {
	if c.Version != 0 && c.Version != configVersion {
		return fmt.Errorf("version %d is unknown: this program reads version %d", c.Version, configVersion)
	}
	if c.AcceptAfter < 0 {
		return errors.New("accept_after is negative")
	}
	for name, metric := range c.Metrics {
		_, badPattern := path.Match(name, "")
		if err := cmp.Or(metric.check(), badPattern); err != nil {
			return fmt.Errorf("metric %q: %w", name, err)
		}
	}
	if err := c.Others.check(); err != nil {
		return fmt.Errorf("others: %w", err)
	}
	return nil
}

func (m MetricConfig) check() error {
	switch m.Kind {
	case "", Auto, Gauge, Counter:
	default:
		return fmt.Errorf("kind is %q: use gauge, counter or auto", m.Kind)
	}
	switch m.Bad {
	case "", Both, High, Low:
	default:
		return fmt.Errorf("bad is %q: use high, low or both", m.Bad)
	}
	switch {
	case m.Limit != nil && m.Bad != High && m.Bad != Low:
		return errors.New("a limit needs a direction: add bad: high or bad: low")
	case m.Limit != nil && !(math.Abs(*m.Limit) <= MaxValue):
		return fmt.Errorf("limit is %g: use a finite number", *m.Limit)
	case m.Burst < 0:
		return errors.New("burst is negative")
	}
	return nil
}

// of returns the settings for a metric, and whether the config names it exactly.
func (c Config) of(name, stem string) (MetricConfig, bool) {
	if m, ok := c.Metrics[name]; ok {
		return m, true
	}
	best := ""
	for pattern := range c.Metrics {
		if ok, _ := path.Match(pattern, name); ok && (len(pattern) > len(best) || len(pattern) == len(best) && pattern < best) {
			best = pattern
		}
	}
	if best != "" {
		return c.Metrics[best], false
	}
	if clockName.MatchString(stem) && !strings.Contains(strings.ToLower(name), "since") {
		return MetricConfig{Ignore: true}, false
	}
	return c.Others, false
}
