package peer

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/listener"
	"github.com/quorvet/quorvet/internal/model/principal"
)

func TestAStreamKeepsOrderAndReplacesASilentConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var got []int
		listener, receiver, dials := listener.NewListener(), NewMesh(2, nil), 0
		defer NewStream(receiver, "numbers", func(from uint64, n int) {
			mu.Lock()
			defer mu.Unlock()
			got = append(got, int(from)*100+n)
		}).Close()
		server := &http.Server{Handler: receiver}
		go server.Serve(listener) //nolint:errcheck // It ends by Close.
		defer server.Close()

		stream := NewStream(NewMesh(1, func(context.Context, uint64) (net.Conn, error) {
			near, far := net.Pipe()
			if dials++; dials > 1 { // Nobody reads the first.
				listener.Admit(far, principal.Identity{})
			}
			return near, nil
		}), "numbers", func(uint64, int) {})
		defer stream.Close()
		for range 2 * queued {
			stream.Send(2, 0)
		}
		time.Sleep(deadAfter + redial + 1)
		for n := range 4 {
			stream.Send(2, n+1)
			time.Sleep(time.Duration(n) * 2 * deadAfter)
		}
		mu.Lock()
		defer mu.Unlock()
		if !slices.Equal(got, []int{101, 102, 103, 104}) || dials != 2 {
			t.Errorf("got %v on %d connections", got, dials)
		}
	})
}
