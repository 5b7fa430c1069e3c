package kafka

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorvet/quorvet/internal/support/clock"
)

// gather is the pause after a fetch that reached the end, in which a trickle of records gathers into one answer.
const gather = 50 * time.Millisecond

// longestHold is how long an open transaction may hold a partition up before that counts as lag. A direct write may be as late.
const longestHold = time.Minute

// followLeader reads the followed partitions that one broker leads, so that a broker that fails holds up no other.
func (c *Consumer) followLeader(ctx context.Context, leader int32) {
	for pause := time.Duration(0); clock.Sleep(ctx, pause) == nil && ctx.Err() == nil; {
		if pause = tick; !c.host.Ready() {
			continue
		}
		l := c.layout.Load()
		claimed := c.claim(l, leader)
		if len(claimed) == 0 {
			continue
		}
		r := round{Consumer: c, layout: l, leader: leader, claimed: claimed, duty: c.host.Duty()}
		err := cmp.Or(r.jump(ctx), r.readPresent(ctx), r.readBacklog(ctx))
		c.release(claimed, &r.duty)
		switch {
		case err != nil:
			c.fail(ctx, err)
		case r.more:
			pause = 0
		default:
			pause = gather
		}
	}
}

// claim keeps a partition's old and new leaders from being read at once.
func (c *Consumer) claim(l *layout, leader int32) map[int32]*partition {
	c.mu.Lock()
	defer c.mu.Unlock()
	claimed := map[int32]*partition{}
	for number, p := range c.partitions {
		if l.leader(number) == leader && !p.busy {
			claimed[number], p.busy = p, true
		}
	}
	return claimed
}

func (c *Consumer) release(claimed map[int32]*partition, duty *Duty) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range claimed {
		if p.busy = false; c.deliverStates(p, duty) && c.host.Ready() {
			p.Resume = p.at
		}
	}
}

// A round is one turn at a broker. It alone changes the places of the partitions that it has claimed, so it reads them without the lock.
type round struct {
	*Consumer
	layout  *layout
	leader  int32
	claimed map[int32]*partition
	duty    Duty
	more    bool // it has made headway, and left records unread
}

// jump takes each partition that has fallen behind to its oldest record that may still be tested.
func (r *round) jump(ctx context.Context) error {
	now := r.host.Now()
	since := now.Add(-r.duty.freshFor(0))
	var first, again []int32
	var slowest time.Duration
	r.mu.Lock()
	for number, p := range r.claimed {
		switch {
		case p.at.ReadAt.After(since) || p.jumpedAt.After(since):
		case p.jumpedAt.After(p.at.ReadAt): // The last jump was not enough, as when a record's time is far ahead.
			again = append(again, number)
		default:
			first = append(first, number)
			for _, here := range p.Lines {
				slowest = max(slowest, here.line.Interval)
			}
		}
	}
	r.mu.Unlock()
	return cmp.Or(r.jumpTo(ctx, first, now.Add(-r.duty.freshFor(slowest))), r.jumpTo(ctx, again, time.Time{}))
}

func (r *round) jumpTo(ctx context.Context, numbers []int32, since time.Time) error {
	now := r.host.Now()
	offsets, err := r.following.seek(ctx, r.leader, numbers, since)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, number := range numbers {
		offset, known := offsets[number]
		p := r.claimed[number]
		if known {
			p.jumpedAt = now
		}
		if !known || offset <= p.at.Offset {
			continue
		}
		if len(r.duty.OnChange) > 0 {
			if !p.hasBacklog() {
				p.backlog.from = p.at.Offset
			}
			p.backlog.to = offset
		}
		p.skipTo(offset, now)
	}
	return err
}

// skipTo passes over records. Any line may have had bad news in them, so each is behind until its next fresh sample.
func (p *partition) skipTo(offset int64, now time.Time) {
	p.at.Offset = offset
	p.hearAll(now)
	for _, here := range p.Lines {
		here.line.Behind = max(1, now.Sub(p.at.ReadAt))
	}
}

