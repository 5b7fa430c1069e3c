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
	// newcomers are the lines that have come since it began. It may have passed over their later states, so it tells nothing of them.
	newcomers map[string]bool
}

func pastBefore(offset int64) past {
	from := max(0, offset-firstStretch)
	return past{from: from, at: from, to: offset, states: oldStates{}}
}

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

// readPast takes one partition's past a step further, if nothing more pressing is left to read.
func (r *round) readPast(ctx context.Context) error {
	for number, p := range r.claimed {
		r.mu.Lock()
		p.followDuty(&r.duty)
		r.mu.Unlock()
		if r.more || p.past.to == 0 || p.hasBacklog() || len(p.waiting) > 0 || p.lateBy(&r.duty, r.host.Now()) > 0 {
			continue
		}
		if p.past.bytes < freePast || r.duty.LacksStates && r.pastPace.AllowN(time.Now(), fetchBytes) {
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
			return r.partitions[number] == p && p.Lines[line] != nil && p.Lines[line].Floor < w.to
		})
		w.stepBack()
		p.settleDeeper()
	}
	return nil
}

// longestSought bounds the blindness of a line that shows life, while its state is sought. Many lines have none, and a busy topic's past takes days to read.
const longestSought = time.Hour

// Sought returns the lines that have had no state, while the past of one of their partitions is being read for one.
// Their links may have been down since before the first record that has been read, so they may not be called healthy.
// A line is sought only once: until the host has been given a state, or the past has been read. One that shows life is also let go once
// its anchors say whether it has any state, or longestSought has passed. The reading goes on after that.
// Any other sends just what a dead link would, and its earlier collectors may have left it before they found its state.
func (c *Consumer) Sought() map[string]bool {
	duty, sought := c.host.Duty(), map[string]bool{}
	c.mu.Lock()
	defer c.mu.Unlock()
	unread := map[*hearing]bool{}
	for _, p := range c.partitions {
		for line, here := range p.Lines {
			if duty.Inherited[line] && (duty.Alive[line] || !duty.LacksStates) {
				here.line.Sought = false
			}
			if here.line.Sought {
				unread[here.line] = unread[here.line] || p.past.to != 0 && !here.pastRead
			}
		}
	}
	now := time.Now()
	elapsed := now.Sub(cmp.Or(c.soughtAt, now))
	c.soughtAt = now
	for line, h := range c.lines {
		if left, carried := unread[h]; carried && !left || h.SoughtFor >= longestSought && duty.Alive[line] {
			h.Sought = false
		}
		if h.Sought && unread[h] && duty.LacksStates {
			sought[line], h.SoughtFor = true, h.SoughtFor+elapsed
		}
	}
	return sought
}
