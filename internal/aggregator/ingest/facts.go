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
					if frame := l.untoldFacts(l.Head()); frame != nil {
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
func (l *link) untoldFacts(head *state.Head) []byte {
	c := caller{id: l.id.Load(), head: head}
	now := head.RevisionsOf(c.id)
	if l.facts.revision == 0 || now.Facts <= l.facts.revision {
		return nil
	}
	from := max(l.facts.revision, now.Duty) // A collector that lacks its latest duty must fetch.
	l.facts.revision = now.Latest()
	return l.factFrames.get(c, from, now.Latest())
}

// factFrames shares each frame among a committee's links. After an edit of every line, making one for each link would take
// longer than a link waits for its Status.
type factFrames struct {
	// recent has a func() []byte for each factsKey, for as long as any link may have yet to send its Status.
	recent sync.Map
	// making is held to make a frame, so that hundreds of them keep no heartbeat of the log waiting.
	making sync.Mutex
}

type factsKey struct {
	committees      [2]int
	epoch, from, to uint64
}

func (f *factFrames) get(c caller, from, to uint64) []byte {
	key := factsKey{[2]int{c.committee(c.head.Current), c.committee(c.head.Next)}, c.head.Current.Number, from, to}
	frame, shared := f.recent.LoadOrStore(key, sync.OnceValue(func() []byte {
		f.making.Lock()
		defer f.making.Unlock()
		return factsFrame(c, from, to)
	}))
	if !shared {
		time.AfterFunc(wire.LinkTimeout, func() { f.recent.Delete(key) })
	}
	return frame.(func() []byte)()
}

func factsFrame(c caller, from, to uint64) []byte {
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
	return facts.Frame()
}
