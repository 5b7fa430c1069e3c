package client

import (
	"context"
	"fmt"
)

// Off returns the lines that most of their committee called off in a window. They are neither faulty, healthy nor blind.
func (c *Client) Off(ctx context.Context, number int64) (BlindLines, error) {
	return get[BlindLines](ctx, c, fmt.Sprintf("/v1/windows/%d/off", number))
}
