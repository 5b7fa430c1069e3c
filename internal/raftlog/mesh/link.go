package mesh

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

const (
	queueLength = 512
	// writeLimit bounds the sending of one message, on the slowest network.
	writeLimit = 20 * time.Second

	minRedial = 20 * time.Millisecond
	maxRedial = 250 * time.Millisecond
	// A dial is short, so that a healed network is soon used. Every few
	// attempts one is long, for a peer that is swamped with handshakes. So is any after ErrSwamped.
	minDialTimeout = time.Second
	maxDialTimeout = 4 * time.Second
	longDialEvery  = 3
)

// ErrSwamped is a Dial's word that the peer's machine took the connection, and that its handshake ran out of time.
var ErrSwamped = errors.New("the peer is slow to shake hands")

// link keeps one outgoing connection open, and writes its queue to it.
type link struct {
	route
	mesh      *Mesh
	ctx       context.Context
	cancel    context.CancelFunc
	queue     chan core.Message
	woken     chan struct{}
	connected atomic.Bool
}

func newLink(m *Mesh, r route) *link {
	l := &link{route: r, mesh: m, queue: make(chan core.Message, queueLength), woken: make(chan struct{}, 1)}
	l.ctx, l.cancel = context.WithCancel(m.ctx)
	return l
}

func (l *link) wake() {
	select {
	case l.woken <- struct{}{}:
	default:
	}
}

func (l *link) run() {
	swamped := false
	for failures := 1; l.ctx.Err() == nil; failures++ {
		timeout := minDialTimeout
		if swamped || failures%longDialEvery == 0 {
			timeout = maxDialTimeout
		}
		conn, err := l.mesh.dial(l.ctx, l.route, timeout)
		opened := time.Now()
		swamped = errors.Is(err, ErrSwamped)
		if err == nil {
			l.connected.Store(true)
			err = l.write(conn)
			l.connected.Store(false)
		}
		if l.ctx.Err() != nil {
			return
		}
		if time.Since(opened) > silenceLimit {
			failures = 0
		}
		l.mesh.cfg.Logger.Debug("no connection to a peer", "peer", core.Index(l.peer), "lane", l.lane, "error", err)
		for len(l.queue) > 0 {
			<-l.queue
		}
		l.mesh.cfg.Lost(l.peer, conn != nil && l.lane == control)
		select {
		case <-time.After(min(minRedial*time.Duration(failures+1), maxRedial)):
		case <-l.woken:
		case <-l.ctx.Done():
		}
	}
}

// write sends queued messages until the connection fails or falls silent.
func (l *link) write(conn net.Conn) error {
	ctx, cancel := context.WithCancelCause(l.ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { abort(conn) })
	watched := &sendingConn{Conn: conn}
	l.mesh.running.Go(func() { cancel(watched.awaitSilence(func() { l.mesh.cfg.Resigned(l.peer) })) })

	w := bufio.NewWriterSize(watched, 16<<10)
	var body []byte
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case m := <-l.queue:
			var err error
			if body, err = l.mesh.codec.encode(body, m); err == nil {
				err = WriteFrame(w, body)
			}
			if err == nil && len(l.queue) == 0 {
				err = w.Flush()
			}
			if err != nil {
				return errors.Join(err, context.Cause(ctx))
			}
		}
	}
}

// abort closes a connection without waiting for a peer that may be gone.
func abort(conn net.Conn) {
	_ = conn.SetDeadline(time.Now())
	_ = conn.Close()
}
