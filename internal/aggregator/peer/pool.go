package peer

import (
	"context"
	"slices"
	"sync"
	"time"
)

// mostIdle is how many idle lines are kept to each aggregator.
const mostIdle = 128

// pool has the lines to other aggregators.
type pool struct {
	mu    sync.Mutex
	peers map[uint64]*lines
	// closed says that no line is kept any more.
	closed bool
}

// lines are those to one aggregator. One of its lists is always empty.
type lines struct {
	// idle has the newest last. That goes first, so that those of a burst expire.
	idle    []*line
	waiting []chan dialled
}

type dialled struct {
	*line
	err error
}

// take returns an idle line, or else whichever comes first of a new one and one that another call is done with.
func (m *Mesh) take(ctx context.Context, id uint64) (_ *line, wasIdle bool, _ error) {
	got := make(chan dialled, 1)
	if l := m.pool.takeOrWait(id, got); l != nil {
		return l, true, nil
	}
	go m.dialLine(context.WithoutCancel(ctx), id, got) // A handshake that is too slow for this call will serve the next.
	select {
	case d := <-got:
		return d.line, false, d.err
	case <-ctx.Done():
	}
	if !m.pool.stopWaiting(id, got) {
		if d := <-got; d.err == nil {
			m.pool.put(id, d.line)
		}
	}
	return nil, false, ctx.Err()
}

func (m *Mesh) dialLine(ctx context.Context, id uint64, got chan dialled) {
	conn, err := m.dial(ctx, id)
	if err != nil {
		if m.pool.stopWaiting(id, got) {
			got <- dialled{err: err}
		}
		return
	}
	l := newLine(conn)
	m.openRaw(l.flusher, callsName)
	m.pool.put(id, l)
	l.watch()
	m.pool.drop(id, l)
}

func (p *pool) takeOrWait(id uint64, got chan dialled) *line {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.peers[id] == nil {
		p.peers[id] = new(lines)
	}
	to := p.peers[id]
	if len(to.idle) == 0 {
		to.waiting = append(to.waiting, got)
		return nil
	}
	last := len(to.idle) - 1
	l := to.idle[last]
	to.idle = slices.Delete(to.idle, last, last+1)
	l.expiry.Stop()
	return l
}

// stopWaiting reports false if a line has been handed over already.
func (p *pool) stopWaiting(id uint64, got chan dialled) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return remove(&p.peers[id].waiting, got)
}

func (p *pool) put(id uint64, l *line) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch to := p.peers[id]; {
	case l.hasEnded():
	case len(to.waiting) > 0:
		to.waiting[0] <- dialled{line: l}
		to.waiting = slices.Delete(to.waiting, 0, 1)
	case p.closed || len(to.idle) >= mostIdle:
		go l.close()
	default:
		l.expiry = time.AfterFunc(idleLine, func() { p.drop(id, l) })
		to.idle = append(to.idle, l)
	}
}

// drop closes a line if it is idle.
func (p *pool) drop(id uint64, l *line) {
	p.mu.Lock()
	idle := remove(&p.peers[id].idle, l)
	p.mu.Unlock()
	if idle {
		l.expiry.Stop()
		l.close()
	}
}

func (p *pool) close() {
	var idle []*line
	p.mu.Lock()
	p.closed = true
	for _, to := range p.peers {
		idle, to.idle = append(idle, to.idle...), nil
	}
	p.mu.Unlock()
	for _, l := range idle {
		l.expiry.Stop()
		l.close()
	}
}

func (l *line) hasEnded() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}

// remove reports whether a list had an item.
func remove[T comparable](list *[]T, item T) bool {
	at := slices.Index(*list, item)
	if at >= 0 {
		*list = slices.Delete(*list, at, at+1)
	}
	return at >= 0
}
