package collector

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// A pipes is a listener whose connections come from any address.
type pipes struct {
	net.Listener
	conns chan net.Conn
	done  <-chan struct{}
}

type pipeFrom struct {
	net.Conn
	from net.Addr
}

func (p pipeFrom) RemoteAddr() net.Addr { return p.from }
func (pipes) Close() error              { return nil }
func (pipes) Addr() net.Addr            { return new(net.TCPAddr) }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.done:
		return nil, net.ErrClosed
	}
}

func (p pipes) dial(host string) net.Conn {
	near, far := net.Pipe()
	p.conns <- pipeFrom{far, net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(host), 1))}
	synctest.Wait()
	return near
}

// answered reports whether a request on a connection gets any answer.
func answered(conn net.Conn, token string) bool {
	fmt.Fprintf(conn, "GET /lines HTTP/1.1\r\nHost: collector\r\nAuthorization: Bearer %s\r\n\r\n", token)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return true
}

func TestConnectionsAreBoundedAndLeaveRoomForThePoller(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		token string
		hosts int
	}{"strangers": {"guess", 250}, "a sender with the token": {"secret", 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, "", assignment(0, names(0, 2)))
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				port := pipes{conns: make(chan net.Conn), done: ctx.Done()}
				go func() { _ = b.Serve(ctx, port, Feeds{Naming: feed.DefaultNaming(), Token: "secret"}) }()
				poller := port.dial("192.0.2.1")
				answered(poller, "secret")
				var crowd []net.Conn
				for i := range 2 * maxConnections {
					crowd = append(crowd, port.dial(fmt.Sprint("198.51.100.", i%c.hosts)))
					answered(crowd[i], c.token)
				}
				if !answered(poller, "secret") || !answered(port.dial("192.0.2.2"), "secret") {
					t.Error("a poller got no answer")
				}
				open := 0
				for _, conn := range crowd {
					if answered(conn, c.token) {
						open++
					}
				}
				if open > maxConnections {
					t.Errorf("%d connections are open", open)
				}
			})
		})
	}
}