func (r *round) readPresent(ctx context.Context) error {
	offsets, wait := map[int32]int64{}, tick
	for number, p := range r.claimed {
		if offsets[number] = p.at.Offset; p.hasBacklog() {
			wait = 0
		}
	}
	asked := r.host.Now() // The answer may be held up on its way, so it vouches for no later time.
	chunks, err := r.following.fetch(ctx, r.layout, r.leader, offsets, wait)
	for number, got := range chunks {
		p := r.claimed[number]
		if errors.Is(got.err, kerr.OffsetOutOfRange) {
			err = cmp.Or(err, r.restart(ctx, number, p))
			continue
		}
		if err = cmp.Or(err, got.err); got.err != nil {
			continue
		}
		next := r.take(number, p, got, p.at)
		r.more = r.more || p.at.Offset < next && next < got.end
		r.mu.Lock()
		if !got.held || next > p.at.Offset {
			p.movedAt = asked
		}
		if p.at.Offset = next; next >= got.end && asked.Sub(p.movedAt) <= longestHold {
			p.at.ReadAt = asked
		}
		r.mu.Unlock()
	}
	return err
}

// restart goes to the present in a partition that no longer has the offset: it has expired, or the log has been cut back.
func (r *round) restart(ctx context.Context, number int32, p *partition) error {
	now := r.host.Now()
	offsets, err := r.following.seek(ctx, r.leader, []int32{number}, now.Add(-r.duty.freshFor(0)))
	if offset, known := offsets[number]; known {
		r.mu.Lock()
		defer r.mu.Unlock()
		p.skipTo(offset, now)
	}
	return err
}

func (r *round) readBacklog(ctx context.Context) error {
	offsets := map[int32]int64{}
	for number, p := range r.claimed {
		if p.hasBacklog() && !r.more {
			offsets[number] = p.backlog.from
		}
	}
	chunks, err := r.following.fetch(ctx, r.layout, r.leader, offsets, 0)
	for number, got := range chunks {
		p := r.claimed[number]
		next := p.backlog.from
		switch {
		case got.err == nil && next < got.end:
			next = r.take(number, p, got, place{next, p.Resume.ReadAt})
		case got.err != nil && !errors.Is(got.err, kerr.OffsetOutOfRange):
			err = cmp.Or(err, got.err)
		default: // Read what is left of it, if anything is.
			starts, failure := r.following.offsets(ctx, r.leader, []int32{number}, theStart)
			if err = cmp.Or(err, failure); starts[number] > next {
				next = starts[number]
			} else if failure == nil {
				next = p.backlog.to
			}
		}
		r.more = r.more || next > p.backlog.from
		r.mu.Lock()
		p.backlog.from = next
		r.mu.Unlock()
	}
	return err
}

// take parses the records that may be the collector's, and returns the offset to fetch next.
func (r *round) take(number int32, p *partition, got chunk, from place) (next int64) {
	if len(got.batches) == 0 {
		return from.Offset
	}
	r.parsing.Lock()
	defer r.parsing.Unlock()
	r.mu.Lock()
	unnamed := p.Unnamed
	r.mu.Unlock()
	r.filter = freshFilter{Consumer: r.Consumer, partition: p, duty: &r.duty, asked: map[string]bool{}}
	bad := func(offset int64, err error) {
		r.badRecords.Add(1)
		r.badLog.Do(func() {
			r.logger.Warn("passed over a bad Kafka record", "partition", number, "offset", offset, "why", err)
		})
	}
	// Most records have the key and the second of the one before.
	var key []byte
	var named bool
	var second, bytes int64
	next = r.following.eachRecord(got, from.Offset, func(one *record) {
		if one.millis <= 0 { // It has no time, so it gets the earliest at which it can have been written.
			one.millis = from.ReadAt.UnixMilli()
		}
		if string(one.key) != string(key) {
			key, named, second = append(key[:0], one.key...), r.duty.nodeOf(one.key) != nil, -1
		}
		if !named && !unnamed {
			return
		}
		if named && one.millis/1000 != second {
			second = one.millis / 1000
			r.mu.Lock()
			p.hearKey(one.key, &r.duty).note(one.time(), r.host.Now(), r.duty.Window)
			r.mu.Unlock()
		}
		if keyless := len(one.key) == 0; keyless != r.filter.keyless {
			r.reader.Flush()
			r.filter.keyless = keyless
		}
		bytes += one.size()
		if err := r.reader.Read(one.value, one.time()); err != nil {
			bad(one.offset, err)
		}
	}, bad)
	r.reader.Flush()
	if unnamed {
		bytes = bytes * r.filter.own / max(1, r.filter.all)
	}
	r.ownBytes.Add(bytes)
	return next
}
