package profile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"time"

	"go.yaml.in/yaml/v3"
)

// Config is what an operator says of the metrics. The zero value leaves them to the shipped profiles and the guesses.
type Config struct {
	Version int `yaml:"version"`
	// Metrics is keyed by name, or by a pattern as in path.Match. The longest pattern that matches applies.
	Metrics map[string]Metric `yaml:"metrics"`
	// Others applies to each metric that Metrics does not name.
	Others Metric `yaml:"others"`
	// Labels identify the series of every metric, and Replicas are patterns for those that name a poller. Both add to the shipped ones.
	Labels   []string `yaml:"labels"`
	Replicas []string `yaml:"replicas"`
	// AcceptAfter is how long a change alerts before it becomes the baseline. Zero is for ever.
	AcceptAfter time.Duration `yaml:"accept_after"`
	// PingLimit is how many pings a second the modems answer, where the inventory does not say. Zero has the collector find out.
	PingLimit float64 `yaml:"ping_limit"`
}

const configVersion = 1

// Parse reads a YAML or JSON config. It refuses unknown keys and values.
func Parse(data []byte) (Config, error) {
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
	if !(c.PingLimit == 0 || c.PingLimit >= 0.01 && c.PingLimit <= 1e9) {
		return fmt.Errorf("ping_limit is %g: use the pings a second that the modems answer, from 0.01 up", c.PingLimit)
	}
	for name, metric := range c.Metrics {
		_, badPattern := path.Match(name, "")
		if err := cmp.Or(metric.check(), badPattern); err != nil {
			return fmt.Errorf("metric %q: %w", name, err)
		}
	}
	for _, pattern := range c.Replicas {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("replicas: %q: %w", pattern, err)
		}
	}
	if err := c.Others.check(); err != nil {
		return fmt.Errorf("others: %w", err)
	}
	return nil
}

// entry returns what the config says of a metric, and under which name or pattern. With none, that is Others.
func (c Config) entry(name string) (_ Metric, key string) {
	if m, ok := c.Metrics[name]; ok {
		return m, name
	}
	for pattern := range c.Metrics {
		if ok, _ := path.Match(pattern, name); ok && (len(pattern) > len(key) || len(pattern) == len(key) && pattern < key) {
			key = pattern
		}
	}
	if key == "" {
		return c.Others, ""
	}
	return c.Metrics[key], key
}
