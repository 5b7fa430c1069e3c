package kafka

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// These bound the pause after a fetch that reached the end, in which a trickle of records gathers into one answer.
const leastGather, mostGather = 50 * time.Millisecond, time.Second

// gather returns that pause. A fetch costs as much as a thousand samples, and none is tested before the close.
// So the pauses are long, and shorten as that nears. The caller still has its claim.
func (r *round) gather() time.Duration {
	for _, p := range r.claimed {
		if p.hasBacklog() || p.past.to != 0 && (p.past.bytes < freePast || r.needsPast()) {
			return leastGather
		}
	}
	now, schedule := r.host.Now(), wire.Schedule{Window: r.duty.Window, Lag: r.duty.Lag}
	untilClose := schedule.Close(schedule.LastClosed(now) + 1).Sub(now)
	return max(leastGather, min(untilClose/2, r.duty.Window/10, mostGather))
}

// followLeader reads the followed partitions that one broker leads, so that a broker that fails holds up no other.
func (c *Consumer) followLeader(ctx context.Context, leader int32) {
	var gathered time.Duration
	for pause := time.Duration(0); clock.Sleep(ctx, pause) == nil && ctx.Err() == nil; {
		if pause = tick; !c.host.Ready() {
			continue
		}
		l := c.layout.Load()
		if err := c.takeUp(ctx, l, leader); err != nil {
			c.fail(ctx, err)
		}
		claimed := c.claim(l, leader)
		if len(claimed) == 0 {
			continue
		}
		r := round{Consumer: c, layout: l, leader: leader, claimed: claimed, duty: c.host.Duty(), paused: gathered}
		r.begin()
		err := cmp.Or(r.jump(ctx), r.readPresent(ctx), r.readBacklog(ctx), r.readPast(ctx))
		switch {
		case err != nil:
			c.fail(ctx, err)
		case r.more:
			pause = 0
		default:
			pause = r.gather()
			gathered = pause
		}
		c.release(claimed, &r.duty)
	}
}

// takeUp begins to follow a broker's chosen partitions. A state comes only once, so the records of the last longestPoll are their backlog.
func (c *Consumer) takeUp(ctx context.Context, l *layout, leader int32) error {
	var numbers []int32
	c.mu.Lock()
	for number := range c.chosen {
		if c.partitions[number] == nil && l.leader(number) == leader {
			numbers = append(numbers, number)
		}
	}
	c.mu.Unlock()
	since := c.host.Now().Add(-longestPoll)
	offsets, err := c.brokers.seek(ctx, leader, numbers, since)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, number := range numbers {
		if offset, known := offsets[number]; known && l.id == c.topicID {
			c.follow(number, place{cursor{Offset: offset}, since})
		}
	}
	return err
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
	for number, p := range claimed {
		p.followTime(c.host.Now())
		if p.busy = false; c.partitions[number] == p && c.deliverStates(p, duty) && c.host.Ready() {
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
	paused  time.Duration // for records to gather, since a round last reached the end
	more    bool          // it has made headway, and left records unread
}

// begin has the past read again if the round's duty wants records that earlier rounds have passed over.
func (r *round) begin() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followDutyLocked(&r.duty)
	for _, p := range r.claimed {
		p.followScope(&r.scope, r.duty.Generation)
	}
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
				slowest = max(slowest, r.streams.slowest(here.line))
			}
		}
	}
	r.mu.Unlock()
	return cmp.Or(r.jumpTo(ctx, first, now.Add(-r.duty.freshFor(slowest))), r.jumpTo(ctx, again, time.Time{}))
}

func (r *round) jumpTo(ctx context.Context, numbers []int32, since time.Time) error {
	now := r.host.Now()
	offsets, err := r.brokers.seek(ctx, r.leader, numbers, since)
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
		p.addBacklog(p.at.Offset, offset)
		p.skipTo(offset, now)
	}
	return err
}

// skipTo passes over records. Any line may have had bad news in them, so each is behind until its next fresh sample.
func (p *partition) skipTo(offset int64, now time.Time) {
	p.at.cursor = cursor{Offset: offset}
	p.hearAll(now)
	for _, here := range p.Lines {
		here.line.Behind = max(1, now.Sub(p.at.ReadAt))
	}
}

