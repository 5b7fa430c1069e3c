package stream

import (
	"math"
	"time"
)

// A Sample is a reading at a time, in Unix nanoseconds.
type Sample struct {
	Time  int64
	Value float64
}

// A Sum describes the first sample of a total that was added up from deltas. Rate is by the nanosecond, and known only if Rated.
type Sum struct {
	Rate  float64
	Rated bool
	// Continued says that the total has not just begun. Only the feed's note of its series is new.
	Continued bool
}

// A Source is the stream that feeds a series. One does at a time. Exported fields are saved.
type Source struct {
	*Identity // shared, so never changed
	Newest    Sample
	// Since is the time of the first sample of its present spell. It is paused while the next sample will begin one.
	Since int64
	// Former is the stream that it took over from under other labels. If that comes back, the series is its own.
	Former *Identity

	step    int64 // the time between its polls
	left    int64 // the time of the last sample after which it left a poll out
	resumed int64 // that of the next
	doubled int64 // the time of the last poll that had two samples
	slope   float64
	// reloaded says that step is the first since a load, so it may be as long as the collector was down.
	reloaded bool
}

// Slope returns by how much a second the newest sample rose from the one before.
func (src *Source) Slope() float64 { return src.slope }

// Note takes the source's newest sample.
func (src *Source) Note(s Sample) {
	last := src.Newest
	if last.Time == 0 || src.Since == paused && s.Time > last.Time {
		src.Since = s.Time
	}
	if src.Newest = s; last.Time == 0 {
		return
	}
	gap := s.Time - last.Time
	if gap <= src.step/2 {
		src.doubled = s.Time
	}
	if gap == 0 {
		return
	}
	src.reloaded = src.step == 0 && src.Since < last.Time
	if src.slope = (s.Value - last.Value) * 1e9 / float64(gap); src.step > 0 && gap > src.step+src.step/2 {
		src.left, src.resumed, gap = last.Time, s.Time, src.step+src.step/8
	}
	src.step = gap
}

// TakesTurns reports whether a rival comes only in polls that the source leaves out. Its label then gives each poll's result, or the step that a modem is at.
// A stream that measures something else comes whether the source does or not.
func (src *Source) TakesTurns(r *Rival, s Sample) bool {
	half := src.step / 2
	if len(r.Held) > 0 && r.against == src.Rest && r.Held[0].Time-r.since > half && src.resumed-r.Held[len(r.Held)-1].Time > half {
		r.turn = src.step
	}
	if s.Time-src.Newest.Time < r.turn/2 || s.Time-src.doubled < 2*r.turn { // Both have come in one poll.
		r.turn = 0
	}
	return r.turn > 0
}

const paused = math.MaxInt64

// BeginSpell has the next sample begin one.
func (src *Source) BeginSpell() { src.Since = paused }

// TookOverAfter reports whether the source replaced one with other labels, and began after some time.
func (src *Source) TookOverAfter(at int64) bool { return src.Former != nil && at < src.Spell().First }

// Spell returns the source's present one.
func (src *Source) Spell() Spell {
	spell := Spell{Part: src.Part, Rest: src.Rest, First: min(src.Since, src.Newest.Time), Last: src.Newest.Time}
	if !src.reloaded {
		spell.Step = src.step
	}
	return spell
}

// Yield takes the time of a poll under other labels. If the source was silent then, it ends a spell before that, and returns it.
func (src *Source) Yield(at int64) (ended Spell, yields bool) {
	ended = src.Spell()
	switch {
	case src.Since == paused:
		return ended, false
	case at > src.Newest.Time:
		src.Since = paused
	case src.Since <= src.left && src.left < at && at < src.resumed:
		ended.Last, src.Since = src.left, src.resumed
	default:
		return ended, false
	}
	return ended, true
}

// A Rival is what another stream with the same declared labels has sent since the source was last heard.
type Rival struct {
	// Held is tested if the stream takes over, or gets a series of its own.
	Held []Sample

	against Labels        // the source's undeclared ones
	since   int64         // the time of the source's newest sample meanwhile
	turn    int64         // the time between polls, while it takes turns with the source
	writes  int           // in which it came
	heard   time.Duration // the last of them
}

// A Move is what becomes of a rival.
type Move uint8

// The moves.
const (
	Wait     Move = iota
	Outrun        // it waits, and the source has been heard since its last sample
	TakeOver      // the source has stopped
	Split         // it runs beside the source and is no replica, so it measures something else
)

const (
	// Samples that arrive less than oneWrite apart came together. Those stamped less than that apart are of one poll.
	oneWrite = 50 * time.Millisecond
	// mostHeld covers a few writes of a poller that sends in batches.
	mostHeld = 64
)

// A replica takes over later than a successor. It is there all the time, so it would otherwise replace
// each probe that is late by its timeout with an answer of its own.
var (
	successor = patience{writes: 2, polls: 1.5}
	replica   = patience{writes: 3, polls: 2.25}
)

// patience is how often a rival must come without the source, and by how many of its polls it must be ahead.
type patience struct {
	writes int
	polls  float64
}

// Hold takes a sample that arrived at some time by a steady clock, and returns in how many writes the rival has come.
func (r *Rival) Hold(s Sample, arrived time.Duration) (writes int) {
	if len(r.Held) == mostHeld {
		r.Held = append(r.Held[:0], r.Held[1:]...)
	}
	if r.Held = append(r.Held, s); r.writes == 0 || arrived-r.heard >= oneWrite {
		r.writes, r.heard = r.writes+1, arrived
	}
	return r.writes
}

// Offer takes a rival's sample. The source is polled at some interval, which is 0 if it is not yet known.
func (src *Source) Offer(id Identity, r *Rival, s Sample, arrived, interval time.Duration) Move {
	wait := successor
	if id.Rest == src.Rest || interval == 0 {
		wait = replica
	}
	if len(r.Held) > 0 && r.against != src.Rest && r.since != src.Newest.Time { // It ran beside an earlier source, which says nothing of this one.
		*r = Rival{}
	}
	overdue := float64(s.Time-src.Newest.Time) > wait.polls*float64(interval)
	outrun := r.since != src.Newest.Time && len(r.Held) > 0
	beside := outrun && r.Held[0].Time <= src.Newest.Time+int64(oneWrite) && (!overdue || interval == 0)
	if r.since, r.against = src.Newest.Time, src.Rest; beside && id.Rest != src.Rest {
		r.Hold(s, arrived)
		return Split
	}
	if outrun {
		r.Held, r.writes = r.Held[:0], 0
	}
	switch {
	case r.Hold(s, arrived) >= wait.writes && overdue:
		return TakeOver
	case outrun:
		return Outrun
	}
	return Wait
}
