package ingest

import (
	"encoding/binary"
	"slices"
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
			sendEach(links, statusBatch, (*link).sendStatus)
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

func (l *link) sendStatus() { l.writeStatus(true) }

// writeStatus can leave out the frames that qualify a Status, since the protocol opens with one. No facts are untold then.
func (l *link) writeStatus(prefaced bool) {
	l.owed.Store(false)
	l.facts.mu.Lock()
	defer l.facts.mu.Unlock()
	head := l.Head()
	facts, revision := l.factsForStatus(head) // They go first, or the Status would make it fetch.
	status := wire.Status{NowMS: l.Now().UnixMilli(), Decided: head.FinalOnceSent(l.id.Load(), l.sentUnasked()), Revision: revision}
	if !l.spare.Load() {
		status.Faults = notice(head, l.id.Load())
	}
	frames := wire.Frame(wire.KindStatus, status.Encode())
	if prefaced && status.Faults != nil && head.Passed > status.Decided {
		frames = append(wire.WindowFrame(wire.KindCovered, head.Passed), frames...)
	}
	if facts != nil {
		l.facts.revision = revision
	}
	var resumed []byte
	if prefaced {
		resumed = append(l.resumed(), l.lead()...)
		if until, known := l.complete(head); known {
			resumed = append(resumed, l.completeFrame(head, until)...)
		}
	}
	before, after := slices.Concat(l.welcome(head), resumed), slices.Concat(frames, l.question(head, l.facts.revision))
	const worthItsOwnWrite = 4 << 10 // Thousands of links would otherwise hold a copy each.
	if len(facts) < worthItsOwnWrite {
		l.send(slices.Concat(before, facts, after))
	} else {
		l.send(before, facts, after)
	}
	l.facts.revision = status.Revision
}
