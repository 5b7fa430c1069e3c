package kafka

import (
	"maps"
	"time"
)

const (
	// longestPoll bounds the time between a line's polls.
	longestPoll = 15 * time.Minute
	// mostStreams bounds the series that are remembered of one line.
	mostStreams = 2048
)

// A place is how far a partition has been read.
type place struct {
	cursor
	// ReadAt is when the partition was last read to its end. All that was written before then is below Offset.
	ReadAt time.Time `json:"read_at"`
}

// A partition is one that may carry some of the collector's lines. Its exported fields outlast a restart.
type partition struct {
	// Resume is the last place before which nothing was left to do: no backlog, and no state that waits.
	Resume place `json:"resume"`
	// Among is how many partitions the topic had when this one was first followed.
	Among int                 `json:"among"`
	Lines map[string]*carried `json:"lines"`
	// Floor is the offset below which no state is trusted: see losses.go.
	Floor int64 `json:"floor,omitempty"`

	at       place
	foundAt  time.Time
	jumpedAt time.Time
	watch    timeWatch
	hold     hold
	busy     bool // a fetch is under way
	// The backlog is what was passed over, and is still to be read. There is none if from >= to.
	backlog struct{ from, to int64 }
	waiting oldStates // of the present and the backlog
	past    past
	deeper  past  // see past_deeper.go
	reading *past // the one of those two that has fetched last
	// finishedFor is the generation of the latest reading before the present one that reached the start.
	finishedFor int32
}

func (p *partition) hasBacklog() bool { return p.backlog.from < p.backlog.to }

func (p *partition) addBacklog(from, to int64) {
	if p.hasBacklog() {
		from = min(from, p.backlog.from)
	}
	if p.backlog.from, p.backlog.to = from, to; from < p.Resume.Offset {
		p.Resume.cursor = cursor{Offset: from}
	}
}

// carried is a line in one partition. All of a line's partitions share its hearing, since any one of them may seldom carry it.
type carried struct {
	// States says that the partition has had a state of the line that is sent only on change.
	States bool `json:"states,omitempty"`
	// Among is how many partitions the topic had when the last of those was read. Mixed says that it has had other samples of the line too.
	Among int  `json:"among,omitempty"`
	Mixed bool `json:"mixed,omitempty"`
	// Floor is like the partition's, for this line alone.
	Floor int64 `json:"floor,omitempty"`
	// Tails is by a hash of each state's series.
	Tails map[uint64]*tail `json:"tails,omitempty"`

	line    *hearing
	garbled *garbling // see garbled.go
	heard   bool      // in the present, by this run
	given   bool      // the host has had a state from this partition's past
	keyedBy string    // the line's node, if the past has had a state under its key
	lastAt  time.Time
}

// carry notes that a partition has a line. The caller holds the lock.
func (c *Consumer) carry(p *partition, line string, now time.Time) *carried {
	here := p.Lines[line]
	if here == nil {
		here = &carried{line: c.hearingOf(line), lastAt: now}
		p.Lines[line] = here
	}
	return here
}

// A hearing is what has come of one line.
type hearing struct {
	pace
	// Behind is not 0 if its newest sample was too old to test, or may have been jumped over. It says by how much.
	Behind time.Duration `json:"behind,omitempty"`
	// Sought says that a line is new, and that the past may yet have a state of it: see [Consumer.Sought].
	Sought bool    `json:"sought,omitempty"`
	Found  finding `json:"found,omitempty"`
	// SoughtFor is how long it has been blind for that.
	SoughtFor time.Duration `json:"sought_for,omitempty"`
	// MovedTo is the node that it has been given, if no state has come since. What other nodes once said of it no longer counts.
	MovedTo string `json:"moved_to,omitempty"`

	knownIn  int32    // the generation in which it was new, moved, or last had a state in the present
	streams  []uint32 // its series' numbers in some edition of the streamTable
	edition  uint32
	misdated bool // it has had a sample that was farAhead, or the time has gone back
}

func (c *Consumer) hearingOf(name string) *hearing {
	h := c.lines[name]
	if h == nil {
		h = &hearing{Sought: true, knownIn: c.scope.generation}
		c.lines[name] = h
	}
	return h
}

// silent reports whether two polls are missing. Nothing is missing from the part of a partition that has not been read.
func (p *partition) silent(h *hearing, window time.Duration) bool {
	return p.at.ReadAt.Sub(h.heardAt.time()) > max(h.Interval, window, time.Second)*5/2
}

// hearAll gives everything that the partition carried time to come again.
func (p *partition) hearAll(now time.Time) {
	for _, here := range p.Lines {
		here.line.heardAt = momentOf(now)
	}
}

// follow returns a partition, which is read from some place on unless it already is. The caller holds the lock.
func (c *Consumer) follow(number int32, from place) *partition {
	p := c.partitions[number]
	if p == nil {
		p = &partition{Resume: from, at: from, foundAt: c.host.Now(), Lines: map[string]*carried{}}
		p.waiting, p.watch = oldStates{}, timeWatch{p.foundAt}
		p.past.beginBefore(from.Offset)
		if l := c.layout.Load(); l != nil {
			p.Among = len(l.leaders)
		}
		c.partitions[number] = p
	}
	return p
}

// pruneLines forgets the lines that are no longer the collector's. The caller holds the lock.
func (c *Consumer) pruneLines(duty *Duty) {
	maps.DeleteFunc(c.lines, func(line string, _ *hearing) bool { return !duty.hasLine(line) })
	for _, p := range c.partitions {
		maps.DeleteFunc(p.Lines, func(line string, _ *carried) bool { return !duty.hasLine(line) })
	}
	c.streams.prune(c.lines, c.host.Now())
}

// deserted reports whether all of a partition's lines have long since moved to others.
func (p *partition) deserted() bool {
	for _, here := range p.Lines {
		if p.at.ReadAt.Sub(here.lastAt) <= 2*longestPoll || here.line.newest.time().Sub(here.lastAt) <= longestPoll {
			return false
		}
	}
	return len(p.Lines) > 0
}
