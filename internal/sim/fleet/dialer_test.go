package fleet

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestALostCollectorIsNotHeardUntilItIsRestored(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for _, silently := range []bool{false, true} {
		var d dialer
		dial := func(member uint32) (net.Conn, error) { return d.dial(t.Context(), member, listener.Addr().String()) }
		lost, far := must.Get(dial(1)), must.Get(listener.Accept())
		d.cutOff(func(member uint32) bool { return member == 1 }, silently)
		_, writeErr := lost.Write([]byte("report"))
		lost.Close()
		_, dialErr := dial(1)
		if open := len(d.pick(func(*trackedConn) bool { return true })); (writeErr == nil) != silently || (open == 1) != silently || !errors.Is(dialErr, errLost) {
			t.Errorf("silently is %v: writing gave %v and dialling %v, with %d open", silently, writeErr, dialErr, open)
		}
		d.restore()
		if heard := must.Get(io.ReadAll(far)); len(heard) > 0 {
			t.Errorf("the aggregator heard %q", heard)
		}
		must.Get(dial(1)).Close()
		must.Get(listener.Accept()).Close()
		far.Close()
	}
}

func TestASimulatedCollectorCanAskTheKernelForItsRoundTrip(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var d dialer
	conn := must.Get(d.dial(t.Context(), 1, listener.Addr().String()))
	defer conn.Close()
	socket, ok := conn.(syscall.Conn)
	if !ok {
		t.Fatal("the connection hides its socket")
	}
	if _, err := socket.SyscallConn(); err != nil {
		t.Error(err)
	}
}
