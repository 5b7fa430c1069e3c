package collector

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// maxConnections bounds the files and memory that the feed's port can take.
const maxConnections = 512

// connections makes room for each new connection once there are too many. It closes the oldest
// of the sender that has most, and looks first among those that have not shown the token.
type connections struct {
	mu   sync.Mutex
	open []*connection // oldest first
}

type connection struct {
	net.Conn
	sender   netip.Addr
	admitted bool
}

type connectionKey struct{}

// add is a server's ConnContext.
func (all *connections) add(ctx context.Context, conn net.Conn) context.Context {
	added := &connection{Conn: conn, sender: feed.SenderOf(conn.RemoteAddr().String())}
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.open) == maxConnections {
		at := all.leastWanted()
		socket := all.open[at].Conn
		if secure, ok := socket.(*tls.Conn); ok { // Closing TLS would write, and might block.
			socket = secure.NetConn()
		}
		_ = socket.Close()
		all.open = slices.Delete(all.open, at, at+1)
	}
	all.open = append(all.open, added)
	return context.WithValue(ctx, connectionKey{}, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		added.admitted = true
	})
}

// leastWanted spares a few connections that have not shown the token, since every poller's begins as one.
func (all *connections) leastWanted() int {
	const spared = maxConnections / 8
	strangers := 0
	for _, c := range all.open {
		if !c.admitted {
			strangers++
		}
	}
	amongAdmitted, counts, most := strangers <= spared, map[netip.Addr]int{}, 0
	for _, c := range all.open {
		if c.admitted == amongAdmitted {
			counts[c.sender]++
			most = max(most, counts[c.sender])
		}
	}
	return slices.IndexFunc(all.open, func(c *connection) bool { return c.admitted == amongAdmitted && counts[c.sender] == most })
}

// follow is a server's ConnState.
func (all *connections) follow(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.open = slices.DeleteFunc(all.open, func(c *connection) bool { return c.Conn == conn })
	}
}

// admitting marks the connection of each request that reaches next.
func admitting(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if admit, ok := r.Context().Value(connectionKey{}).(func()); ok {
			admit()
		}
		next.ServeHTTP(w, r)
	})
}
