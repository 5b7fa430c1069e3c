package ingest

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// statusBatch is for how long links join one batch. Waking costs a process more than a Status does.
const statusBatch = wire.StatusDelay / 5

// statuses has the links that are owed a Status, and whose batch is still open.
type statuses struct {
	mu    sync.Mutex
	batch *[]*link
	until time.Time
}

// owe has a Status sent within wire.StatusDelay, unless one is due already. It is held while the aggregator is Isolated.
func (s *statuses) owe(l *link) {
	if !l.owed.CompareAndSwap(false, true) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); !now.Before(s.until) {
		batch := new([]*link)
		s.batch, s.until = batch, now.Add(statusBatch)
		time.AfterFunc(wire.StatusDelay, func() {
			s.mu.Lock()
			links := *batch
			*batch = nil
			s.mu.Unlock()
			for l.Isolated != nil && l.Isolated() && l.Ready() {
				time.Sleep(statusBatch)
			}
			shared := l.preface()
			sendEach(links, statusBatch, func(l *link) { l.writeStatus(shared) })
		})
	}
	*s.batch = append(*s.batch, l)
}

// sendEach needs only one goroutine, unless a collector that does not read holds it up beyond its patience. The rest then get one each.
func sendEach(links []*link, patience time.Duration, send func(*link)) {
	var taken atomic.Int64
	next := func() *link {
		if i := taken.Add(1) - 1; i < int64(len(links)) {
			return links[i]
		}
		return nil
	}
	rescue := time.AfterFunc(patience, func() {
		for l := next(); l != nil; l = next() {
			go send(l)
		}
	})
	defer rescue.Stop()
	for l := next(); l != nil; l = next() {
		send(l)
	}
}

// resumed returns the frame that tells of a recent outage, if there was one.
func (in *Server) resumed() []byte {
	if in.Uptime == nil {
		return nil
	}
	if uptime := in.Uptime(); uptime < time.Minute {
		return wire.Frame(wire.KindResumed, binary.AppendVarint(nil, in.Now().Add(-uptime).UnixMilli()))
	}
	return nil
}

func (in *Server) lead() []byte {
	if in.Lead == nil || in.Lead() == 0 {
		return nil
	}
	return wire.Frame(wire.KindLead, binary.AppendVarint(nil, in.Lead().Milliseconds()))
}

// A preface has what goes before a Status and is the same for every link. One serves a whole batch.
type preface struct {
	frames []byte
	// complete is up to when the addresses are, or zero if that is not known.
	complete time.Time
}

func (in *Server) preface() *preface {
	p := &preface{frames: append(in.resumed(), in.lead()...)}
	if in.AllHeard != nil && in.AllHeard() {
		p.frames = wire.AppendFrame(p.frames, wire.KindAllHeard, nil)
	}
	if until, known := in.complete(in.Head()); known {
		p.complete = until
	}
	return p
}

func (l *link) sendStatus() { l.writeStatus(l.preface()) }

// writeStatus leaves out the frames that qualify a Status if p is nil, since the protocol opens with one. No facts are untold then.
func (l *link) writeStatus(p *preface) {
	l.owed.Store(false)
	l.facts.mu.Lock()
	defer l.facts.mu.Unlock()
	head, id := l.Head(), l.id.Load()
	facts, revision := l.factsForStatus(head) // They go first, or the Status would make it fetch.
	status := wire.Status{NowMS: l.Now().UnixMilli(), Decided: head.FinalOnceSent(id, l.sentUnasked()), Revision: revision}
	if !l.spare.Load() {
		status.Faults = notice(head, id)
	}
	if facts != nil {
		l.facts.revision = revision
	}
	scratch := statusScratch.Get().(*[2][]byte)
	defer statusScratch.Put(scratch)
	before, after := append(scratch[0][:0], l.welcome(head)...), scratch[1][:0]
	if p != nil {
		before = append(before, p.frames...)
		if !p.complete.IsZero() {
			before = l.completeWord(head, p.complete).AppendFrame(l.appendClosing(before, caller{id: id, head: head}))
		}
		if status.Faults != nil && head.Passed > status.Decided {
			after = append(after, wire.WindowFrame(wire.KindCovered, head.Passed)...)
		}
	}
	after = append(status.AppendFrame(after), l.question(head, l.facts.revision)...)
	l.sendAround(before, facts, after)
	scratch[0], scratch[1] = before, after
	l.facts.revision = status.Revision
}

// statusScratch lends the memory in which a Status and its neighbours are put together.
var statusScratch = sync.Pool{New: func() any { return &[2][]byte{make([]byte, 0, 1024), make([]byte, 0, 1024)} }}
