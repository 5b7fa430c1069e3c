package profile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"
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
	return parse(data, func(c Config, name string) Direction { return c.Of(name, 0).Bad })
}

// Check says what Parse would refuse.
func Check(data []byte) error {
	_, err := Parse(data)
	return err
}

// parse takes a function that gives the bad direction of a metric whose entry states none.
func parse(data []byte, implied func(Config, string) Direction) (Config, error) {
	var c Config
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	err := decoder.Decode(&c)
	if err == nil || errors.Is(err, io.EOF) {
		err = refuseMore(decoder)
	}
	lines := keyLines{data, map[string]string{}}
	if err == nil {
		err = c.expand(lines)
	}
	if err == nil {
		err = c.check(implied, lines)
	}
	if err != nil {
		return Config{}, fmt.Errorf("metrics config: %w", err)
	}
	return c, nil
}

// mostNames bounds what the keys of a config may stand for.
const mostNames = 100_000

// choices are the braces of a key such as "if{In,Out}Errors". Those of "snr{way=up}" are part of a name.
var choices = regexp.MustCompile(`\{[^{}=]*,[^{}=]*\}`)

// expand gives each name that a key stands for an entry of its own, unless it has one.
func (c Config) expand(lines keyLines) error {
	keys := slices.Sorted(maps.Keys(c.Metrics))
	for i := 0; i < len(keys); i++ {
		key, at := keys[i], choices.FindStringIndex(keys[i])
		if at == nil {
			continue
		}
		for choice := range strings.SplitSeq(key[at[0]+1:at[1]-1], ",") {
			name := key[:at[0]] + strings.TrimSpace(choice) + key[at[1]:]
			if _, has := c.Metrics[name]; !has {
				c.Metrics[name], keys = c.Metrics[key], append(keys, name)
				lines.written[name] = cmp.Or(lines.written[key], key)
			}
		}
		if delete(c.Metrics, key); len(keys) > mostNames {
			return fmt.Errorf("line %d: the keys stand for over %d names", lines.ofMetric(key), mostNames)
		}
	}
	return nil
}

func (c Config) check(implied func(Config, string) Direction, lines keyLines) error {
	if c.Version != 0 && c.Version != configVersion {
		return fmt.Errorf("line %d: version %d is unknown: this program reads version %d", lines.of("version"), c.Version, configVersion)
	}
	if c.AcceptAfter < 0 {
		return fmt.Errorf("line %d: accept_after is negative", lines.of("accept_after"))
	}
	if !(c.PingLimit == 0 || c.PingLimit >= 0.01 && c.PingLimit <= 1e9) {
		return fmt.Errorf("line %d: ping_limit is %g: use the pings a second that the modems answer, from 0.01 up", lines.of("ping_limit"), c.PingLimit)
	}
	for _, name := range slices.Sorted(maps.Keys(c.Metrics)) {
		metric := c.Metrics[name]
		_, badPattern := path.Match(name, "")
		if metric.Limit != nil && metric.Bad == "" && !strings.ContainsAny(name, "*?") {
			metric.Bad = implied(c, name)
		}
		if err := cmp.Or(metric.check(), badPattern); err != nil {
			return fmt.Errorf("line %d: metric %q: %w", lines.ofMetric(name), name, err)
		}
	}
	for _, pattern := range c.Replicas {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("line %d: replicas: %q: %w", lines.of("replicas"), pattern, err)
		}
	}
	if err := c.Others.check(); err != nil {
		return fmt.Errorf("line %d: others: %w", lines.of("others"), err)
	}
	return nil
}

// entry returns what the config says of a metric, and under which name or pattern. With none, that is Others.
func (c Config) entry(name string) (_ Metric, key string) {
	if m, ok := c.Metrics[name]; ok {
		return m, name
	}
	best := 0
	for pattern := range c.Metrics {
		if fit := fitOf(pattern, name); fit > best || fit == best && pattern < key {
			key, best = pattern, fit
		}
	}
	if key == "" {
		return c.Others, ""
	}
	return c.Metrics[key], key
}

// fitOf says how closely a key fits a name, or returns 0. Its dots may stand for underscores, into which those of OTLP's names are turned.
func fitOf(key, name string) int {
	for _, pattern := range []string{key, strings.ReplaceAll(key, ".", "_")} {
		if pattern == name {
			return math.MaxInt
		}
		if ok, _ := path.Match(pattern, name); ok {
			return len(key)
		}
	}
	return 0
}

// entryOf returns what the config says of a declared metric under its profile's name for it, which stands for all its spellings.
func (c Config) entryOf(d declaration) (_ Metric, key string) {
	for name := range c.Metrics {
		if Fold(name) == d.name && !strings.ContainsAny(name, "*?") && (key == "" || name < key) {
			key = name
		}
	}
	if key == "" || c.Others.Ignore { // Then only what is named exactly is tested.
		return c.Others, ""
	}
	return c.Metrics[key], key
}
