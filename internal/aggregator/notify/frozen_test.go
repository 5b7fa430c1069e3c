package notify_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Its followers' answer has come before the freeze, and is the first thing that it reads afterwards.
func TestALeaderThatFreezesWhileItConfirmsItsLeadRingsNoEndedPage(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.stop()
		old, _ := newNotifier(t, c.Cluster, "a")
		old.Transport = c.managers
		leading, depose := context.WithCancel(t.Context())
		defer depose()
		var freezing atomic.Bool
		thaw := make(chan struct{})
		old.Barrier = func(ctx context.Context) error {
			select {
			case <-thaw:
				depose() // A question that is asked now shows it the new leader.
			default:
				if freezing.Load() {
					<-thaw
				}
			}
			return ctx.Err()
		}
		old.Commit = func(ctx context.Context, command state.Command) ([]byte, error) {
			if freezing.Load() {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return c.Runner.Commit(ctx, command)
		}
		go old.Lead(leading)
		c.Play(3, port...)
		freezing.Store(true)
		c.Play(2, port...)

		c.failOver()
		c.Play(40)
		m.expect(t, nil, critical)
		close(thaw)
		c.Play(10)
		m.expect(t, nil, critical)
	})
}

func TestALeaderWhoseEveryConfirmationIsSlowStillPages(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.stop()
		c.notifier.Barrier = func(ctx context.Context) error { return clock.Sleep(ctx, 12*time.Second) }
		c.failOver()
		c.Play(12, port...)
		m.expect(t, []string{critical}, critical)
	})
}

// overdue is the context of a process that has just woken: its deadline is past, and its timer has yet to run.
type overdue struct{ context.Context }

func (overdue) Deadline() (time.Time, bool) { return time.Now().Add(-time.Second), true }

func TestARequestWhoseTimeRanOutInAFreezeIsNotWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := newNotifier(t, incidentstest.New(t), "a")
		near, far := net.Pipe()
		transport := notify.NewTransport()
		transport.Proxy, transport.DialContext = nil, func(context.Context, string, string) (net.Conn, error) { return near, nil }
		n.Transport = transport
		written := make(chan []byte, 1)
		go func() {
			all, _ := io.ReadAll(far) // It ends when the request is given up.
			written <- all
		}()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		request := notify.Request{URL: n.Targets[0].String(), Method: http.MethodPost, Path: "alerts", Body: []byte("[]"), Asked: time.Now()}
		if _, err := n.Relay(overdue{ctx}, request); err == nil {
			t.Error("it was answered")
		}
		if all := <-written; len(all) > 0 {
			t.Errorf("it wrote %q", all)
		}
	})
}
