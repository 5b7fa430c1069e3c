package stream

import (
	"slices"
	"time"
)

// A state that is sent on change never stops, so its own samples cannot show whether one under other labels replaces it or is a second link.
// To take a dead link for replaced hides a fault, so that needs proof. Relays and collectors ask for the same, in each label in which the two differ:
//
//   - Some polled metric of the line has gone from the old value to the new.
//   - No polled metric has had both at one time.
//   - Nor have the states: none had the new value until the old one's last word, unless the labels have only gone back to it.

// LastWord is how far apart the words of one event may come: an old modem's last and a new one's first, or the states that begin a subscription.
const LastWord = 5 * time.Second

// A Relation is what is known of two states of a line that differ only in undeclared labels. A later one claims more.
type Relation uint8

// The relations.
const (
	Beside   Relation = iota // they have run side by side, so they are two links
	Unproven                 // nothing shows either
	Changing                 // the polls have only just gone from the first's labels to the second's
	Replaced                 // the first goes on as the second
)

// Evidence is what a line's past shows about the states of one metric.
type Evidence struct {
	// Words has the first and last samples of those states.
	Words []Spell
	// Polls has the line's polled metrics.
	Polls []History
}

// MayGoOn reports whether a state has spoken at about another's last word, or later. It is asked before Relate.
// Two states never replace each other, which would leave none.
func MayGoOn(old, next Spell, nextIsReplaced bool) bool {
	lead := next.Last - old.Last
	return lead > 0 || lead >= -int64(LastWord) && !nextIsReplaced
}

// Relate says whether a state goes on as another.
func (e *Evidence) Relate(old, next Spell) Relation {
	if old.Part != next.Part || old.Rest == next.Rest {
		return Unproven
	}
	relation := Replaced
	for name := range (old.Rest + "," + next.Rest).All() {
		if old.Rest.Get(name) != next.Rest.Get(name) && relation != Beside {
			relation = min(relation, e.relateIn(name, old, next))
		}
	}
	return relation
}

func (e *Evidence) relateIn(name string, old, next Spell) Relation {
	from, to := old.Rest.Get(name), next.Rest.Get(name)
	for _, word := range e.Words { // The same link may have begun under yet other labels.
		if word.Part == next.Part && word.Rest.Get(name) == to {
			next.First = min(next.First, word.First)
		}
	}
	changing, changed, agreed := false, false, false
	for i := range e.Polls {
		polls := &e.Polls[i]
		if !polls.has(name, from) || !polls.has(name, to) {
			continue
		}
		c := change{polls.turns(name, from), polls.turns(name, to)}
		if c.overlaps() {
			return Beside
		}
		changing = changing || c.hasBegun(polls.Forgotten)
		if c.hasBegun(polls.Forgotten) && c.isOver() {
			changed, agreed = true, agreed || c.explains(old, next)
		}
	}
	switch {
	case agreed:
		return Replaced
	case changed:
		return Beside
	case changing:
		return Changing
	}
	return Unproven
}

// A change has one metric's turns with two values of a label. Neither list is empty.
type change struct{ old, next []Spell }

func (c change) overlaps() bool {
	return slices.ContainsFunc(c.old, func(old Spell) bool {
		return slices.ContainsFunc(c.next, func(next Spell) bool { return old.First <= next.Last && next.First <= old.Last })
	})
}

// hasBegun reports whether the new value has been polled since the old, at a time of which all is known.
func (c change) hasBegun(forgotten int64) bool {
	ended := c.old[len(c.old)-1].Last
	return c.next[len(c.next)-1].First > ended && ended > forgotten
}

// isOver reports whether the new value has been polled twice since the old, which has missed a poll meanwhile.
func (c change) isOver() bool {
	old, next := c.old[len(c.old)-1], c.next[len(c.next)-1]
	missed := next.Last-old.Last > old.Step+old.Step/2
	return missed && next.First < next.Last
}

// explains reports whether two states' words fit a change that is over.
func (c change) explains(old, next Spell) bool {
	const slack = int64(LastWord)
	if next.First >= old.Last-slack {
		return true
	}
	// Otherwise the labels must have gone back to those of an earlier turn, in which the next state had its first word.
	began, returned := c.old[len(c.old)-1].First, c.next[len(c.next)-1].First
	hadTurn := c.next[0].Last < began && c.isTurnOfNext(next.First)
	beganInItsTurn := !c.isTurnOfNext(old.First) || !c.isTurnOfNext(old.First+slack)
	keptToItsTurn := beganInItsTurn && old.Last-slack <= returned
	return hadTurn && keptToItsTurn
}

// isTurnOfNext reports whether the first poll since some time had the new value.
func (c change) isTurnOfNext(at int64) bool {
	since := func(s Spell) bool { return s.Last >= at }
	old, next := slices.IndexFunc(c.old, since), slices.IndexFunc(c.next, since)
	return next >= 0 && (old < 0 || c.next[next].First < c.old[old].First)
}
