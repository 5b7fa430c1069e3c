package peer

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/listener"
	"github.com/quorvet/quorvet/internal/model/principal"
)

const (
	repeatCall Method[int, string]             = "repeat"
	sleepCall  Method[time.Duration, struct{}] = "sleep"
)

// pair is a caller, and an aggregator 2 that can be restarted.
type pair struct {
	*Mesh
	dials, cancelled atomic.Int32
	era              atomic.Int32
	dialTime         time.Duration
	listener         atomic.Pointer[listener.Listener]
	stop             func()
}

// An outdating connection writes nothing once the era in which it was dialled has ended, as after a change of lineage.
type outdating struct {
	net.Conn
	era     *atomic.Int32
	dialled int32
}

func (o outdating) Write(b []byte) (int, error) {
	if o.dialled < 0 || o.era.Load() != o.dialled {
		return 0, errors.New("outdated")
	}
	return o.Conn.Write(b)
}

func newPair(t *testing.T) *pair {
	p := new(pair)
	p.Mesh = NewMesh(1, func(context.Context, uint64) (net.Conn, error) {
		p.dials.Add(1)
		time.Sleep(p.dialTime)
		near, far := net.Pipe()
		p.listener.Load().Admit(far, principal.Identity{})
		return outdating{near, &p.era, p.era.Load()}, nil
	})
	p.start()
	t.Cleanup(func() { p.Close(); p.stop() })
	return p
}

func (p *pair) start() {
	callee, accepted := NewMesh(2, nil), listener.NewListener()
	repeatCall.Serve(callee, func(_ context.Context, times int) (string, error) {
		if times < 0 {
			return "", errors.New("too few")
		}
		return strings.Repeat("a", times), nil
	})
	sleepCall.Serve(callee, func(ctx context.Context, length time.Duration) (struct{}, error) {
		select {
		case <-time.After(length):
		case <-ctx.Done():
			p.cancelled.Add(1)
		}
		return struct{}{}, nil
	})
	ctx, cancel := context.WithCancel(context.Background())
	server := &http.Server{Handler: callee, BaseContext: func(net.Listener) context.Context { return ctx }}
	go server.Serve(accepted) //nolint:errcheck // It ends by Close.
	p.listener.Store(accepted)
	p.stop = func() { cancel(); server.Close() }
}

func (p *pair) wantRepeat(t *testing.T, times int) {
	t.Helper()
	if got, err := repeatCall.Call(t.Context(), p.Mesh, 2, times); err != nil || len(got) != times {
		t.Errorf("asked for %d bytes and got %d: %v", times, len(got), err)
	}
}

func TestCallsOfAnySizeLengthOrOutcomeShareOneConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t)
		for _, times := range []int{0, 1, 5 * largeMessage, 2} {
			p.wantRepeat(t, times)
		}
		for times := largeMessage - 20; times <= largeMessage; times++ {
			p.wantRepeat(t, times)
		}
		if _, err := repeatCall.Call(t.Context(), p.Mesh, 2, -1); err == nil || err.Error() != "aggregator 1: too few" {
			t.Errorf("the method's error came as %v", err)
		}
		for _, length := range []time.Duration{quickAnswer, 2 * quickAnswer, 5 * idleLine} {
			if _, err := sleepCall.Call(t.Context(), p.Mesh, 2, length); err != nil {
				t.Errorf("a call of %v: %v", length, err)
			}
		}
		p.wantRepeat(t, 3)
		if p.dials.Load() != 1 || p.cancelled.Load() != 0 {
			t.Errorf("%d dials, and %d calls were cancelled", p.dials.Load(), p.cancelled.Load())
		}
	})
}

func TestACallerThatGivesUpEndsTheMethod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t)
		for i, patience := range []time.Duration{quickAnswer / 2, time.Second} {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			_, err := sleepCall.Call(ctx, p.Mesh, 2, time.Hour)
			cancel()
			time.Sleep(quickAnswer)
			if !errors.Is(err, context.DeadlineExceeded) || int(p.cancelled.Load()) != i+1 {
				t.Errorf("after %v: %v, and %d were cancelled", patience, err, p.cancelled.Load())
			}
		}
		p.wantRepeat(t, 1)
	})
}

func TestNoCallFailsOnAConnectionFromBeforeARestartOrALongSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t)
		var calls sync.WaitGroup
		for range 10 {
			calls.Go(func() { _, _ = sleepCall.Call(t.Context(), p.Mesh, 2, time.Second) })
		}
		calls.Wait()
		p.stop()
		synctest.Wait()
		p.start()
		for _, silence := range []time.Duration{0, idleLine, 2 * idleLine, 0} {
			time.Sleep(silence)
			synctest.Wait()
			p.wantRepeat(t, 1)
		}
	})
}

func TestASlowDialServesALaterCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t)
		p.dialTime = 2 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := repeatCall.Call(ctx, p.Mesh, 2, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the first call gave %v", err)
		}
		began := time.Now()
		p.wantRepeat(t, 1)
		if took := time.Since(began); took != time.Second {
			t.Errorf("the second took %v", took)
		}
		time.Sleep(p.dialTime)
	})
}

func TestAnUnknownMethodIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t)
		if _, err := Method[int, int]("later").Call(t.Context(), p.Mesh, 2, 1); err == nil || !strings.Contains(err.Error(), `no call "later"`) {
			t.Errorf("got %v", err)
		}
		p.wantRepeat(t, 1)
	})
}

func TestACallThatAnIdleLineWillNotTakeGoesOnAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t)
		sleepCall.CallAll(t.Context(), p.Mesh, []uint64{2, 2, 2}, time.Second)
		p.era.Add(1)
		p.wantRepeat(t, 5)

		p.era.Store(-1) // Not even a new line works now.
		before := p.dials.Load()
		if _, err := repeatCall.Call(t.Context(), p.Mesh, 2, 5); err == nil || p.dials.Load() != before+1 {
			t.Errorf("got %v after %d dials", err, p.dials.Load()-before)
		}
	})
}
