package detect

import "github.com/quorvet/quorvet/internal/collector/profile"

// The test's config is the profile package's. These are its names for those who only run the test.
type (
	// Config describes the metrics.
	Config = profile.Config
	// MetricConfig describes one.
	MetricConfig = profile.Metric
	// Kind says how its samples are read.
	Kind = profile.Kind
	// Direction says which way is bad.
	Direction = profile.Direction
	// Tolerance is the largest change that does no harm.
	Tolerance = profile.Tolerance
)

// The kinds and the directions.
const (
	Auto, Gauge, Counter = profile.Auto, profile.Gauge, profile.Counter
	Both, High, Low      = profile.Both, profile.High, profile.Low
)

// ParseConfig reads a config's YAML.
func ParseConfig(data []byte) (Config, error) { return profile.Parse(data) }
