package client

import "context"

// Policy is the carrier's rules for pages and tickets.
type Policy struct {
	// Text is its YAML, which is empty if there is none.
	Text string `json:"text"`
	// Set says who last set or removed it.
	Set *Stamp `json:"set,omitempty"`
	// UnknownLabels are those that it names, and the inventory lacks.
	UnknownLabels []string `json:"unknown_labels,omitempty"`
}

// Policy returns the one in force.
func (c *Client) Policy(ctx context.Context) (Policy, error) {
	return get[Policy](ctx, c, "/v1/policy")
}

// SetPolicy replaces it. An empty text removes it. It needs an operator.
func (c *Client) SetPolicy(ctx context.Context, text string) (Policy, error) {
	return post[Policy](ctx, c, "/v1/policy", map[string]string{"text": text})
}
