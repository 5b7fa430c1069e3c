package kafka

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

const (
	// So many bytes of each partition's past are read at once. More is read only while a line lacks a state, at pastRate bytes a second in all.
	freePast, pastRate = 8 << 20, 1 << 20
	// firstStretch counts records.
	firstStretch = 64
)

// A past is the part of a partition from before it was followed for the present lines. A state may have last changed days ago.
// So the past is read back stretch by stretch, from the newest, and each stretch's states are given to the host as it ends.
type past struct {
	// The stretch being read is [from, to), and at is how far that has got. Nothing is left if to is 0.
	from, at, to int64
	start        int64 // nothing below it can be read, as far as is known
	stretchBytes int
	bytes        int
	states       oldStates
	generation   int32 // of the duty that it began with
}

// beginBefore begins the reading again, from an offset.
func (p *past) beginBefore(offset int64) {
	from := max(0, offset-firstStretch)
	*p = past{from: from, at: from, to: offset, states: oldStates{}, generation: p.generation}
}

// tellsOf reports whether the reading has kept a line's states from its beginning.
func (p *past) tellsOf(line string, s *scope) bool { return s.lines[line] <= p.generation }

// stepBack begins the stretch before this one. Stretches grow until each takes a few fetches, since the last one reads past the end.
func (p *past) stepBack() {
	records := max(1, p.to-p.from)
	if p.stretchBytes < 4*fetchBytes {
		records *= 4
	}
	if p.to, p.stretchBytes = p.from, 0; p.to <= p.start {
		p.to = 0
	}
	p.from = max(p.start, p.to-records)
	p.at = p.from
}

// needsPast reports whether to read on beyond the free bytes.
func (r *round) needsPast() bool { return r.duty.LacksStates || r.seeksOwnStates.Load() }

// readPast takes one partition's past a step further, if nothing more pressing is left to read.
func (r *round) readPast(ctx context.Context) error {
	for number, p := range r.claimed {
		if r.more || p.past.to == 0 || p.hasBacklog() || len(p.waiting) > 0 || p.lateBy(&r.duty, r.host.Now()) > 0 {
			continue
		}
		if p.past.bytes < freePast || r.needsPast() && r.pastPace.AllowN(time.Now(), fetchBytes) {
			return r.readStretch(ctx, number, p)
		}
	}
	return nil
}

func (r *round) readStretch(ctx context.Context, number int32, p *partition) error {
	w := p.takeTurn()
	chunks, err := r.brokers.fetch(ctx, r.layout, r.leader, map[int32]cursor{number: {Offset: w.at}}, 0)
	got, answered := chunks[number]
	switch {
	case errors.Is(got.err, kerr.OffsetOutOfRange):
		starts, err := r.brokers.offsets(ctx, r.leader, []int32{number}, theStart)
		if err != nil {
			return err
		}
		w.start = max(starts[number], w.at+1)
		w.at = w.start
		r.mu.Lock()
		clear(w.states) // What followed them has expired.
		r.mu.Unlock()
	case !answered || got.err != nil:
		return cmp.Or(err, got.err)
	case len(got.batches) == 0: // A broker answers so if its older storage is slow. The records are asked for again.
		return nil
	default:
		w.at = r.take(number, p, got, span{thePast, w.at, w.to, time.Time{}})
		w.bytes, w.stretchBytes = w.bytes+len(got.batches), w.stretchBytes+len(got.batches)
	}
	if r.more = true; w.at >= w.to {
		r.mu.Lock()
		defer r.mu.Unlock()
		w.states.deliver(r.host, p, func(line string) bool { // Another partition may have lost records meanwhile.
			here := p.Lines[line]
			trusted := here != nil && here.Floor < w.to
			due := r.partitions[number] == p && trusted && w.tellsOf(line, &r.scope)
			if due {
				r.noteFoundLocked(here, r.duty.NodeOf[line])
			}
			return due
		})
		w.stepBack()
		p.settleDeeper()
	}
	return nil
}
