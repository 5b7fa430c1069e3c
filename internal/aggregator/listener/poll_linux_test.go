package listener

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func polledPair(t *testing.T) (*frames, net.Conn) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	far := must.Get(net.Dial("tcp", listener.Addr().String()))
	near := startPoller(t.Context(), new(server).pollPause).adopt(must.Get(listener.Accept()).(*net.TCPConn))
	t.Cleanup(func() { near.Close(); far.Close() })
	return &frames{Conn: near, socket: near, meter: new(meter)}, far
}

// The echo parks whenever it can, and its writes fill the socket. The last bytes and the end come together.
func TestAPolledSocketLosesNoByteAndSeesTheEnd(t *testing.T) {
	lengthy.Test(t)
	near, far := polledPair(t)
	sent := make([]byte, 24<<20)
	must.Get(rand.Read(sent))
	var echo func()
	buffer := make([]byte, 5000)
	echo = func() {
		for !near.Idle(echo) {
			n, err := near.Read(buffer)
			if err != nil {
				near.Close()
				return
			}
			must.Get(near.Write(buffer[:n]))
		}
	}
	echo()
	go func() {
		for rest, size := sent, 1; len(rest) > 0; size = size*3 + 1 {
			rest = rest[must.Get(far.Write(rest[:min(size, len(rest))])):]
			time.Sleep(2 * time.Millisecond)
		}
		must.Do(far.(*net.TCPConn).CloseWrite())
	}()
	time.Sleep(200 * time.Millisecond)
	if got := must.Get(io.ReadAll(far)); !bytes.Equal(got, sent) {
		t.Fatalf("got %d of %d bytes, or others", len(got), len(sent))
	}
}

func TestAParkedSocketIsResumedByItsDeadlineAndByClose(t *testing.T) {
	for want, end := range map[error]func(*socket){
		net.ErrClosed: func(s *socket) { s.Close() },
		os.ErrDeadlineExceeded: func(s *socket) {
			must.Do(s.SetReadDeadline(time.Now()))
			s.poller.sweep()
		},
	} {
		near, _ := polledPair(t)
		resumed := make(chan struct{})
		if !near.Idle(func() { close(resumed) }) {
			t.Fatal("a silent socket is not idle")
		}
		end(near.socket.(*socket))
		<-resumed
		if near.Idle(func() {}) {
			t.Fatal("it is still idle")
		}
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAWriteToAPolledSocketThatNobodyReadsTimesOut(t *testing.T) {
	near, _ := polledPair(t)
	must.Do(near.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
	if _, err := near.Write(make([]byte, 64<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
}
