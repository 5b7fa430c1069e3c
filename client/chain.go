package client

import (
	"context"
	"fmt"
	"time"
)

// ChainSpan is what one replica found on walking part of its chain of records.
type ChainSpan struct {
	// From and Through are the windows walked, which may be fewer than asked for.
	From    int64 `json:"from"`
	Through int64 `json:"through"`
	// Windows counts the records. Windows lost in a restore have none.
	Windows int64 `json:"windows"`
	// Previous is the digest that the first record follows, and Digest the last record's.
	Previous string `json:"previous,omitempty"`
	Digest   string `json:"digest,omitempty"`
	// Fold is a hash of every record's summary. Replicas that agree give the same.
	Fold     string         `json:"fold,omitempty"`
	Problems []ChainProblem `json:"problems,omitempty"`
	// Final is the replica's last window with a final late list. Only a walk of those lists gives it.
	Final int64 `json:"final,omitempty"`
}

// ChainProblem is a window that is not as it should be.
type ChainProblem struct {
	Window int64 `json:"window"`
	// Replicas are the addresses of those that have the problem. Verify fills it in.
	Replicas []string `json:"replicas,omitempty"`
	Problem  string   `json:"problem"`
}

// walkWait is how long a replica may take over one span.
const walkWait = 50 * time.Second

// walk has one replica check its records, or its late lists, from one window through another.
func (c *Client) walk(ctx context.Context, address string, from, through int64, contents bool, of chain) (ChainSpan, error) {
	path := fmt.Sprintf("/v1/chain?from=%d&through=%d&contents=%t&late=%t", from, through, contents, of != recordChain)
	if of == addendumChain { // An aggregator of 0.5.0 has none, and walks its late lists again.
		path += "&addenda=true"
	}
	return decode[ChainSpan](c.Pin(address).read(ctx, path, walkWait))
}
