package incident

import (
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A line that is off is no fault, and opens nothing by itself. Many that go off together are a power cut, which is one
// warning. It also holds a few of their neighbours (lost_gasps.go).

// offLines is the recent past of the lines that are off. It is empty until one has been.
type offLines struct {
	planes
	lately lineset.Bitmap // those that were within Memory
	some   bool           // lately has any
	lapsed lineset.Set    // those that have just left lately
}

func (o *offLines) add(lines []uint32, ids int) {
	o.lapsed = nil
	if len(lines) == 0 && !o.some {
		return
	}
	oldest := lineset.Select(ids, o.windows[Memory-1].Word)
	o.lately, o.some = reset(o.lately, ids), false
	o.lately.Add(lines...)
	o.push(o.lately)
	for at := range o.lately {
		o.lately[at] = o.any(at, Memory)
		o.some = o.some || o.lately[at] != 0
	}
	o.lapsed = oldest.In(func(at int) uint64 { return ^o.lately.Word(at) })
}

// now gives the lines that are off.
func (o *offLines) now(at int) uint64 { return o.windows[0].Word(at) }

// young gives those of them that have not been for long.
func (o *offLines) young(at int) uint64 { return o.now(at) &^ o.windows[young].Word(at) }

// downFor returns for how many windows a line has been alerting or off, up to Memory.
func (h *history) downFor(line uint32) int {
	return bits.TrailingZeros32(^uint32(h.alerts.past(line) | h.off.past(line)))
}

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
		return loose(at) & (h.off.young(at) | s.uncovered.Word(at)) &^ s.spared.Word(at)
	})
	due := s.topology.censusOf(lines.In(s.uncovered.Word))
	return lines.Union(s.soonDue.In(loose).Where(func(line uint32) bool { return due.in(s.topology.from(tierNode, line)) > 0 }))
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
		if host = s.find(at, func(c *tracked) bool { return s.admits(c) && c.Lines == 0 && !c.endedAsHangUps() }); host == nil {
			host = s.open(Power, s.topology.scope(at, first))
		}
	} else {
		first = host.cohorts[0].Lines.First()
		s.settle(host, s.topology.widen(host.site, first, lines), first)
	}
	s.move(host, part{nil, Cohort{s.window, lines}})
}

// awaitPowerCuts has a few failed lines wait while many others of their node are going off. A port may be polled in pieces,
// and there is no power cut to join until enough of it has been. No page waits for that.
func (t *Tracker) awaitPowerCuts() {
	h := &t.history
	t.unlikeLostGasps = nil
	if !h.off.some {
		return
	}
	failed := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.clear.Word(at) & t.free(at) &^ h.off.lately.Word(at) })
	failed = failed.Where(func(line uint32) bool { return h.downFor(line) <= Memory-recent && !t.pagesAlone(line) })
	if len(failed) == 0 {
		return
	}
	census := func(mask lineset.Mask) *census { return t.topology.censusOf(lineset.Select(t.topology.Len(), mask)) }
	off := census(func(at int) uint64 { return h.off.now(at) &^ h.off.windows[recent].Word(at) })
	back := census(func(at int) uint64 { return h.off.windows[recent].Word(at) &^ h.off.now(at) })
	down := t.topology.censusOf(failed)
	held := failed.Without(t.unexplained).Where(func(line uint32) bool {
		node, port := t.topology.from(tierNode, line), t.topology.holding(line)
		beyondChurn := off.in(node) >= 3+4*back.in(node) // Where households come and go all day, faults would always wait.
		goingOff := beyondChurn && 2*down.in(node) <= off.in(node)
		return goingOff && down.in(port) < t.policy.PageLines
	})
	if len(held) == 0 {
		return
	}
	youngOff := census(h.off.young)
	unlike := failed.Where(func(line uint32) bool {
		port := t.topology.holding(line)
		return down.in(port) >= 2 && !couldBeLostGasps(down.in(port), youngOff.in(port))
	})
	counted := t.topology.censusOf(unlike.Union(t.youngWarnings()))
	held = held.Without(unlike.Where(func(line uint32) bool { return counted.in(t.topology.from(tierNode, line)) >= t.policy.PageLines }))
	t.unlikeLostGasps = unlike.In(held.Word).In(func(at int) uint64 { return ^t.waiting.Word(at) })
	t.waiting = lineset.Select(t.topology.Len(), t.waiting.Word).Union(held).Bitmap()
}

// youngWarnings returns the lines that alert in the warnings of ports and nodes, and could yet be part of a page.
func (t *Tracker) youngWarnings() lineset.Set {
	var parts []part
	for _, c := range t.cases {
		if c.Kind == Fault && c.Severity != Critical && !c.Scattered && c.site.tier > tierLine {
			parts = append(parts, c.parts(t.window-young, t.history.failing)...)
		}
	}
	return linesOfParts(parts)
}

