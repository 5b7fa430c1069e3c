package kafka

import (
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// batching is how long a pipeline that works may hold a sample. Telegraf's defaults take half of it.
const batching = 20 * time.Second

// freshFor returns the age up to which a sample speaks of the present, for a line that is polled at some interval.
// A slow poll stays fresh until just before the next is due, but the test takes none that is over a minute late.
func (d *Duty) freshFor(interval time.Duration) time.Duration {
	return d.Lag + max(batching, d.Window, min(interval-tick, time.Minute))
}

// A delay is how late the samples of a line or a series come. A pipeline that is always late has nothing newer to give, unlike one that is catching up.
type delay struct {
	Usual time.Duration `json:"usual_delay,omitempty"`

	// These are the ages on arrival of the newest sample, and of the one that came at checkedAt.
	last, checked time.Duration
	checkedAt     time.Time
}

// arrive takes the age of the newest sample. A backlog cannot raise the usual delay, since its ages fall as it is read.
func (d *delay) arrive(age time.Duration, now time.Time) {
	if since := now.Sub(d.checkedAt).Abs(); since >= batching/2 {
		catchingUp := d.checked-age > since/4
		if steady := min(age, d.last); !d.checkedAt.IsZero() && (steady < d.Usual || !catchingUp) {
			d.Usual = steady
		}
		d.checked, d.checkedAt = age, now
	}
	d.last = age
}

// stale reports whether a sample is too old to test. Its series' usual delay is allowed for, as far as the test takes late samples.
func (d *Duty) stale(age, interval, usual time.Duration) bool {
	return age > min(d.freshFor(interval)+max(0, usual-d.Lag), d.freshFor(longestPoll))
}

// A freshFilter is the sink of the followed partitions. It passes on the samples of the collector's lines, and says which are not fresh.
// An old one could end a fault that has come back, or page for one that is over.
type freshFilter struct {
	*Consumer
	// These are of the records being parsed.
	partition  *partition
	part       part
	duty       *Duty
	own, all   int64 // samples
	superseded int   // stale states that newer ones have displaced
}

func (f *freshFilter) Ready() bool { return f.host.Ready() }

// Drop counts only the present, since the rest may be read many times.
func (f *freshFilter) Drop(problem feed.Problem, n int, detail string) {
	if f.part == thePresent {
		f.host.Drop(problem, n, detail)
	}
}

func (f *freshFilter) Take(samples []feed.Sample, _ bool, receipt *feed.Receipt) {
	f.mu.Lock()
	samples = f.sift(samples, f.host.Now().Round(0))
	f.mu.Unlock()
	if f.host.Take(samples, false, receipt); f.superseded > 0 {
		f.Drop(feed.Stale, f.superseded, "a state had changed again by the time that it was read")
	}
}

// sift gives each sample its freshness, and returns those that the host should have now, in the same memory.
func (f *freshFilter) sift(samples []feed.Sample, now time.Time) []feed.Sample {
	var line string
	var t time.Time
	var h *carried
	var newest bool
	due := samples[:0]
	f.all, f.superseded = f.all+int64(len(samples)), 0
	for i := range samples {
		s := &samples[i]
		if s.Time = f.duty.date(s.Time, now); s.Line != line || !s.Time.Equal(t) { // The fields of a point share the answer.
			line, t = s.Line, s.Time
			h, newest = f.hear(line, t, now)
		}
		if h == nil {
			continue
		}
		if f.duty.Guessed && s.Time.Sub(now) > farAhead {
			h.line.misdated = true
		}
		if f.own++; f.part == thePresent && f.siftPresent(s, h, newest, now) || f.part != thePresent && f.siftOld(s, h, now) {
			due = append(due, *s)
		}
	}
	return due
}

// hear notes that a line has a sample of some time, and reports whether that is its newest. It returns nil for another collector's line.
func (f *freshFilter) hear(line string, t, now time.Time) (here *carried, newest bool) {
	switch here = f.partition.Lines[line]; {
	case here == nil && !f.duty.hasLine(line):
		return nil, false
	case here == nil && f.part != thePresent:
		return &carried{line: hearingOf(f.lines, line)}, false
	case f.part != thePresent:
		return here, false
	case here == nil:
		here = f.carry(f.partition, line, now)
	}
	here.lastAt = now
	if newest = here.line.note(t, now, f.duty.Window); newest {
		here.line.arrive(now.Sub(t), now)
	}
	return here, newest
}

// siftPresent reports whether a sample is for the host now. Each series has a pace and a delay of its own, since each may have its own pipeline.
func (f *freshFilter) siftPresent(s *feed.Sample, here *carried, newest bool, now time.Time) (due bool) {
	line := here.line
	own, age, isState := line.streamOf(s.Series), now.Sub(s.Time), f.isState(s.Series, f.duty)
	if own.note(s.Time, now, f.duty.Window) {
		own.arrive(age, now)
	}
	interval, usual := own.Interval, own.Usual
	if here.Mixed = here.Mixed || !isState; isState { // The time between its changes is no pace.
		if interval, usual = line.Interval, max(usual, line.Usual); !f.noteState(s, now) {
			return false
		}
	}
	if newest {
		line.Behind = 0
	}
	if !f.duty.stale(age, interval, usual) {
		return true
	}
	if s.Freshness = stream.Stale; newest {
		line.Behind = age
	}
	return !isState || !f.keep(f.partition.waiting, s)
}

// siftOld is siftPresent for the backlog and the past. Of other metrics than states, the host needs only to know that it has missed the latest.
func (f *freshFilter) siftOld(s *feed.Sample, here *carried, now time.Time) (due bool) {
	if s.Freshness = stream.ReadBack; !f.isState(s.Series, f.duty) {
		here.Mixed = true
		own := here.line.streams[streamName{s.Metric, s.Labels}]
		return f.part == theBacklog && now.Sub(s.Time) < longestPoll && s.Time.Before(now) && (own == nil || s.Time.After(own.newest))
	}
	if !f.noteState(s, now) {
		return false
	}
	if f.part == thePast {
		return !f.keep(f.partition.past.states, s)
	}
	return !f.keep(f.partition.waiting, s)
}

// noteState takes a sample of a state, and reports whether it can be trusted.
func (f *freshFilter) noteState(s *feed.Sample, now time.Time) (trusted bool) {
	here := f.carry(f.partition, s.Line, now)
	if f.part == thePresent || !here.States {
		here.States, here.Among = true, len(f.layout.Load().leaders)
	}
	if trusted = s.Offset >= max(f.partition.Floor, here.Floor); trusted {
		here.tailOf(streamName{s.Metric, s.Labels}).note(s, now)
	}
	return trusted
}

// keep reports whether an old state now waits. With no room it goes to the host at once, which takes none that is older than one that it has.
func (f *freshFilter) keep(states oldStates, s *feed.Sample) bool {
	added, displaced := states.add(*s, f.host.Now())
	f.superseded += displaced
	return added
}
