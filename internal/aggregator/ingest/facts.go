package ingest

import (
	"context"
	"slices"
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
			if l.inUse(head) {
				l.pushFacts()
			}
		}
	}
}

// pushFacts works in the background. A member that does not read has one push waiting at most, and holds up nobody.
func (l *link) pushFacts() {
	if l.facts.due.Add(1) > 1 {
		return
	}
	go func() {
		for asked := int64(1); asked > 0; asked = l.facts.due.Add(-asked) {
			l.sendFacts()
		}
	}()
}

func (l *link) sendFacts() {
	l.facts.mu.Lock()
	news := l.untoldFacts(l.Head())
	l.facts.mu.Unlock()
	frame := l.factFrames.get(news)
	l.facts.mu.Lock()
	defer l.facts.mu.Unlock()
	if l.facts.revision < news.to {
		l.facts.revision = news.to
		l.send(frame)
	}
}

func (l *link) inUse(head *state.Head) bool { return !l.spare.Load() || l.newest.Load() >= head.Last-1 }

// toldFacts is how far a link's collector has been brought.
type toldFacts struct {
	// mu is held from reading revision until sending, so that a link's revisions never go back.
	mu sync.Mutex
	// revision is the latest that the link has named, or 0 before its first Status.
	revision uint64
	// withheld says that its last Status left out some large facts.
	withheld bool
	// due counts the calls of pushFacts that have yet to be served.
	due atomic.Int64
}

// untold is the facts that a link has yet to carry. It is zero if there are none.
type untold struct {
	caller
	from, to uint64
	large    bool
}

// untoldFacts needs l.facts.mu.
func (l *link) untoldFacts(head *state.Head) untold {
	c := caller{id: l.id.Load(), head: head}
	now := head.RevisionsOf(c.id)
	if l.facts.revision == 0 || now.Facts <= l.facts.revision {
		return untold{}
	}
	news := untold{caller: c, from: max(l.facts.revision, now.Duty), to: now.Latest()} // A collector that lacks its latest duty must fetch.
	for active := range head.Epochs {
		committee := c.committee(active)
		news.large = news.large || committee >= 0 && head.RetargetedOver(wire.MostPlainFacts, active, committee, news.from)
	}
	return news
}

// factsForStatus returns the revision that a Status names, and any frame that must precede it. It needs l.facts.mu.
//
// After an edit of every line, the committees' frames take longer to make than a collector waits for a Status.
// So it does not wait for large facts, and stays behind as if that edit were still being applied.
func (l *link) factsForStatus(head *state.Head) (frame []byte, revision uint64) {
	news, again := l.untoldFacts(head), l.facts.withheld
	l.facts.withheld = news.large && (l.inUse(head) || !again)
	switch {
	case !news.large:
		frame = l.factFrames.get(news)
	case l.inUse(head):
		l.pushFacts()
	}
	if l.facts.withheld {
		return nil, news.from
	}
	// A spare link leaves large facts to the other two. If they have failed, its second Status makes the collector fetch.
	return frame, head.RevisionsOf(l.id.Load()).Latest()
}

// factFrames shares each frame among a committee's links.
type factFrames struct {
	// recent has a func() []byte for each factsKey, for as long as any link may have yet to send its Status.
	recent sync.Map
	// making is held to make a large frame, so that hundreds of them keep no heartbeat of the log waiting.
	making chan struct{}
}

type factsKey struct {
	committees      [2]int
	epoch, from, to uint64
}

// get returns nil if there is nothing to tell.
func (f *factFrames) get(news untold) []byte {
	if news.to == 0 {
		return nil
	}
	head := news.head
	key := factsKey{[2]int{news.committee(head.Current), news.committee(head.Next)}, head.Current.Number, news.from, news.to}
	frame, _ := f.recent.LoadOrStore(key, sync.OnceValue(func() []byte {
		if news.large {
			f.making <- struct{}{}
			defer func() { <-f.making }()
		}
		time.AfterFunc(wire.LinkTimeout, func() { f.recent.Delete(key) })
		return news.factsBetween(news.from, news.to).Frame()
	}))
	return frame.(func() []byte)()
}

func (c caller) factsBetween(from, to uint64) wire.Facts {
	facts := wire.Facts{From: from, To: to}
	for _, active := range []*state.ActiveEpoch{c.head.Current, c.head.Next} {
		if committee := c.committee(active); committee >= 0 {
			listed := make(map[string]bool, len(facts.Lines))
			for _, line := range facts.Lines {
				listed[line.Line] = true
			}
			lines, since := c.head.Retargeted(active, committee, from)
			facts.From, facts.Lines = max(facts.From, since), slices.Grow(facts.Lines, max(0, len(lines)-len(listed)))
			for _, line := range lines {
				if !listed[line.Line] {
					facts.Lines = append(facts.Lines, line)
				}
			}
		}
	}
	return facts
}
