package listener

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestsWithoutATokenAreMeteredByAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, served := newConnections(time.Second, NewSockets()), 0
		handler := Screen(func(r *http.Request) bool { return r.URL.Path == "/trusted" }, func(string) {},
			http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served++ }))
		// loop makes requests on a new connection until it is closed, and counts those served.
		loop := func(host byte, path string, most int) int {
			c := visitor(g, host)
			g.arrive(c)
			request := httptest.NewRequestWithContext(WithConn(t.Context(), tls.Server(c, nil)), http.MethodGet, path, nil)
			for served = 0; served < most; {
				handler.ServeHTTP(httptest.NewRecorder(), request)
				if _, open := g.open[c]; !open {
					break
				}
			}
			return served
		}
		if got := loop(1, "/metrics", 10_000); got != 128+spareRequests {
			t.Errorf("a loop was served %d times", got)
		}
		if got := loop(1, "/metrics", 10_000); got != 0 {
			t.Errorf("a new connection bought %d more", got)
		}
		if other, reader := loop(2, "/", 100), loop(1, "/trusted", 10_000); other != 100 || reader != 10_000 {
			t.Errorf("another address was served %d times, and a reader %d", other, reader)
		}
	})
}
