package listener

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// unauthenticatedTimeout is how long a request that proves no identity may take, both ways.
const unauthenticatedTimeout = 10 * time.Second

// unauthenticatedCost is the price of such a request. The dearest is for the metrics.
const unauthenticatedCost = time.Millisecond

type connKey struct{}

// WithConn is the ConnContext of an http.Server whose handler uses Screen or Spend.
func WithConn(ctx context.Context, secure net.Conn) context.Context {
	if t, ok := secure.(*tls.Conn); ok {
		if c, ok := t.NetConn().(*conn); ok && c.greeting != nil {
			ctx = c.greeting(ctx)
		}
		return context.WithValue(ctx, connKey{}, t.NetConn())
	}
	return ctx
}

// Screen exempts a connection from the limits on unauthenticated callers once a request on it
// has a valid token, for which holderOf returns a name. It meters all other requests by address,
// or one open connection could take the processor from the windows.
func Screen(holderOf func(*http.Request) string, refused func(reason string), next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch c, holder := r.Context().Value(connKey{}).(*conn), holderOf(r); {
		case holder != "":
			c.tariff.Store(nil)
			c.requests.Add(1)
			defer c.endRequest()
			if c.connections.trust(c, holder) {
				c.connections.chargeHandshake(c.debtor, true)
			}
		case !c.connections.request(c.source) || c.spend(unauthenticatedCost) != nil:
			refused("requests")
			c.Close()
			return
		default:
			controller, deadline := http.NewResponseController(w), time.Now().Add(unauthenticatedTimeout)
			_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline)
		}
		next.ServeHTTP(w, r)
	})
}
