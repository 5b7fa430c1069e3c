package window

import (
	"slices"
	"time"
)

// This file says which committees the leader still lacks, and whose reports it fetches to merge them itself.

// calm reports whether the window is no storm, as far as the leader can tell yet.
func (t *tally) calm() bool { return t.viewBytes < calmViewBytes }

// awaitStrays has the set wait for the reports that could change what a view says of some line, if another holder has them already.
// It reports whether there are new ones.
func (t *tally) awaitStrays(committee int, v *view) bool {
	c := &t.committees[committee]
	elsewhere := c.atHand() &^ v.seats
	if v.unsure { // A lost packet makes a copy the quicker in most windows, and weak lines are not worth a fetch in each.
		elsewhere |= c.copied & c.counted &^ v.seats
	}
	if elsewhere&^c.awaited == 0 || !v.unsettled() || t.awaitedLines >= linesPerFetch {
		return false
	}
	c.awaited, t.awaitedLines = v.seats|elsewhere, t.awaitedLines+len(t.activeEpoch.Committees[committee].Lines)
	return true
}

// awaitLastStrays does so for those that were named after their committees' first views, once the set lacks nothing else.
// It works only once, so liars can cost a set two fetches at most.
func (t *tally) awaitLastStrays() (found bool) {
	if t.lookedAgain {
		return false
	}
	t.lookedAgain = true
	for i := range t.committees {
		if v := t.committees[i].view; v != nil && t.awaitStrays(i, v) {
			found = true
		}
	}
	return found
}

// awaitsFarHolders reports whether a new leader should wait to be told of more strays. The nearest holders' views come
// with their votes, while one that is further off has yet to hear who leads. That takes less than a soonestCall.
func (t *tally) awaitsFarHolders(m moment, members []uint64) bool {
	if t.phase != gathering || m.now.Sub(m.ledSince) >= soonestCall {
		return false
	}
	unheard := slices.ContainsFunc(members, func(id uint64) bool { return id != t.self && t.holders[id] == nil && !m.silent(id) })
	return unheard && slices.ContainsFunc(t.committees, func(c committee) bool { return c.view != nil && c.view.unsettled() })
}

// atHand returns the seats whose reports some holder has told of.
func (c *committee) atHand() uint64 { return (c.arrived | c.known) & c.counted }

// orphaned reports whether a committee's view could be bettered, and its owner has not been heard from.
func (t *tally) orphaned(m moment, committee int) bool {
	v := t.committees[committee].view
	return v != nil && v.unsettled() && t.owner(m, committee) == nil
}

// manyOrphans reports whether orphaned committees lack more of the punctual seats than a holder would go on without.
// Lost packets and fickle liars leave a few so after any failure, and their weak lines are not worth a last call.
func (t *tally) manyOrphans(m moment) bool {
	awaited, seats := 0, 0
	for i := range t.committees {
		c := &t.committees[i]
		seats += count(c.counted)
		if c.view != nil && c.view.awaited > 0 && t.orphaned(m, i) {
			awaited += c.view.awaited
		}
	}
	return !PunctualAreIn(awaited, seats, earliest)
}

// wants lists the committees to ask for. news are those that no request has asked for yet. lacking
// says that the phase has reason to go on, and mendable that holders have what would make a better view.
func (t *tally) wants(m moment, live []*account, lastCall time.Time) (wants, news []want, lacking, mendable bool) {
	overdue := !m.now.Before(lastCall) || m.now.Sub(m.start) >= longPatience && !t.returning(m)
	manyOrphans := t.manyOrphans(m)
	for i := range t.committees {
		c := &t.committees[i]
		if c.merged == c.counted || t.phase == open && !t.needs(i) {
			continue
		}
		held, most := uint64(0), 0
		for _, a := range live {
			held, most = held|a.held[i], max(most, count(a.held[i]))
		}
		all, better := held|c.merged, majority(held, c.counted) && count(held) > count(c.merged)
		most = max(most, count(c.merged))
		w := want{Committee: i, Counted: c.counted, Merged: c.merged, Ask: c.counted}
		hanging := t.phase == gathering && count(c.merged) < count(c.awaited) && c.view.unsettled()
		split := hanging || majority(all, c.counted) && count(all) > most
		switch {
		case t.phase == open:
			w.Ask &^= held // A view is no use for the next merge, once its holder is gone.
			better = majority(held, c.counted) && !c.covers(held)
			split = better && !slices.ContainsFunc(live, func(a *account) bool { return a.held[i] == held })
		case split && m.justResumed() && t.calm():
			// After an outage, collectors report to whichever aggregator took them. Weak faults need those reports too.
		case t.orphaned(m, i) && (c.view.unsure || manyOrphans && c.view.awaited > 0):
			// Its owner may have taken the rest and failed, and their copies may be with another holder.
		case c.merged != 0 && c.view.unsure && !m.now.Before(lastCall) && !hanging:
			// The set does not wait for it, but a last call that is made anyway asks for the rest.
			mendable = mendable || better
			if split {
				w.Fetch = c.counted
			}
			wants = append(wants, w)
			continue
		case c.merged != 0 && !c.view.provisional && !hanging:
			// The rest may be just behind, or its holder may not have told of it yet.
			bare := 2*max(len(c.view.undecided), len(c.view.blind)) > len(t.activeEpoch.Committees[i].Lines)
			untold := bare && m.now.Sub(m.start) < soonestCall
			if split = split && (bare || 3*(count(all)-most) > count(c.counted)); (split || untold) && !c.thin {
				c.thin, t.thin = true, t.thin+1
			}
			// Liars can make a few views thin, and an owner's trouble makes many so. A set waits only for many.
			if !split && !untold || 100*t.thin <= len(t.committees) {
				continue
			}
		}
		lacking, mendable = true, mendable || better
		if t.phase == gathering && !split && !overdue && !c.recounted {
			continue
		}
		if split {
			w.Fetch = c.counted
		}
		wants = append(wants, w)
	}
	wants, news = t.ration(wants, !t.calm() && (t.phase == gathering || m.now.Before(lastCall)))
	return wants, news, lacking, mendable
}

// ration trims what wants fetch, and picks out those that holders have yet to be told. A storm's reports would swamp the leader.
// So if room is scarce, it fetches a few committees at a time. The rest mostly meet at an owner meanwhile.
func (t *tally) ration(wants []want, scarce bool) (all, news []want) {
	room, own, listed := linesPerFetch, t.holders[t.self], make([]bool, len(t.committees))
	for _, underWay := range []bool{true, false} {
		for i, w := range wants {
			if !scarce || w.Fetch == 0 || t.committees[w.Committee].fetching != underWay {
				continue
			} else if room <= 0 {
				wants[i].Fetch = 0
			}
			room -= len(t.activeEpoch.Committees[w.Committee].Lines)
		}
	}
	for i := range wants {
		w := &wants[i]
		c, fetching := &t.committees[w.Committee], w.Fetch != 0
		if own != nil {
			w.Fetch &^= own.held[w.Committee]
		}
		if !c.wanted || fetching && !c.fetching || scarce && fetching != c.fetching {
			news = append(news, *w)
		}
		c.wanted, c.fetching, listed[w.Committee] = true, fetching, true
	}
	for i := range t.committees {
		if c := &t.committees[i]; scarce && c.fetching && !listed[i] { // A fetch stands until it is called off.
			off := want{Committee: i, Counted: c.counted, Merged: c.merged}
			c.fetching, wants, news = false, append(wants, off), append(news, off)
		}
	}
	return wants, news
}
