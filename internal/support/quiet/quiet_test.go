package quiet_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
	"github.com/quorvet/quorvet/internal/support/quiet"
)

func connect(t *testing.T) (near, far net.Conn) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near = quiet.Conn(must.Get(net.Dial("tcp", listener.Addr().String())))
	far = quiet.Conn(must.Get(listener.Accept()))
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestMoreThanTheKernelHoldsArrivesWhole(t *testing.T) {
	near, far := connect(t)
	out, in, err := quiet.Pipe()
	must.Do(err)
	defer out.Close()
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	for reader, writer := range map[io.Reader]io.WriteCloser{far: near, out: in} {
		go func() {
			must.Get(writer.Write(sent))
			writer.Close()
		}()
		if got := must.Get(io.ReadAll(reader)); !bytes.Equal(got, sent) {
			t.Errorf("%d bytes came through a %T, or they differ", len(got), reader)
		}
	}
}

func TestDeadlinesAndClosesEndACall(t *testing.T) {
	near, _ := connect(t)
	must.Do(near.SetDeadline(time.Now().Add(20 * time.Millisecond)))
	_, readErr := near.Read(make([]byte, 1))
	_, writeErr := near.Write(make([]byte, 1))
	if timeout, ok := errors.AsType[net.Error](readErr); !ok || !timeout.Timeout() || !errors.Is(writeErr, os.ErrDeadlineExceeded) {
		t.Errorf("past the deadline, reading gave %v and writing %v", readErr, writeErr)
	}
	must.Do(near.SetDeadline(time.Time{}))
	time.AfterFunc(10*time.Millisecond, func() { near.Close() })
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a close gave %v", err)
	}
}
