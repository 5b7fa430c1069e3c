package kafka

import (
	"context"
	"math"
	"time"
)

const (
	// paceMemory is how many polls a partition's usual pace is averaged over.
	paceMemory = 16
	// lasting is for how many polls in a row a partition must be busier, to rule out a poll that was only held up.
	lasting = 3
)

// A pace is how fast one partition grows. A new stream adds records, and counting them costs a few bytes where reading them costs a poll.
type pace struct {
	end   int64
	at    time.Time
	polls int
	// usual is its records a second, and spread is how far a poll tends to be from that.
	usual, spread float64
	// surplus is how many more records than usual have come since it was last looked into.
	surplus  float64
	from, to int64 // the offsets of the last poll that added to it
	streak   int   // polls in a row that did
}

func (p *pace) note(end int64, at time.Time) {
	count, seconds := float64(end-p.end), at.Sub(p.at).Seconds()
	if p.at.IsZero() || count < 0 || seconds <= 0 {
		*p = pace{end: end, at: at}
		return
	}
	off := count/seconds - p.usual
	if p.polls > 0 {
		extra := (off - p.spread/2) * seconds
		// A shortfall is remembered for a few polls, since its records may only be late.
		p.surplus = max(p.surplus, p.surplus*3/4, -p.usual*seconds) + extra
		if p.streak++; extra < 0.25 {
			p.streak = 0
		} else {
			p.from, p.to = p.end, end
		}
		p.spread += (math.Abs(off) - p.spread) / paceMemory
	}
	p.polls++
	p.usual += off / float64(min(p.polls, paceMemory))
	p.end, p.at = end, at
}

func (p *pace) grown() bool { return p.surplus >= 0.5 }

// measure asks where every partition ends, once in each poll, so that a steady stream gives the same count each time.
func (s *search) measure(ctx context.Context, now time.Time) {
	at := now.Add(s.poll / 4).Truncate(s.poll) // Not at a round time, when many pollers write.
	if at.Equal(s.measuredAt) {
		return
	}
	first := s.measuredAt.IsZero()
	if s.measuredAt = at; first { // The poll is already under way.
		return
	}
	lapsed, own := max(0, s.growthCredit)/paceMemory, s.ownBytes.Load()
	s.growthCredit -= lapsed
	s.leftOver, s.measuredOwn = min(lapsed, int64(growthShare*float64(own-s.measuredOwn))), own
	all := make([]int32, len(s.layout.leaders))
	for number := range all {
		all[number] = int32(number)
	}
	s.ask(ctx, all, func(leader int32, numbers []int32) error {
		ends, err := s.searching.offsets(ctx, leader, numbers, theEnd)
		for _, number := range numbers {
			if end, known := ends[number]; known {
				s.paces[number].note(end, at)
			}
		}
		return err
	})
}

// mostGrown returns the partition whose surplus stands out most from its usual swings, of those that no closer look is open for.
func (s *search) mostGrown() (number int32, found bool) {
	var most float64
	for i, p := range s.paces {
		k := s.looks[int32(i)]
		if score := p.surplus / (0.25 + p.spread*s.poll.Seconds()); p.grown() && score > most && (k == nil || k.purpose < forGrowth) {
			number, most = int32(i), score
		}
	}
	return number, most > 0
}

// lookAtGrowth opens one look at a time, once the last is paid for. Its credit is saved up for some polls.
func (s *search) lookAtGrowth() {
	if number, found := s.mostGrown(); found && s.growthCredit > 0 {
		p := &s.paces[number]
		s.looks[number], p.surplus = &look{purpose: forGrowth, stage: reading, offset: p.from, to: p.to}, 0
	}
}

// manyGrown reports whether too many partitions have grown for the patrol, as when every node gains a subscription.
func (s *search) manyGrown() bool {
	many := 0
	for _, p := range s.paces {
		if p.streak >= lasting {
			many++
		}
	}
	return many > len(s.paces)/8+lasting
}
