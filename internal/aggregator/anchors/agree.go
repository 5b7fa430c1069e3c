package anchors

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/anchor"
)

// Any majority of a committee holds an honest member. So whatever a majority say, an honest member says.
// Where no majority agree, an anchor stays as it is, and a mark falls on the side that makes a new collector more careful.

// mostSeats is room for any committee. A list of a constant size needs no memory from the heap.
const mostSeats = 64

// A ballot is what the members of a committee have offered for one line.
type ballot struct {
	// offers has the anchors of each member that has answered. There are at least a majority.
	offers   [][]anchor.Anchor
	majority int
	// unanimous says that every member who counts has answered.
	unanimous bool
	// faulty says that the line has an active fault.
	faulty bool
}

// agree returns a line's new anchors. waiting says that some members have a level which the log still lacks.
func (b *ballot) agree(stored []anchor.Anchor) (agreed []anchor.Anchor, waiting bool) {
	offered := map[anchor.Key][]*anchor.Anchor{}
	for _, member := range b.offers {
		for i := range member {
			others := offered[member[i].Key]
			offered[member[i].Key] = append(slices.Grow(others, max(0, len(b.offers)-len(others))), &member[i])
		}
	}
	candidates := slices.Clone(stored)
	for key, offers := range offered {
		if len(offers) >= b.majority {
			candidates = append(candidates, anchor.Anchor{Key: key, Marks: anchor.Pending})
		}
	}
	for _, old := range anchor.Sort(candidates) {
		offers := offered[old.Key]
		if len(b.offers)-len(offers) >= b.majority {
			continue
		}
		fresh := b.series(old, offers)
		waiting = waiting || fresh.Has(anchor.Pending) && count(offers, anchor.Pending) < len(offers)
		if !old.Moved(&fresh) {
			fresh = old
		}
		agreed = append(agreed, fresh)
	}
	return agreed, waiting
}

// measured reports whether a majority have measured each of some anchors' levels themselves, and not only passed it on.
func (b *ballot) measured(anchors []anchor.Anchor) (some bool) {
	for _, a := range anchors {
		if a.Kind == anchor.NoLevel {
			continue
		}
		members := 0
		for _, offer := range b.offers {
			if i, found := slices.BinarySearchFunc(offer, a.Key, anchor.Anchor.Compare); found && !offer[i].Has(anchor.Pending) {
				members++
			}
		}
		if some = members >= b.majority; !some {
			return false
		}
	}
	return some
}

// series returns the anchor that follows old.
func (b *ballot) series(old anchor.Anchor, offers []*anchor.Anchor) anchor.Anchor {
	// A level that nobody could check may be a fault's. It is better than none only if no member at all knows of one.
	unusable := anchor.Pending | anchor.Unchecked
	if old.Has(anchor.Pending) && b.unanimous && count(offers, anchor.Blamed) == 0 {
		unusable = anchor.Pending
	}
	fresh := old
	for _, kind := range []anchor.Kind{anchor.NoLevel, anchor.Gauge, anchor.Counter} {
		alike := slices.DeleteFunc(append(make([]*anchor.Anchor, 0, mostSeats), offers...), func(a *anchor.Anchor) bool { return a.Has(unusable) || a.Kind != kind })
		if len(alike) >= b.majority {
			if level, ok := b.level(&old, alike); ok {
				fresh = level
			}
		}
	}
	worked, answers := count(offers, anchor.Worked), len(b.offers)
	fresh.Mark(anchor.Worked, worked >= b.majority || old.Has(anchor.Worked) && answers-worked < b.majority)
	fresh.Mark(anchor.Stopped, count(offers, anchor.Stopped) >= b.majority)
	fresh.Mark(anchor.Blamed, b.faulty && answers-count(offers, anchor.Blamed) < b.majority)
	if !fresh.Has(anchor.Blamed) {
		fresh.Sizes[anchor.Fault] = 0
	} else if fresh.Sizes[anchor.Fault] = old.Sizes[anchor.Fault]; len(offers) >= b.majority {
		fresh.Sizes[anchor.Fault], _ = b.size(offers, anchor.Fault)
	}
	return fresh
}

// level returns the middle of some offers of one kind, if the liars among them cannot have taken that far from an honest member's.
func (b *ballot) level(old *anchor.Anchor, offers []*anchor.Anchor) (a anchor.Anchor, agreed bool) {
	a = anchor.Anchor{Key: offers[0].Key, Kind: offers[0].Kind}
	if a.Kind == anchor.NoLevel {
		return a, true
	}
	var most [anchor.SizeCount]float32
	for which := range a.Sizes {
		a.Sizes[which], most[which] = b.size(offers, which)
	}
	tolerance, allowance, noise := a.Sizes[anchor.Tolerance], a.Sizes[anchor.Allowance], a.Sizes[anchor.Noise]
	low, high := b.bounds(offers, func(a *anchor.Anchor) float32 { return a.Level })
	a.Level = low/2 + high/2
	if high-low > tolerance/2+allowance || most[anchor.Noise] > max(4*noise, tolerance/4) {
		return a, false
	}
	// Too little noise or range could make a healthy line alert, and too much could hide a fault.
	for _, which := range []int{anchor.Noise, anchor.Wander, anchor.Below, anchor.Above, anchor.Step} {
		a.Sizes[which] = min(most[which], 2*a.Sizes[which]+tolerance/4)
	}
	if most[anchor.Rate] > 1.5*a.Sizes[anchor.Rate] {
		a.Sizes[anchor.Rate] = 0
	}
	for _, which := range []int{anchor.Rate, anchor.Span} { // Only a majority can say that one of these no longer holds.
		if most[which] > 1.5*a.Sizes[which] && old.Kind == a.Kind && old.Sizes[which] > 0 && !old.Has(anchor.Distrusted) {
			a.Sizes[which] = old.Sizes[which]
		}
	}
	// Members in different places differ on a delay, and its range covers most of them.
	_, spread := b.bounds(offers, func(o *anchor.Anchor) float32 { return float32(math.Abs(float64(o.Level - a.Level))) })
	a.Sizes[anchor.Below] += min(spread, allowance)
	a.Sizes[anchor.Above] += min(spread, allowance)
	return a, true
}

// bounds returns a number that a majority's are at or over, and one that a majority's are at or under.
// So low is at most some honest member's, and high at least some honest member's. If all have answered, both are the median.
func (b *ballot) bounds(offers []*anchor.Anchor, number func(*anchor.Anchor) float32) (low, high float32) {
	numbers := make([]float32, 0, mostSeats)
	for _, a := range offers {
		numbers = append(numbers, number(a))
	}
	slices.Sort(numbers)
	return numbers[len(numbers)-b.majority], numbers[b.majority-1]
}

func (b *ballot) size(offers []*anchor.Anchor, which int) (low, high float32) {
	return b.bounds(offers, func(a *anchor.Anchor) float32 { return a.Sizes[which] })
}

func count(offers []*anchor.Anchor, mark anchor.Marks) (marked int) {
	for _, a := range offers {
		if a.Has(mark) {
			marked++
		}
	}
	return marked
}
