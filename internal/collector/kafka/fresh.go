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

// stale reports whether a sample is too old to test. Its series' usual delay is allowed for, as far as the test takes late samples.
func (d *Duty) stale(age, interval, usual time.Duration) bool {
	return age > min(d.freshFor(interval)+max(0, usual-d.Lag), d.freshFor(longestPoll))
}

// A freshFilter is the sink of the followed partitions. It passes on the samples of the collector's lines, and says which are not fresh.
// An old one could end a fault that has come back, or page for one that is over.
type freshFilter struct {
	*Consumer
	// These are of the records being parsed.
	number     int32
	partition  *partition
	part       part
	node       string // that their key names, if they are of the past
	duty       *Duty
	paused     time.Duration
	own, all   int64 // samples
	superseded int   // stale states that newer ones have displaced
	// These are of the last poll that was read in the past.
	bygone   feed.Subject
	bygoneAt time.Time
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

// A point is what its fields' samples share.
type point struct {
	line string
	// stamp is the producer's time, and time the cluster's.
	stamp, time time.Time
	arrival
	// here is nil for another collector's line. newest says that the line has had no later sample.
	here   *carried
	newest bool
}

// sift gives each sample its freshness, and returns those that the host should have now, in the same memory.
func (f *freshFilter) sift(samples []feed.Sample, now time.Time) []feed.Sample {
	var at point
	due := 0
	f.all, f.superseded = f.all+int64(len(samples)), 0
	f.knownStates.follow(f.duty)
	if f.streams.unlisted > len(f.streams.rows)/2 {
		f.streams.prune(f.lines, now)
	}
	for i := range samples {
		s := &samples[i]
		otherTime := i == 0 || s.Time != at.stamp
		if otherTime {
			at.stamp, at.time = s.Time, f.duty.date(s.Time, now)
			at.arrival = arrivalOf(at.time, now, f.paused)
		}
		if otherTime || s.Line != at.line {
			at.line = s.Line
			f.hear(&at, now)
		}
		if at.here == nil {
			continue
		}
		s.Time = at.time
		f.own++
		if f.part == thePresent && f.siftPresent(s, &at, now) || f.part != thePresent && f.siftOld(s, at.here, now) {
			if due < i {
				samples[due] = *s
			}
			due++
		}
	}
	return samples[:due]
}

// hear finds a point's line, and notes that it has come.
func (f *freshFilter) hear(at *point, now time.Time) {
	at.here, at.newest = f.partition.Lines[at.line], false
	switch {
	case at.here != nil:
	case !f.duty.hasLine(at.line):
		return
	case f.part == thePresent:
		at.here = f.carry(f.partition, at.line, now)
	default:
		at.here = &carried{line: f.hearingOf(at.line)}
	}
	if f.duty.Guessed && at.age < -farAhead {
		at.here.line.misdated = true
	}
	if f.part == thePresent {
		at.here.heard = true
		at.here.lastAt, at.newest = now, at.here.line.note(at.arrival, f.duty.Window)
	}
}

// siftPresent reports whether a sample is for the host now. Each series has a pace and a delay of its own, since each may have its own pipeline.
func (f *freshFilter) siftPresent(s *feed.Sample, at *point, now time.Time) (due bool) {
	here, line, age, newest := at.here, at.here.line, at.age, at.newest
	own := f.streams.enter(line, s.Series)
	isState := f.isState(s.Series, own)
	own.note(at.arrival, f.duty.Window)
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

// siftOld is siftPresent for the backlog and the past. The host tests no other metrics of the backlog than states.
// But it needs to know which it has missed, and any may be a cause that is sent once, or the life that ends one.
// The polls of the past show only whether a state has been replaced.
func (f *freshFilter) siftOld(s *feed.Sample, here *carried, now time.Time) (due bool) {
	own := f.streams.find(here.line, s.Series)
	if s.Freshness = stream.ReadBack; !f.isState(s.Series, own) {
		here.Mixed = true
		if f.part == theBacklog {
			return s.Time.Before(now)
		}
		repeats := f.bygone == *s.Subject && f.bygoneAt.Equal(s.Time) // A point's fields all say the same.
		s.Freshness, f.bygone, f.bygoneAt = stream.Bygone, *s.Subject, s.Time
		return !repeats
	}
	isNewcomer := f.part == thePast && !f.partition.reading.tellsOf(s.Line, &f.scope)
	if isNewcomer || !f.mayHoldNode(f.number, here.line.MovedTo) || !f.noteState(s, now) {
		return false
	}
	if f.part == thePast {
		return !f.keep(f.partition.reading.states, s)
	}
	return !f.keep(f.partition.waiting, s)
}

// noteState takes a sample of a state, and reports whether it can be trusted.
func (f *freshFilter) noteState(s *feed.Sample, now time.Time) (trusted bool) {
	here := f.carry(f.partition, s.Line, now)
	if f.part == thePresent || !here.States {
		here.States, here.Among = true, len(f.layout.Load().leaders)
	}
	if f.part == thePresent {
		here.line.MovedTo, here.line.knownIn = "", max(here.line.knownIn, f.duty.Generation)
	}
	if f.part != thePast { // A state of the past waits for the end of its stretch, which may never be read.
		here.line.Found = ownState
	} else if f.node == f.duty.NodeOf[s.Line] {
		here.keyedBy = f.node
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
