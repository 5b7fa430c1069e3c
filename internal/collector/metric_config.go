package collector

import (
	"context"
	"log/slog"
	"strings"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// metricConfigFile has the text of the cluster's metric config. Baselines must be loaded
// under the config that they were learnt under, and that is before any aggregator has answered.
const metricConfigFile = "cluster-config.yaml"

// withSavedMetricConfig completes a config with the one that the cluster last gave, and names the one in use.
func withSavedMetricConfig(config Config, logger *slog.Logger) (_ Config, inUse string, _ error) {
	data := disk(config.Data)
	text, err := data.read(metricConfigFile)
	test, unreadable := detect.ParseConfig(text)
	if len(text) > 0 && unreadable != nil { // The cluster sends it again.
		text, err = nil, data.setAside(metricConfigFile, errDamaged, logger)
	}
	if config.Uplink.ConfigID = wire.ConfigID(string(text)); config.LocalTest {
		return config, wire.LocalConfig, nil
	}
	if len(text) > 0 {
		config.Test = test
	}
	return config, config.Uplink.ConfigID, err
}

// followMetricConfigs takes each new one until ctx ends. It runs apart from the reports, which a slow disk must not hold up.
func (c *Collector) followMetricConfigs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case text := <-c.uplink.MetricConfigs():
			c.takeMetricConfig(text)
			c.relays.Reconfigured()
		}
	}
}

// takeMetricConfig saves the cluster's config even under a local one, for the day when that is taken away.
func (c *Collector) takeMetricConfig(text string) {
	id := wire.ConfigID(text)
	test, err := detect.ParseConfig([]byte(text))
	understood := err == nil
	if understood {
		err = c.disk.write(metricConfigFile, []byte(text))
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.config.LocalTest {
		c.logger.Info("--config overrides the cluster's metric config", "config", id)
	} else if understood {
		c.reconfigure(test)
		c.about.Config = id
		c.logger.Info("using the cluster's metric config", "config", id)
	}
	if c.about.ConfigError = ""; err != nil {
		c.about.ConfigError = strings.Join(strings.Fields(err.Error()), " ")
		c.logger.Error("cannot read or save the cluster's metric config", "config", id, "in_use", c.about.Config, "error", err)
	}
	c.uplink.SetAbout(c.about)
}

// reconfigure has the memory start over as it does after a restart. So a series that has lost its baseline is
// held against its anchor, and no faulty line reads healthy until what was blamed is calm. The caller holds the lock.
func (c *Collector) reconfigure(test detect.Config) {
	c.detector.Reconfigure(test)
	c.probing.Store(new(detect.ProbingOf(test)))
	c.generation++
	c.configured = c.generation

	c.memory = c.memory.Reconfigured()
	if a := c.lineTable.assignment; a != nil {
		open := a.Schedule().LastClosed(c.now()) + 1
		c.memory.Rewind(open, c.now())
		c.askForAnchors(open, c.news())
	}
}