func (r *round) readPresent(ctx context.Context) error {
	offsets, wait := map[int32]cursor{}, tick
	for number, p := range r.claimed {
		if offsets[number] = p.at.cursor; p.hasBacklog() {
			wait = 0
		}
	}
	asked := r.host.Now() // The answer may be held up on its way, so it vouches for no later time.
	chunks, err := r.brokers.fetch(ctx, r.layout, r.leader, offsets, wait)
	for number, got := range chunks {
		p := r.claimed[number]
		if errors.Is(got.err, kerr.OffsetOutOfRange) {
			err = cmp.Or(err, r.restart(ctx, number, p, got.cutAt))
			continue
		}
		if err = cmp.Or(err, got.err); got.err != nil {
			continue
		}
		next := r.take(number, p, got, span{thePresent, p.at.Offset, math.MaxInt64, p.at.ReadAt})
		r.more = r.more || p.at.Offset < next && next < got.end
		r.mu.Lock()
		p.at.cursor = cursor{next, cmp.Or(got.lastEpoch(), p.at.Epoch)}
		leaderLags := got.written < next // A new leader may not yet know how much is committed.
		if p.hold.excuses(got, asked) && next >= got.end && !leaderLags {
			p.at.ReadAt = asked
		}
		r.mu.Unlock()
	}
	return err
}

// restart goes to the present in a partition that no longer has the offset: it has expired, or the log has been cut back.
func (r *round) restart(ctx context.Context, number int32, p *partition, cutAt *int64) error {
	now := r.host.Now()
	offsets, err := r.brokers.seek(ctx, r.leader, []int32{number}, now.Add(-r.duty.freshFor(0)))
	offset, known := offsets[number]
	if !known {
		return err
	}
	return r.readBackAfterLoss(ctx, number, p, offset, gap{p.at.Offset, cutAt})
}

// readBackAfterLoss goes on from an offset, and reads what is left before it as if the partition had just been found.
func (r *round) readBackAfterLoss(ctx context.Context, number int32, p *partition, offset int64, lost gap) error {
	floor, err := r.endOf(ctx, number, lost)
	if err != nil {
		return err
	}
	now := r.host.Now()
	recent, err := r.brokers.seek(ctx, r.leader, []int32{number}, now.Add(-longestPoll))
	if from, known := recent[number]; known {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.loseRecords(number, p); offset != p.at.Offset {
			p.skipTo(offset, now)
		}
		p.setFloor(floor, lost)
		p.at.Epoch, p.Resume.cursor = nil, cursor{Offset: min(from, offset)}
		p.backlog.from, p.backlog.to = from, offset
		p.past.beginBefore(min(from, offset))
	}
	return err
}

func (r *round) readBacklog(ctx context.Context) error {
	offsets := map[int32]cursor{}
	for number, p := range r.claimed {
		if p.hasBacklog() && !r.more {
			if offsets[number] = (cursor{Offset: p.backlog.from}); p.backlog.from == p.Resume.Offset {
				offsets[number] = p.Resume.cursor
			}
		}
	}
	chunks, err := r.brokers.fetch(ctx, r.layout, r.leader, offsets, 0)
	for number, got := range chunks {
		switch p := r.claimed[number]; {
		case got.err == nil: // An answer with no records says nothing about them, so they are asked for again.
			next := r.take(number, p, got, span{theBacklog, p.backlog.from, p.backlog.to, p.Resume.ReadAt})
			r.more = r.more || next > p.backlog.from
			r.mu.Lock()
			p.backlog.from = next
			r.mu.Unlock()
		case errors.Is(got.err, kerr.OffsetOutOfRange):
			err = cmp.Or(err, r.readBackAfterLoss(ctx, number, p, p.at.Offset, gap{p.backlog.from, got.cutAt}))
		default:
			err = cmp.Or(err, got.err)
		}
	}
	return err
}

// A part is one of the three places at which a partition is read.
type part int

const (
	thePresent part = iota
	theBacklog
	thePast
)

