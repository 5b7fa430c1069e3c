package relayed

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// silentFor is how long a relay may send nothing, from the dial on. A connection that has been cut off is then replaced,
	// which is quicker than TCP's own retries once the network is back.
	silentFor = 6 * time.Second
	// After a connection has failed, the pause doubles from the first of these to the second.
	shortestPause, longestPause = 50 * time.Millisecond, time.Second
	// A relay ends its connections whenever its lines change, so one that had caught up is replaced at once.
	// A relay may lie, so that happens at most quickReturns times in a row, and then once in each longestPause.
	quickReturns = 4
	// warnAfter lets a relay hear of an edit a little later than its members.
	warnAfter = 3 * time.Second
)

var errHungUp = errors.New("the collector's lines or config have changed")

// A backOff times the connections to one relay.
type backOff struct {
	pause   time.Duration
	returns *rate.Limiter
}

func newBackOff() *backOff {
	return &backOff{shortestPause, rate.NewLimiter(rate.Every(longestPause), quickReturns)}
}

// after returns the pause that follows a connection. The collector may have ended that itself, and it may have caught up.
func (b *backOff) after(now time.Time, wanted, caughtUp bool) time.Duration {
	if b.pause = min(2*b.pause, longestPause); wanted || caughtUp && b.returns.AllowN(now, 1) {
		b.pause = shortestPause
	}
	return b.pause/2 + rand.N(b.pause)
}

func (s *Subscriber) keepReading(ctx context.Context, sub *subscription) {
	warning, in, backOff := rate.Sometimes{Interval: time.Minute}, newIntake(s.Host), newBackOff()
	for worked := time.Now(); ctx.Err() == nil; {
		connection, hangUp := context.WithCancelCause(ctx)
		s.mu.Lock()
		sub.hangUp = func() { hangUp(errHungUp) }
		in.begin(sub.lines, maps.Clone(sub.lacking), sub.reconfigured)
		s.mu.Unlock()
		err := s.read(connection, sub, in)
		wanted, caughtUp := connection.Err() != nil, in.opening == nil
		hangUp(nil)
		if wanted || caughtUp {
			worked = time.Now()
		} else {
			sub.away.Store(true)
		}
		if time.Since(worked) > warnAfter {
			warning.Do(func() {
				s.Logger.Warn("cannot read from a relay, so its lines are blind", "relay", sub.Name, "address", sub.Address, "error", err)
			})
		}
		_ = clock.Sleep(ctx, backOff.after(time.Now(), wanted, caughtUp)) // The loop ends with ctx.
	}
}

// read takes one connection's frames.
func (s *Subscriber) read(ctx context.Context, sub *subscription, in *intake) error {
	dialling, stop := context.WithTimeout(ctx, silentFor/2)
	defer stop()
	socket, err := s.Dial(dialling, "tcp", sub.Address)
	if err != nil {
		return err
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { socket.Close() })
	conn := tls.Client(socket, s.Credentials.ToRelayTLS(Protocol, relays.Identity(sub.Name).Name, sub.Key))
	_ = conn.SetReadDeadline(time.Now().Add(silentFor))
	if _, err := conn.Write(Subscription{sub.StreamID, in.after, TellsSpells}.Frame()); err != nil {
		return err
	}
	go s.ping(ctx, conn)
	for {
		kind, body, err := wire.ReadFrame(conn, LargestFrame)
		if err != nil {
			return err
		}
		if kind != KindPing {
			err = in.frame(ctx, kind, body)
			s.publish(ctx, sub, in)
		} else if len(body) == 8 && in.opening == nil {
			s.noteCaughtUp(sub, time.Duration(binary.BigEndian.Uint64(body)))
		}
		if err != nil {
			return err
		}
		_ = conn.SetReadDeadline(time.Now().Add(silentFor))
	}
}

// publish passes on any news of the lines that an intake lacks. That of a connection which has been hung up may be about earlier lines.
func (s *Subscriber) publish(ctx context.Context, sub *subscription, in *intake) {
	if !in.lackingChanged {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if ctx.Err() == nil {
		sub.lacking, sub.reconfigured, in.lackingChanged = maps.Clone(in.lacking), false, false
	}
	if in.refused != "" {
		in.refusalWarning.Do(func() {
			s.Logger.Warn("a relay has more series than a collector can take, so the lines with the most are blind", "relay", sub.Name, "example", in.refused)
		})
	}
}

func (s *Subscriber) ping(ctx context.Context, conn *tls.Conn) {
	for {
		if _, err := conn.Write(wire.Frame(KindPing, binary.BigEndian.AppendUint64(nil, uint64(s.uptime())))); err != nil {
			return
		}
		if clock.Sleep(ctx, s.pingEvery()) != nil {
			return
		}
	}
}
