package incident

import (
	"math/bits"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A line that is off is no fault, and opens nothing by itself. Many that go off together are a power cut, which is one
// warning. It also holds a few of their neighbours (lost_gasps.go).

// placePower gives the places that have lost their power an incident.
func (t *Tracker) placePower() {
	if !t.history.off.some {
		return
	}
	t.sides(Power, func(s side) {
		if lines := s.newlyOff(); len(lines) > 0 {
			s.housePowerCuts(lines)
		}
		s.takeLostGasps()
	})
	t.noteGasps()
}

// newlyOff returns the lines that have just gone off, or are still off as their cover ends. A node is polled in pieces,
// so those bring with them its lines whose cover is about to end.
func (s side) newlyOff() lineset.Set {
	h := &s.history
	loose := func(at int) uint64 { return h.off.now(at) & s.free(at) & s.covers(at) }
	lines := lineset.Select(s.topology.Len(), func(at int) uint64 {
		longOff := h.never.Word(at) & h.off.windows[2*recent].Word(at) &^ s.uncovered.Word(at)
		return loose(at) &^ (longOff | s.spared.Word(at))
	})
	uncovered := lines.In(s.uncovered.Word)
	due := s.topology.censusOf(uncovered)
	soonDue := s.soonDue.In(loose).Where(func(line uint32) bool { return due.in(s.topology.from(tierNode, line)) > 0 })
	return lines.In(h.wentOff(young)).Union(s.mostOfTheirPorts(lines.In(h.foundOff))).Union(uncovered).Union(soonDue)
}

// mostOfTheirPorts returns those of some lines that are over half of their port. Households alone seldom add up to that.
func (t *Tracker) mostOfTheirPorts(lines lineset.Set) lineset.Set {
	off := t.topology.censusOf(lines)
	return lines.Where(func(line uint32) bool {
		port := t.topology.holding(line)
		return 2*off.in(port) > t.topology.size(port)
	})
}

// withoutEarlier leaves out the households that went off before the others of their node, with a pause of over recent windows between.
// They stay if it takes them to make a power cut of their port.
func (t *Tracker) withoutEarlier(lines lineset.Set) lineset.Set {
	h := &t.history
	began := func(line uint32) int { return bits.Len32(uint32(h.off.past(line).last(h.blindFor(line)))) - 1 }
	ages := map[site]past{}
	for line := range lines.All() {
		ages[t.topology.from(tierNode, line)] |= 1 << began(line)
	}
	latest := lines.Where(func(line uint32) bool { return !ages[t.topology.from(tierNode, line)].pausedWithin(began(line)) })
	with, without := t.topology.censusOf(lines), t.topology.censusOf(latest)
	return latest.Union(lines.Without(latest).Where(func(line uint32) bool {
		port := t.topology.holding(line)
		return with.of(port, line).lostPower(t.policy.PageLines) && !without.of(port, line).lostPower(t.policy.PageLines)
	}))
}

// pausedWithin reports whether recent windows in a row are unmarked, among the last so many.
func (p past) pausedWithin(windows int) bool {
	for age := 0; age+recent <= windows; age++ {
		if (p >> age).last(recent) == 0 {
			return true
		}
	}
	return false
}

// housePowerCuts takes some lines that have just gone off. The grid does not follow the network, so a cut takes all
// such lines of each node that it touches, and a region's cuts that begin together are one.
func (s side) housePowerCuts(lines lineset.Set) {
	touched := map[site]bool{}
	off := s.topology.censusOf(lines)
	for line := range lines.All() {
		node := s.topology.from(tierNode, line)
		touched[node] = touched[node] || off.of(s.topology.holding(line), line).lostPower(s.policy.PageLines)
	}
	growing := map[site]*tracked{} // by region
	for _, c := range s.cases {
		if !s.admits(c) {
			continue
		}
		for _, p := range c.parts(s.window-young, s.history.off.now) {
			for line := range p.Lines.All() {
				touched[s.topology.from(tierNode, line)], growing[s.topology.from(tierRegion, line)] = true, c
			}
		}
	}
	lines = lines.Where(func(line uint32) bool { return touched[s.topology.from(tierNode, line)] })
	covered := lines.In(func(at int) uint64 { return s.uncovered.Word(at) | s.spared.Word(at) })
	lines = s.withoutEarlier(lines.Without(covered)).Union(covered)
	for len(lines) > 0 {
		first := lines.First()
		region := s.topology.from(tierRegion, first)
		own := lines.Where(func(line uint32) bool { return s.topology.from(tierRegion, line) == region })
		lines = lines.Without(own)
		s.housePowerCut(growing[region], own)
	}
}

// lostPower reports whether too many of a district's lines have gone off for coincidence. A node that has no ports is judged as one.
func (d *district) lostPower(many int) bool {
	return d.lines >= 3 && dominant(d.lines, d.size) || d.lines >= many && notable(d.lines, d.size) && d.standsOut(d.lines)
}

// makePowerCut reports whether some lines that are off are enough for one.
func (t *Tracker) makePowerCut(lines lineset.Set) bool {
	off := t.topology.censusOf(lines)
	for line := range lines.All() {
		if off.of(t.topology.holding(line), line).lostPower(t.policy.PageLines) {
			return true
		}
	}
	return false
}

// housePowerCut gives some lines to a cut that is growing, or else to their place's.
func (s side) housePowerCut(host *tracked, lines lineset.Set) {
	first := lines.First()
	if host == nil {
		at := s.topology.widen(s.topology.holding(first), first, lines)
		host = s.find(at, func(c *tracked) bool {
			onlyLostGasps := c.ever.Has(first) && c.count(s.history.off.lately.Word) == 0 // Its node was not polled for a while.
			return s.admits(c) && (c.Lines == 0 || onlyLostGasps) && !c.endedAsHangUps()
		})
		if host == nil {
			host = s.open(Power, s.topology.scope(at, first))
		}
	} else {
		first = host.cohorts[0].Lines.First()
		s.settle(host, s.topology.widen(host.site, first, lines), first)
	}
	s.move(host, part{nil, Cohort{s.window, lines}})
}

// byHolder sorts some lines by the narrowest site that they share with others.
func (t wiring) byHolder(lines lineset.Set) map[site]lineset.Set { return t.byTier(tierPort, lines) }
