package listener

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func tokenInQuery(r *http.Request) string { return r.URL.RawQuery }

func TestRequestsWithoutATokenAreMeteredByAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, served := newConnections(time.Second, NewSockets()), 0
		handler := Screen(tokenInQuery, func(string) {},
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
		if other, reader := loop(2, "/", 100), loop(1, "/?ana", 10_000); other != 100 || reader != 10_000 {
			t.Errorf("another address was served %d times, and a reader %d", other, reader)
		}
	})
}

func TestATokenWithTooManyConnectionsClosesItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newConnections(time.Second, &Sockets{capacity: 6000})
		handler := Screen(tokenInQuery, func(string) {}, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/poll" {
				<-r.Context().Done()
			}
		}))
		use := func(c *conn, target string) *conn {
			go handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(WithConn(t.Context(), tls.Server(c, nil)), http.MethodGet, target, nil))
			synctest.Wait()
			time.Sleep(time.Millisecond)
			return c
		}
		connect := func(target string) *conn {
			c := visitor(g, 1)
			g.arrive(c)
			return use(c, target)
		}
		others, polling, frequent := connect("/?bo"), connect("/poll?ana"), connect("/?ana")
		for range 3100 {
			connect("/?ana")
			use(frequent, "/?ana")
		}
		for name, c := range map[string]*conn{"another token's": others, "a long poll's": polling, "a frequent reader's": frequent} {
			if _, open := g.open[c]; !open {
				t.Errorf("%s connection was closed", name)
			}
		}
		if len(g.open) != 1+3000 {
			t.Errorf("%d connections are open", len(g.open))
		}
		for range maxPerToken + 10 {
			connect("/poll?ana")
		}
		if len(g.open) != 1+maxPerToken {
			t.Errorf("%d connections are open with requests that never end", len(g.open))
		}
		if g.closeAll(); len(g.holders) > 0 {
			t.Error("a token is remembered without a connection")
		}
	})
}
