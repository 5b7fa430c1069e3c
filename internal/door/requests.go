package door

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// strangerTimeout is how long a request that proves no identity may take, both ways.
const strangerTimeout = 10 * time.Second

// strangerCost is the price of such a request. The dearest is for the metrics.
const strangerCost = time.Millisecond

type connKey struct{}

// WithConn is the ConnContext of an http.Server whose handler uses Screen or Spend.
func WithConn(ctx context.Context, secure net.Conn) context.Context {
	if t, ok := secure.(*tls.Conn); ok {
		return context.WithValue(ctx, connKey{}, t.NetConn())
	}
	return ctx
}

// Screen exempts a connection from the limits on strangers once a request on it
// is trusted. It meters all other requests by address, or one open connection
// could take the processor from the windows.
func Screen(trusted func(*http.Request) bool, refused func(reason string), next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch c := r.Context().Value(connKey{}).(*conn); {
		case trusted(r):
			c.tariff.Store(nil)
			if c.guests.trust(c) {
				c.guests.settle(c.debtor, true)
			}
		case !c.guests.request(c.source) || c.spend(strangerCost) != nil:
			refused("requests")
			c.Close()
			return
		default:
			controller, deadline := http.NewResponseController(w), time.Now().Add(strangerTimeout)
			_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline)
		}
		next.ServeHTTP(w, r)
	})
}