// A span is the offsets [from, to) of some part. None of its records was written before since, which is zero if that is not known.
type span struct {
	part     part
	from, to int64
	since    time.Time
}

// readerOf returns the reader for a part. The caller holds the parsing lock.
func (c *Consumer) readerOf(part part) *feed.RecordReader {
	if part == thePresent {
		if time.Since(c.readBackAt) > layoutEvery {
			c.backReader = nil
		}
		return c.reader
	}
	if c.readBackAt = time.Now(); c.backReader == nil {
		c.backReader = feed.NewRecordReader(c.config.Format, c.config.Naming, &c.filter)
	}
	return c.backReader
}

// take parses the records of a span that may be the collector's, and returns the offset to fetch next.
func (r *round) take(number int32, p *partition, got chunk, within span) (next int64) {
	if len(got.batches) == 0 {
		return within.from
	}
	r.parsing.Lock()
	defer r.parsing.Unlock()
	r.mu.Lock()
	if within.part != thePast && got.compacted(within.from, within.to) {
		r.loseToCompaction(number, p)
	}
	r.mu.Unlock()
	r.filter = freshFilter{Consumer: r.Consumer, number: number, partition: p, part: within.part, duty: &r.duty, paused: r.paused}
	reader := r.readerOf(within.part)
	var key []byte // Most records have that of the one before.
	var bytes int64
	byKey, begun, wanted := r.chooser.byKey(&r.duty), false, false
	next = r.brokers.eachRecord(got, within.from, func(one *record) {
		if one.millis <= 0 { // It has no time, so it gets the earliest at which it can have been written. Failing that, its offset keeps the order.
			one.millis = max(within.since.UnixMilli(), one.offset+1)
		}
		if !begun || string(one.key) != string(key) {
			key, begun, wanted = append(key[:0], one.key...), true, !byKey || r.chooser.picks(one.key, &r.duty)
			r.noteKey(key, number, within.part, &r.duty)
			if within.part == thePast && wanted {
				reader.Flush()
				r.filter.node = string(r.duty.nodeOf(key))
			}
		}
		if !wanted || one.offset >= within.to {
			return
		}
		bytes += one.size()
		reader.SetOffset(one.offset)
		if err := reader.Read(one.value, one.time()); err != nil && within.part == thePresent {
			r.countBad(number, one.offset, err)
		}
		if parts := reader.Garbled(); len(parts) > 0 {
			r.filter.noteGarbled(parts, garbling{one.offset, r.duty.date(one.time(), r.host.Now())})
		}
	}, func(offset int64, err error) {
		if offset < within.to {
			reader.Flush()
			r.countBad(number, offset, err)
			r.loseBatch(number, p, within.part, offset)
		}
	})
	reader.Flush()
	if !byKey {
		bytes = bytes * r.filter.own / max(1, r.filter.all)
	}
	if within.part == thePresent {
		r.ownBytes.Add(bytes)
	}
	return min(next, within.to)
}

func (c *Consumer) countBad(number int32, offset int64, err error) {
	c.badRecords.Add(1)
	c.badLog.Do(func() {
		c.logger.Warn("passed over a bad Kafka record", "partition", number, "offset", offset, "why", err)
	})
}

// loseToCompaction has every state read again. A record that is left is the last of its key, so its state can be trusted. The caller holds the lock.
func (r *round) loseToCompaction(number int32, p *partition) {
	r.loseRecords(number, p)
	if p.past.beginBefore(p.at.Offset); p.hasBacklog() {
		p.backlog.to = p.at.Offset
		p.past.beginBefore(p.backlog.from)
	}
}

// loseBatch takes one that cannot be read. No state from before it can be trusted, and those after it must be read again.
func (r *round) loseBatch(number int32, p *partition, in part, offset int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch in {
	case thePast:
		clear(p.reading.states)
		p.reading.start = max(offset, p.reading.from)
		return
	case theBacklog:
		p.backlog.to = p.at.Offset
	case thePresent:
		p.backlog.from = p.backlog.to
	}
	r.loseRecords(number, p)
	p.past.beginBefore(0)
}
