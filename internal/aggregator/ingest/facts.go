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
		pushed = append(pushed, make([]uint64, max(0, committeeCount(head)-len(pushed)))...)
		var due []*link
		for committee := range pushed {
			if revision := head.CommitteeRevisions(committee).Facts; revision != pushed[committee] {
				pushed[committee] = revision
				due = append(due, in.dueLinks(head, committee)...)
			}
		}
		go sendEach(due, statusBatch, (*link).sendDueFacts)
	}
}

// dueLinks returns those of a committee's links that need sendDueFacts. They are the ones that carry reports or their
// copies, so that a stalled aggregator delays no address. Any other hears with its next Status.
func (in *Server) dueLinks(head *state.Head, committee int) (due []*link) {
	for active := range head.Epochs {
		if committee >= len(active.Committees) {
			continue
		}
		for _, l := range in.directory.find(active.Committees[committee].Members) {
			if l.inUse(head) && l.facts.fallDue() {
				due = append(due, l)
			}
		}
	}
	return due
}

// fallDue reports whether the caller must see to sendDueFacts. So a member that does not read has one push waiting at most.
func (f *toldFacts) fallDue() bool { return f.due.Add(1) == 1 }

func (l *link) sendDueFacts() {
	for asked := int64(1); asked > 0; asked = l.facts.due.Add(-asked) {
		l.sendFacts()
	}
}

func (l *link) sendFacts() {
	l.facts.mu.Lock()
	head := l.Head()
	news := l.untoldFacts(head)
	l.facts.mu.Unlock()
	frame := news.frame()
	l.facts.mu.Lock()
	defer l.facts.mu.Unlock()
	if l.facts.revision < news.to {
		l.facts.revision = news.to
		l.sendAround(l.appendClosing(make([]byte, 0, 48), caller{id: l.id.Load(), head: head}), frame, nil)
	}
}

var joinScratch = sync.Pool{New: func() any { return new([]byte) }}

// sendAround sends a frame of facts between some small ones, in one write unless it is large.
func (l *link) sendAround(before, facts, after []byte) {
	const worthItsOwnWrite = 4 << 10 // Thousands of links would otherwise hold a copy each.
	if len(facts) < worthItsOwnWrite {
		joined := joinScratch.Get().(*[]byte)
		*joined = append(append(append((*joined)[:0], before...), facts...), after...)
		l.send(*joined)
		joinScratch.Put(joined)
	} else {
		l.send(before, facts, after)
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
	// mayTrail says that its collector has sent wire.ToleratesLag.
	mayTrail atomic.Bool
	// due counts the calls of fallDue that have yet to be served.
	due atomic.Int64
}

// untold is the facts that a link has yet to carry.
type untold struct {
	from, to uint64
	large    bool
	frame    func() []byte
}

var nothingUntold = untold{frame: func() []byte { return nil }}

// untoldFacts needs l.facts.mu.
func (l *link) untoldFacts(head *state.Head) untold {
	c := caller{id: l.id.Load(), head: head}
	now := head.RevisionsOf(c.id)
	if l.facts.revision == 0 || now.Facts <= l.facts.revision {
		return nothingUntold
	}
	return l.factFrames.between(c, max(l.facts.revision, now.Duty), now.Latest()) // A collector that lacks its latest duty must fetch.
}

// factsForStatus returns the revision that a Status names, and any frame that must precede it. It needs l.facts.mu.
//
// After an edit of every line, the committees' frames take longer to make than a collector waits for a Status.
// So it does not wait for large facts, and stays behind as if that edit were still being applied.
func (l *link) factsForStatus(head *state.Head) (frame []byte, revision uint64) {
	if settled, known := l.settledRevision(head); known {
		return nil, settled
	}
	news, again := l.untoldFacts(head), l.facts.withheld
	l.facts.withheld = news.large && (l.inUse(head) || !again)
	switch {
	case !news.large:
		frame = news.frame()
	case l.inUse(head) && l.facts.fallDue():
		go l.sendDueFacts()
	}
	if l.facts.withheld {
		return nil, news.from
	}
	// A spare link leaves large facts to the other two. If they have failed, its second Status makes the collector fetch.
	return frame, head.RevisionsOf(l.id.Load()).Latest()
}

// settledRevision returns what a spare link names in place of facts: a revision that the links in use have long since
// brought, if they work. One that they are only about to bring would make the collector fetch. It needs l.facts.mu.
func (l *link) settledRevision(head *state.Head) (revision uint64, known bool) {
	last, c := l.closing.Load(), caller{id: l.id.Load(), head: head}
	trails := l.facts.mayTrail.Load() && l.facts.revision != 0 && !l.inUse(head)
	if !trails || last == nil || last.window < head.Last {
		return 0, false
	}
	word, known := last.of(c)
	return max(l.facts.revision, word.Revision, head.RevisionsOf(c.id).Duty), known
}

// factFrames shares each frame among a committee's links, and the walk over its lines that finds the frame's size.
type factFrames struct {
	// recent has a func() untold for each factsKey, for as long as any link may have yet to send its Status.
	recent sync.Map
	// making is held to make a large frame, so that hundreds of them keep no heartbeat of the log waiting.
	making chan struct{}
}

type factsKey struct {
	committees      [2]int
	epoch, from, to uint64
}

// between returns the facts of a caller's committees that have changed between two revisions.
func (f *factFrames) between(c caller, from, to uint64) untold {
	key := factsKey{[2]int{c.committee(c.head.Current), c.committee(c.head.Next)}, c.head.Current.Number, from, to}
	news, known := f.recent.Load(key)
	if !known {
		news, _ = f.recent.LoadOrStore(key, sync.OnceValue(func() untold {
			time.AfterFunc(wire.LinkTimeout, func() { f.recent.Delete(key) })
			return f.measure(c, from, to)
		}))
	}
	return news.(func() untold)()
}

// measure leaves the frame to be made when it is first needed.
func (f *factFrames) measure(c caller, from, to uint64) untold {
	large := false
	for active := range c.head.Epochs {
		committee := c.committee(active)
		large = large || committee >= 0 && c.head.RetargetedOver(wire.MostPlainFacts, active, committee, from)
	}
	return untold{from: from, to: to, large: large, frame: sync.OnceValue(func() []byte {
		if large {
			f.making <- struct{}{}
			defer func() { <-f.making }()
		}
		return c.factsBetween(from, to).Frame()
	})}
}

func (c caller) factsBetween(from, to uint64) wire.Facts {
	facts := wire.Facts{From: from, To: to}
	for _, active := range []*state.ActiveEpoch{c.head.Current, c.head.Next} {
		if committee := c.committee(active); committee >= 0 {
			lines, since := c.head.Retargeted(active, committee, from)
			facts.From, facts.Lines = max(facts.From, since), withUnlisted(facts.Lines, lines)
		}
	}
	return facts
}

// withUnlisted adds the lines that a list lacks. It changes neither list, since a merger's are shared.
func withUnlisted(list, more []wire.LineFacts) []wire.LineFacts {
	if len(list) == 0 {
		return more
	}
	listed := make(map[string]bool, len(list))
	for _, line := range list {
		listed[line.Line] = true
	}
	list = slices.Clip(list)
	for _, line := range more {
		if !listed[line.Line] {
			list = append(list, line)
		}
	}
	return list
}
