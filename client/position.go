package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"
)

// PositionHeader carries a position in the cluster's log. Answers about the present
// have one. A change that has one is refused with 412 if a newer change has overtaken it.
const PositionHeader = "Quorvet-Position"

// FirstPositionHeader carries, when a change is sent again after a 412, the position of its first try.
// An edit of the inventory then leaves alone what newer edits have set, so that it is not overtaken for ever.
const FirstPositionHeader = "Quorvet-First-Position"

// KeyHeader carries any text that is unique to one note or silence. However often a request with
// that key is sent, it takes effect once. The same words under another key are another request.
const KeyHeader = "Idempotency-Key"

// Position is the answer of /v1/position.
type Position struct {
	Position string `json:"position"`
}

// mostOvertakes is how often a change goes behind other operators' before it gives up.
const mostOvertakes = 50

type beganKey struct{}

// Begin returns a context in which a change counts as sent now, however much later it is. Use it before a dry run of a
// list of lines, so that the list itself undoes no edit that comes meanwhile.
func (c *Client) Begin(ctx context.Context) (context.Context, error) {
	present, err := get[Position](ctx, c, "/v1/position")
	return context.WithValue(ctx, beganKey{}, present.Position), err
}

// change sends a change with the present position, so that it can do no harm
// if it is held up and arrives after a newer one.
func (c *Client) change(ctx context.Context, r request) ([]byte, error) {
	for overtakes := 1; ; overtakes++ {
		present, err := get[Position](ctx, c, "/v1/position")
		if err != nil {
			return nil, err
		}
		r.position = present.Position
		if began, _ := ctx.Value(beganKey{}).(string); began != "" && overtakes == 1 {
			r.position = began
		}
		body, err := c.write(ctx, r)
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != http.StatusPreconditionFailed || overtakes == mostOvertakes {
			return body, err
		}
		r.firstPosition = cmp.Or(r.firstPosition, r.position)
		select {
		case <-ctx.Done():
		case <-time.After(rand.N(retryAfter)):
		}
	}
}