// awaitLateNeighbours has a port's few new late alerts wait for the next window, if most of their collectors say that
// its undecided lines are going off. No late list names those, so there is no power cut to join yet.
func (t *Tracker) awaitLateNeighbours() {
	if !slices.Contains(slices.Collect(maps.Values(t.causes)), wire.SignalLost) {
		return
	}
	h := &t.history
	fresh := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.clear.Word(at) & t.free(at) &^ h.off.lately.Word(at) })
	failed := t.topology.byHolder(fresh.Where(func(line uint32) bool { return h.alerts.past(line)>>(together+1) == 0 && !t.pagesAlone(line) }))
	maps.DeleteFunc(failed, func(_ site, lines lineset.Set) bool { return lines.Len() >= t.policy.PageLines })
	neighbours := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.dark(at) &^ h.clear.Word(at) })
	neighbours = neighbours.Where(func(line uint32) bool { return failed[t.topology.holding(line)] != nil })
	waiting := lineset.Select(t.topology.Len(), t.waiting.Word)
	for line, cause := range t.inquire(t.askCauses, neighbours.Word).answers {
		if cause == wire.CauseAwaited {
			waiting = waiting.Union(failed[t.topology.holding(line)])
		}
	}
	t.waiting = waiting.Bitmap()
}

// byHolder sorts some lines by the narrowest site that they share with others.
func (t wiring) byHolder(lines lineset.Set) map[site]lineset.Set { return t.byTier(tierPort, lines) }

// releaseOff lets go of the lines that being off would keep in an incident for no reason.
func (t *Tracker) releaseOff() {
	if t.history.deferred&1 == 0 {
		t.unexcuse(t.history.off.lapsed.In(t.free))
	}
	for _, c := range t.cases {
		switch {
		case c.Lines == 0:
		case c.Kind == Power:
			t.releasePowered(c)
		case t.history.off.some && (c.Kind == Blind || t.spent(c)): // Most of a spent one's lines were seen to be repaired.
			t.move(nil, c.parts(math.MinInt64, t.history.off.now)...)
		}
	}
}

// unexcuse notes those of some lines that are blind, now that no power cut accounts for that.
func (t *Tracker) unexcuse(lines lineset.Set) {
	t.diary.note(entry{topicUnexcused, t.window}, young, lines.In(t.history.gone))
}

// takeDarkSinceOff gives a blind incident those of some lines that were off when its place went dark. They count as blind
// only Memory windows later, and are no news then.
func (s side) takeDarkSinceOff(dark lineset.Set) {
	dark = dark.In(s.diary.between(topicUnexcused, s.window-young+1, s.window).Word)
	then := s.window - Memory
	for _, c := range s.cases {
		if len(dark) == 0 || !s.admits(c) || c.Scattered || c.Severity != Critical {
			continue
		}
		at := slices.IndexFunc(c.cohorts, func(cohort Cohort) bool { return then-young < cohort.Onset && cohort.Onset < then+recent })
		if at < 0 {
			continue
		}
		lines := dark.In(s.free).Where(func(line uint32) bool { return s.topology.from(c.site.tier, line) == c.site })
		c.heirs = c.heirs.Union(lines)
		s.move(c, part{nil, Cohort{c.cohorts[at].Onset, lines}})
	}
}

// releasePowered lets go of a power cut's lines that have another trouble: those that alert after they were off, or go blind
// after they were seen well, the lost gasps that no longer fit it, and all that are left on a port whose power is back.
func (t *Tracker) releasePowered(c *tracked) {
	h := &t.history
	gasped, lost := t.alertingIn(c)
	t.disown(c, linesOfParts(gasped))
	justLost := h.lost(shortestDark, shortestDark)
	t.move(nil, c.parts(math.MinInt64, func(at int) uint64 { return justLost(at) &^ h.alerts.any(at, shortestDark+1) })...)
	gaspless, reviews := linesOfParts(lost), t.window%recent == 0 // The rest is no news of one window.
	if len(gaspless) > 0 && (reviews || len(gasped) > 0) {
		t.disown(c, t.onCutPorts(c, gaspless))
	}
	if !reviews {
		return
	}
	power := t.powerOf(c)
	t.disown(c, t.leftBehind(c, gaspless, power))
	goesOn := slices.ContainsFunc(power.ports(), func(d *district) bool { return power.lately.in(d.site) >= 3 && !power.isBack(d.site) })
	for _, p := range c.parts(math.MinInt64, all) {
		left := p.Lines.Where(func(line uint32) bool {
			return p.Onset < t.window && (!goesOn || power.isBack(t.topology.holding(line)))
		})
		t.move(nil, p.with(left))
		t.unexcuse(left)
	}
}

// powerOfPorts counts the lines that a power cut has had, and those of them that have been off within Memory.
type powerOfPorts struct{ had, lately *census }

func (t *Tracker) powerOf(c *tracked) *powerOfPorts {
	return &powerOfPorts{t.topology.censusOf(c.ever.In(t.active.Word)), t.topology.censusOf(c.ever.In(t.history.off.lately.Word))}
}

// ports returns the places that the power cut has had lines in. A node that has no ports counts as one.
func (p *powerOfPorts) ports() []*district {
	return slices.DeleteFunc(slices.Concat(p.had.tiers[:]...), func(d *district) bool { return d.open == 0 })
}

func (p *powerOfPorts) isBack(port site) bool { return !dominant(p.lately.in(port), p.had.in(port)) }

// causeOf returns the cause of an incident that has just got its first lines.
func (t *Tracker) causeOf(c *tracked, lines lineset.Set) wire.Cause {
	if c.Kind == Power {
		return wire.PowerLost
	}
	asked, signal := 0, 0
	for line, cause := range t.causes {
		if lines.Has(line) {
			asked++
			if cause == wire.SignalLost {
				signal++
			}
		}
	}
	if c.Kind == Fault && 2*signal > asked && !c.gathers() {
		return wire.SignalLost
	}
	return ""
}
