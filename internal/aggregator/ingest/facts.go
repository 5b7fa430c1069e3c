package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// factsEvery is the shortest time between two rounds of PushFacts.
const factsEvery = 200 * time.Millisecond

// PushFacts tells the members of each committee of the changes to its lines' facts, until ctx ends.
func (in *Server) PushFacts(ctx context.Context, store *state.Store) {
	var pushed []uint64 // by committee
	for last := uint64(0); clock.Sleep(ctx, factsEvery) == nil; {
		head, err := store.Await(ctx, func(h *state.Head) bool { return h.Current != nil && h.NextRevision() != last })
		if err != nil {
			return
		}
		last = head.NextRevision()
		for active := range head.Epochs {
			pushed = append(pushed, make([]uint64, max(0, len(active.Committees)-len(pushed)))...)
		}
		for committee := range pushed {
			if revision := head.CommitteeRevisions(committee).Facts; revision != pushed[committee] {
				pushed[committee] = revision
				in.pushTo(head, committee)
			}
		}
	}
}

// pushTo uses the links that carry reports or their copies, so that a stalled aggregator delays no address.
// Any other hears with its next Status.
func (in *Server) pushTo(head *state.Head, committee int) {
	frames := new(factFrames)
	for active := range head.Epochs {
		if committee >= len(active.Committees) {
			continue
		}
		for _, l := range in.directory.find(active.Committees[committee].Members) {
			inUse := !l.spare.Load() || l.newest.Load() >= head.Last-1
			// A member that does not read has one push waiting at most, and holds up nobody.
			if inUse && l.facts.due.CompareAndSwap(false, true) {
				go func() {
					l.facts.mu.Lock()
					defer l.facts.mu.Unlock()
					l.facts.due.Store(false)
					if frame := l.untoldFacts(l.Head(), frames); frame != nil {
						l.send(frame)
					}
				}()
			}
		}
	}
}

// toldFacts is how far a link's collector has been brought.
type toldFacts struct {
	// mu is held from reading the head until sending, so that a link's revisions never go back.
	mu sync.Mutex
	// revision is the latest that the link has named, or 0 before its first Status.
	revision uint64
	due      atomic.Bool
}

// untoldFacts returns the frame that the link must now carry, if any. The caller holds l.facts.mu.
func (l *link) untoldFacts(head *state.Head, frames *factFrames) []byte {
	c := caller{id: l.id.Load(), head: head}
	now := head.RevisionsOf(c.id)
	if l.facts.revision == 0 || now.Facts <= l.facts.revision {
		return nil
	}
	from := max(l.facts.revision, now.Duty) // A collector that lacks its latest duty must fetch.
	l.facts.revision = now.Latest()
	return frames.get(c, from, now.Latest())
}

// factFrames keeps the last frame, since a committee's members mostly need the same.
type factFrames struct {
	mu    sync.Mutex
	key   factsKey
	frame []byte
}

type factsKey struct {
	committees [2]int
	from, to   uint64
}

func (f *factFrames) get(c caller, from, to uint64) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	key := factsKey{[2]int{c.committee(c.head.Current), c.committee(c.head.Next)}, from, to}
	if key == f.key {
		return f.frame
	}
	facts, listed := wire.Facts{From: from, To: to}, map[string]bool{}
	for _, active := range []*state.ActiveEpoch{c.head.Current, c.head.Next} {
		if committee := c.committee(active); committee >= 0 {
			lines, since := c.head.Retargeted(active, committee, from)
			facts.From = max(facts.From, since)
			for _, line := range lines {
				if !listed[line.Line] {
					facts.Lines, listed[line.Line] = append(facts.Lines, line), true
				}
			}
		}
	}
	f.key, f.frame = key, facts.Frame()
	return f.frame
}
