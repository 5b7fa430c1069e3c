package client

import (
	"context"
	"fmt"
)

// Off returns the lines that most of their committee called off in a window. They are neither faulty, healthy nor blind.
func (c *Client) Off(ctx context.Context, number int64) (BlindLines, error) {
	return get[BlindLines](ctx, c, fmt.Sprintf("/v1/windows/%d/off", number))
}

// PlaceAlerts are a window's alerts on whole ports and nodes. They are decided with its set, and never change.
type PlaceAlerts struct {
	Window int64        `json:"window"`
	Places []PlaceAlert `json:"places"`
}

// PlaceAlert is a port or a node whose lines are worse, taken together.
type PlaceAlert struct {
	// Level is "port" or "node". Name joins those of Region, Node and Port that are not empty, with slashes.
	Level  string `json:"level"`
	Name   string `json:"name"`
	Region string `json:"region"`
	Node   string `json:"node"`
	Port   string `json:"port"`
	// Trouble is "degraded", or "dead" if none of its lines answers. A place can be listed with both.
	Trouble string `json:"trouble"`
	// E is the strength of the evidence, as in an Alert.
	E uint64 `json:"e"`
}

// Places returns a window's alerts on ports and nodes.
func (c *Client) Places(ctx context.Context, number int64) (PlaceAlerts, error) {
	return get[PlaceAlerts](ctx, c, fmt.Sprintf("/v1/windows/%d/places", number))
}
