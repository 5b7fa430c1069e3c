package client

import "context"

// Acceptance names lines that have changed for good, and harmlessly.
type Acceptance struct {
	Lines  []string `json:"lines"`
	Reason string   `json:"reason,omitempty"`
}

// Accept makes the lines' collectors learn afresh each metric of theirs that is
// alerting. It needs an operator's token.
func (c *Client) Accept(ctx context.Context, a Acceptance) error {
	_, err := post[struct{}](ctx, c, "/v1/accept", a)
	return err
}
