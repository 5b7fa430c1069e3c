package client

import "context"

// A Relay takes a poller's samples of some nodes, and feeds their lines' collectors.
type Relay struct {
	Name string `json:"name"`
	// Address is where collectors reach it.
	Address string `json:"address"`
	// Poller names what writes to it. Relays that name none count as one source.
	Poller string   `json:"poller,omitempty"`
	Nodes  []string `json:"nodes"`
}

// RelayStatus is a relay, with what the cluster knows of it.
type RelayStatus struct {
	Relay
	// State is not_joined, joined or revoked.
	State string `json:"state"`
	Lines int    `json:"lines"`
}

// Relays is the table of them.
type Relays struct {
	Items []RelayStatus `json:"items"`
	// Set says who last set it.
	Set *Stamp `json:"set,omitempty"`
	// UnknownNodes are those that it names, and no line is on.
	UnknownNodes []string `json:"unknown_nodes,omitempty"`
}

// Relays returns the table.
func (c *Client) Relays(ctx context.Context) (Relays, error) {
	return get[Relays](ctx, c, "/v1/relays")
}

// SetRelays replaces it. It needs an operator.
func (c *Client) SetRelays(ctx context.Context, all []Relay) (Relays, error) {
	return post[Relays](ctx, c, "/v1/relays", map[string][]Relay{"relays": append([]Relay{}, all...)})
}

// A SourceCount says how many lines have some number of independent sources. Kafka is one, and so are relays with one poller.
// A collector that reads from neither is taken to measure by itself.
type SourceCount struct {
	Sources int `json:"sources"`
	Lines   int `json:"lines"`
}
