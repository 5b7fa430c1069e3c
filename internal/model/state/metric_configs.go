package state

import (
	"maps"

	"github.com/quorvet/quorvet/internal/model/wire"
)

var metricConfigCommands = []func() Command{func() Command { return new(SetMetricConfig) }}

// keyMetricConfigs is apart from the setup, which is written again for every edit of the inventory.
var keyMetricConfigs = []byte("metric-configs")

// MetricConfig is a collectors' config that an operator has set. The state does not read its text.
type MetricConfig struct {
	ID   string `json:"id"`
	Text string `json:"text"`
	Mark
}

// MetricConfigs is by region. The fleet's has the empty one.
type MetricConfigs map[string]MetricConfig

// MetricConfigOf returns a collector's config. It goes by the region of its lines, and not by
// where the collector stands, since all the members of a committee must test alike.
func (h *Head) MetricConfigOf(collector uint32) MetricConfig {
	if len(h.MetricConfigs) > 0 {
		for _, region := range []string{h.regionTestedBy(collector), ""} {
			if config, set := h.MetricConfigs[region]; set {
				return config
			}
		}
	}
	return MetricConfig{ID: wire.DefaultConfig}
}

// regionTestedBy falls back on the lines for which a collector is warming up.
func (h *Head) regionTestedBy(collector uint32) string {
	for _, active := range []*ActiveEpoch{h.Current, h.Next} {
		if active == nil {
			continue
		}
		if committee, _, seated := active.Seat(collector); seated && len(active.Committees[committee].Lines) > 0 {
			return active.Committees[committee].Region
		}
	}
	return ""
}

// SetMetricConfig replaces the config of a region, or of the fleet. An empty text removes it.
type SetMetricConfig struct {
	Region string `json:"region,omitempty"`
	Text   string `json:"text"`
	Mark
}

// Kind implements Command.
func (*SetMetricConfig) Kind() Kind { return 1970 }

func (s *SetMetricConfig) apply(c *change) ([]byte, error) {
	configs := MetricConfigs{}
	maps.Copy(configs, c.head.MetricConfigs)
	if delete(configs, s.Region); s.Text != "" {
		configs[s.Region] = MetricConfig{wire.ConfigID(s.Text), s.Text, s.Mark}
	}
	c.head.MetricConfigs = configs
	return nil, c.save(keyMetricConfigs, configs)
}
