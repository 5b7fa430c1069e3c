//go:build linux

package chaos

import (
	"context"
	"io"
	"maps"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/sim/pace"
)

// behindProxy starts an aggregator's proxy, and returns a way to dial it with a first message.
func behindProxy(t *testing.T) (n *network, server net.Listener, dial func() net.Conn) {
	t.Helper()
	n = newNetwork()
	public, private, err := n.front(t.Context(), func(error) {}, 0)
	if err == nil {
		server, err = net.Listen("tcp", private)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return n, server, func() net.Conn {
		conn, err := net.Dial("tcp", public)
		if err == nil {
			_, err = conn.Write([]byte("hello"))
		}
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
}

// openSockets names this process's sockets.
func openSockets() map[string]bool {
	sockets := map[string]bool{}
	files, _ := os.ReadDir("/proc/self/fd")
	for _, file := range files {
		if name, _ := os.Readlink("/proc/self/fd/" + file.Name()); strings.HasPrefix(name, "socket:") {
			sockets[name] = true
		}
	}
	return sockets
}

func TestAPartitionHoldsNoFileForADialThatWasGivenUp(t *testing.T) {
	for name, holds := range map[string]func(flow) bool{
		"both ways":   anyFlow,
		"the answers": func(f flow) bool { return f.to == outsider },
	} {
		t.Run(name, func(t *testing.T) {
			n, server, dial := behindProxy(t)
			go func() {
				for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
					_, _ = conn.Write([]byte("answer"))
					conn.Close()
				}
			}()
			defer n.partition(holds)()
			const dials = 50
			before := openSockets() // An earlier test's may still be closing.
			opened := func() int {
				now := openSockets()
				maps.DeleteFunc(now, func(name string, _ bool) bool { return before[name] })
				return len(now)
			}
			var callers []net.Conn
			for range dials {
				callers = append(callers, dial())
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if pace.Until(ctx, func() bool { return opened() >= 2*dials }) != nil {
				t.Fatal("the proxy never had them all")
			}
			for _, conn := range callers {
				conn.Close()
			}
			if pace.Until(ctx, func() bool { return opened() < dials/2 }) != nil {
				t.Errorf("%d files are still open", opened())
			}
		})
	}
}

func TestAPartitionDeliversWhatWasSentBeforeAHangUp(t *testing.T) {
	n, server, dial := behindProxy(t)
	caller := dial()
	callee, err := server.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer callee.Close()
	heal := n.partition(anyFlow)
	_, _ = caller.Write([]byte(", late"))
	caller.Close()
	time.AfterFunc(50*time.Millisecond, heal)
	if got, err := io.ReadAll(callee); string(got) != "hello, late" {
		t.Errorf("got %q, %v", got, err)
	}
}
