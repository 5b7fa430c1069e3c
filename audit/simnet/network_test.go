package simnet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

const roundTrip = 30 * time.Millisecond

// pair is a connection from host a to host b.
type pair struct {
	*Network
	a, b      *Process
	near, far net.Conn
}

func connected(t *testing.T, test func(*testing.T, pair)) {
	synctest.Test(t, func(t *testing.T) {
		n := New(Conditions{RoundTrip: roundTrip}, 1)
		defer n.Close()
		p := pair{Network: n, a: n.Start("a"), b: n.Start("b")}
		listener := p.b.Listen("b:1")
		p.near, p.far = must.Get(p.a.Dial(t.Context(), "tcp", "b:1")), must.Get(listener.Accept())
		test(t, p)
	})
}

// expect reads until an error, for a minute at most.
func expect(t *testing.T, c net.Conn, text string, end error) {
	t.Helper()
	must.Do(c.SetReadDeadline(time.Now().Add(time.Minute)))
	if got, err := io.ReadAll(c); string(got) != text || !errors.Is(err, end) {
		t.Fatalf("read %q and then %v, want %q and %v", got, err, text, end)
	}
}

func TestAWriteTakesHalfARoundTripAndOutlivesItsProcess(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		sent := time.Now()
		must.Get(io.WriteString(p.near, "one "))
		must.Get(io.WriteString(p.near, "two"))
		p.a.Kill()
		expect(t, p.far, "one two", nil)
		if took := time.Since(sent); took < roundTrip/2 || took > roundTrip*6/10 {
			t.Errorf("it took %v", took)
		}
	})
}

func TestACutHoldsOneDirectionUntilItHeals(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		heal := p.Cut(func(f Flow) bool { return f.From == "a" })
		must.Get(io.WriteString(p.near, "held"))
		must.Get(io.WriteString(p.far, "passes"))
		expect(t, p.near, "passes", os.ErrDeadlineExceeded)
		p.near.Close()
		expect(t, p.far, "", os.ErrDeadlineExceeded)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := p.a.Dial(ctx, "tcp", "b:1"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a dial across the cut gave %v", err)
		}
		heal()
		expect(t, p.far, "held", nil)
	})
}

func TestALossOfPowerIsSilentUntilTheHostIsBack(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		p.b.PowerOff()
		expect(t, p.near, "", os.ErrDeadlineExceeded)
		p.Start("b")
		expect(t, p.near, "", syscall.ECONNRESET)
		if _, err := p.a.Dial(t.Context(), "tcp", "b:1"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial to a host with no listener gave %v", err)
		}
	})
}
