package client

import "context"

// MetricConfig is a collectors' config that is set through the cluster.
type MetricConfig struct {
	// Region is that of the lines to which it applies. It is empty for the fleet's.
	Region string `json:"region,omitempty"`
	// ID is what the list of collectors shows: the first 12 digits of the text's SHA-256.
	ID   string `json:"id"`
	Text string `json:"text"`
	Stamp
}

// MetricConfigs returns those that are set, the fleet's first. It needs an operator.
func (c *Client) MetricConfigs(ctx context.Context) ([]MetricConfig, error) {
	page, err := get[Page[MetricConfig]](ctx, c, "/v1/metric-configs")
	return page.Items, err
}

// SetMetricConfig replaces a region's config, or with no region the fleet's. An empty text removes it. It needs an operator.
func (c *Client) SetMetricConfig(ctx context.Context, region, text string) (MetricConfig, error) {
	return post[MetricConfig](ctx, c, "/v1/metric-configs", map[string]string{"region": region, "text": text})
}
