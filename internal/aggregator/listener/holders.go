package listener

import (
	"slices"
	"sync/atomic"
	"time"
)

// A connection belongs to the first valid token that it carries. A token that has too many makes room
// for a new one among its own, so it cannot use up the memory or the files that collectors need.

// maxPerToken is how many connections a token may hold. That is more than the requests that the API lets it have under way.
const maxPerToken = 5000

// usage says how a token uses a connection.
type usage struct {
	// holder is empty until a request is trusted. connections.mu guards it.
	holder string
	// requests counts those under way, and usedAt is when the last ended, in Unix nanoseconds.
	requests atomic.Int32
	usedAt   atomic.Int64
}

func (u *usage) endRequest() {
	u.usedAt.Store(time.Now().UnixNano())
	u.requests.Add(-1)
}

// trust counts a connection among a token's, in place of the unauthenticated callers'.
func (g *connections) trust(c *conn, holder string) (wasUnauthenticated bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, open := g.open[c]; open && c.holder == "" {
		g.makeRoomFor(holder)
		c.holder, g.holders[holder] = holder, append(g.holders[holder], c)
	}
	return g.know(c)
}

// makeRoomFor closes the connection that has been idle for longest, or if it must the oldest. It needs g.mu.
func (g *connections) makeRoomFor(holder string) {
	held := g.holders[holder]
	if len(held) < min(maxPerToken, g.sockets.capacity/2) {
		return
	}
	var stalest *conn
	for _, c := range held {
		if c.requests.Load() == 0 && (stalest == nil || c.usedAt.Load() < stalest.usedAt.Load()) {
			stalest = c
		}
	}
	if stalest != nil {
		g.expel(stalest)
	} else if len(held) >= maxPerToken {
		g.expel(held[0])
	}
}

// release takes a connection from its token's. It needs g.mu.
func (g *connections) release(c *conn) {
	if left := slices.DeleteFunc(g.holders[c.holder], func(other *conn) bool { return other == c }); len(left) > 0 {
		g.holders[c.holder] = left
	} else {
		delete(g.holders, c.holder)
	}
}
