package collector

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/uplink"
)

// A collector keeps the addresses that its assignments have listed, since all those in its folder may be replaced in time.

const aggregatorsFile = "aggregators.json"

// storedAggregators is the form of aggregatorsFile.
type storedAggregators struct {
	Version int `json:"version"`
	// Addresses are in order of preference.
	Addresses []string `json:"addresses"`
}

// recallAggregators adds the aggregators last heard of to the seeds. Those of the memo count only if there is no file of them.
func (c *Collector) recallAggregators(config *uplink.Config, old memo) error {
	stored, err := readJSON[storedAggregators](c.disk, aggregatorsFile, 1)
	known := stored.Addresses
	if known == nil {
		known = old.Aggregators
	}
	config.Seeds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(config.Seeds, known))))
	if len(known) > 0 {
		config.First = known[0]
	}
	return c.disk.setAside(aggregatorsFile, err, c.logger)
}

// noteAggregators never waits for the disk. Only one goroutine calls it.
func (c *Collector) noteAggregators(addresses []string) {
	select {
	case <-c.unsavedAggregators:
	default:
	}
	c.unsavedAggregators <- addresses
}

// keepAggregators saves each new list at once, until ctx ends. The last of the old ones may be about to leave.
func (c *Collector) keepAggregators(ctx context.Context) {
	for saved := []string(nil); ; {
		select {
		case <-ctx.Done():
			return
		case addresses := <-c.unsavedAggregators:
			if slices.Equal(addresses, saved) {
				continue
			}
			if err := c.saveAggregators(addresses); err != nil {
				c.logger.Warn("cannot save the aggregators' addresses: copy the new cluster.json here before a restart", "error", err)
				continue
			}
			saved = addresses
		}
	}
}

func (c *Collector) saveAggregators(addresses []string) error {
	text, _ := json.Marshal(storedAggregators{1, addresses}) // This type always encodes.
	return c.disk.write(aggregatorsFile, text)
}
