package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// queuedFor is more than the minute by which a sample may be late and still be tested. mostQueued bounds the bytes of all streams together.
	queuedFor  = 90 * time.Second
	mostQueued = 64 << 20
	// frameBytes is what a frame is charged besides its own.
	frameBytes = 64
	// openingFor is how long members that connect share one copy of the held values.
	openingFor = 5 * time.Second
)

// A queue has the streams' recent samples.
//
// Samples that were committed together have one place. Places only grow, also across restarts, and are about the time in Unix nanoseconds.
type queue struct {
	streams map[wire.StreamID]*stream
	place   uint64
	// unsealed has the streams with samples that have no place yet. full says that one of them has a full chunk.
	unsealed []*stream
	full     bool
	// order has the stream of each frame, oldest first, and queued their size.
	order  []*stream
	queued int
}

// A stream has the samples of one committee's lines, for some of its members.
type stream struct {
	// names is sorted, and lines has the line of each.
	names []string
	lines []*line
	// readers has the members that are connected, by name.
	readers map[string]*member

	next   relayed.Chunk
	frames []frame
	// dropped is the place of the last frame to leave.
	dropped uint64
	opening *opening
}

type frame struct {
	place uint64
	bytes []byte // never changed
}

// An opening is what a connection begins with: the stream's series and their values, as of some place.
type opening struct {
	frames []byte
	// extras is for the members that know relayed.ListsLines, and spells for those that know relayed.TellsSpells.
	extras, spells []byte
	place          uint64
	made           time.Time
}

func (q *queue) enqueue(to *stream, e *relayed.Entry) {
	if len(to.next.Bytes) == 0 {
		q.unsealed = append(q.unsealed, to)
	}
	to.next.Add(e)
	q.full = q.full || len(to.next.Bytes) >= relayed.FullChunk
}

// seal gives a place to the samples that have none, and wakes their members.
func (q *queue) seal(place uint64) {
	for _, s := range q.unsealed {
		sealed := frame{place, relayed.SamplesFrame(place, s.next.Bytes)}
		s.frames, q.order, q.queued = append(s.frames, sealed), append(q.order, s), q.queued+len(sealed.bytes)+frameBytes
		s.next.Reset()
		for _, m := range s.readers {
			signal(m.wake)
		}
	}
	q.place, q.unsealed, q.full = place, q.unsealed[:0], false
}

// trim keeps the queue within its bounds.
func (q *queue) trim(now time.Time) {
	for len(q.order) > 0 {
		s := q.order[0]
		oldest := s.frames[0]
		if q.queued <= mostQueued && int64(oldest.place) > now.Add(-queuedFor).UnixNano() {
			return
		}
		s.frames[0], q.order[0] = frame{}, nil
		s.frames, q.order = s.frames[1:], q.order[1:]
		s.dropped, q.queued = oldest.place, q.queued-len(oldest.bytes)-frameBytes
	}
}

// dropFrames empties the queue.
func (q *queue) dropFrames() { q.trim(latest.Add(-time.Hour)) }

// dropOpenings frees those that no member would be given any more.
func (q *queue) dropOpenings(now time.Time) {
	for _, s := range q.streams {
		if s.opening != nil && now.Sub(s.opening.made) > openingFor {
			s.opening = nil
		}
	}
}

// after returns the frames after some place.
func (s *stream) after(place uint64) []frame {
	at, _ := slices.BinarySearchFunc(s.frames, place+1, func(f frame, place uint64) int { return cmp.Compare(f.place, place) })
	return s.frames[at:]
}

// open returns the stream's opening. All its samples must be sealed, at the given place or before.
func (s *stream) open(place uint64, h *shelf) *opening {
	if s.opening != nil && s.opening.place >= s.dropped {
		return s.opening
	}
	o := &opening{place: place, made: time.Now()}
	o.frames = s.appendHeld(nil, relayed.KindHeld)
	o.extras = s.appendHeld(relayed.LinesFrames(s.names), relayed.KindReplaced)
	o.spells = append(h.spellFrames(s.lines, secondOf(unixNow())), s.crowdedFrames()...)
	s.opening = o
	return o
}

// appendHeld adds the frames of one kind, KindHeld or KindReplaced.
func (s *stream) appendHeld(frames []byte, kind wire.Kind) []byte {
	var chunk relayed.Chunk
	for _, l := range s.lines {
		for _, one := range l.series {
			if one.replaced != (kind == relayed.KindReplaced) {
				continue
			}
			one.addHeld(&chunk)
			if len(chunk.Bytes) >= relayed.FullChunk {
				frames = append(frames, wire.Frame(kind, chunk.Bytes)...)
				chunk.Reset()
			}
		}
	}
	return append(frames, wire.Frame(kind, chunk.Bytes)...)
}

// setLines reports whether they have changed. The members must then be told, since each calls only those lines healthy.
func (s *stream) setLines(names []string, h *shelf) (changed bool) {
	if slices.Equal(names, s.names) {
		return false
	}
	for _, l := range s.lines {
		h.leave(l, s)
	}
	s.lines = make([]*line, len(names))
	for i, name := range names {
		s.lines[i] = h.enter(name, s)
	}
	s.names = names
	s.opening = nil
	return true
}
