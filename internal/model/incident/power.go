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
// warning. It also holds the few neighbours that failed in the same moment, since a dying gasp can be lost. Those get
// incidents of their own if they are still down once the power is back.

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
		lines := lineset.Select(s.topology.Len(), func(at int) uint64 { return s.history.off.young(at) & s.free(at) & s.covers(at) })
		if len(lines) > 0 {
			s.housePowerCuts(lines)
		}
		s.takeLostGasps()
	})
}

// housePowerCuts takes some lines that have just gone off. The grid does not follow the network, so a cut takes all
// such lines of each node that it touches, and a region's cuts that begin together are one.
func (s side) housePowerCuts(lines lineset.Set) {
	touched := map[site]bool{}
	off := s.topology.takeCensus([]part{{nil, Cohort{Lines: lines}}})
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

// housePowerCut gives some lines to a cut that is growing, or else to their place's.
func (s side) housePowerCut(host *tracked, lines lineset.Set) {
	first := lines.First()
	if host == nil {
		at := s.topology.widen(s.topology.holding(first), first, lines)
		if host = s.find(at, func(c *tracked) bool { return s.admits(c) && c.Lines == 0 }); host == nil {
			host = s.open(Power, s.topology.scope(at, first))
		}
	} else {
		first = host.cohorts[0].Lines.First()
		s.settle(host, s.topology.widen(host.site, first, lines), first)
	}
	s.move(host, part{nil, Cohort{s.window, lines}})
}

// takeLostGasps gives a power cut the lines that have failed in the same moment as its own, if they are few on their port.
func (s side) takeLostGasps() {
	h := &s.history
	gaspless := func(at int) uint64 { return h.clear.Word(at) & s.covers(at) &^ h.off.lately.Word(at) }
	suspect := func(at int) uint64 { return gaspless(at) & s.free(at) &^ s.waiting.Word(at) }
	for _, c := range s.cases {
		if !s.admits(c) || c.Lines == 0 || c.cohorts[len(c.cohorts)-1].Onset <= s.window-2*young {
			continue
		}
		// Near the end of Memory all onsets look alike, so a line whose ticket is held is not judged again there.
		suspects := lineset.Select(s.topology.Len(), suspect).Where(func(line uint32) bool {
			return !s.passedOver.Has(line) || h.downFor(line) <= Memory-recent
		})
		if len(suspects) == 0 {
			return
		}
		off := s.topology.byHolder(linesOfParts(c.parts(s.window-2*young, h.off.now)))
		taken := s.topology.byHolder(linesOfParts(c.parts(s.window-2*young, gaspless)))
		failed := s.topology.byHolder(suspects.Where(func(line uint32) bool { return off[s.topology.holding(line)] != nil }))
		for port, lines := range failed {
			s.judgeGasps(c, lines, taken[port], off[port])
		}
	}
}

// awaitPowerCuts has a few failed lines wait while many others of their node are going off. A port may be polled in pieces,
// and there is no power cut to join until enough of it has been. A port that has enough of them for a page does not wait.
func (t *Tracker) awaitPowerCuts() {
	h := &t.history
	if !h.off.some {
		return
	}
	failed := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.clear.Word(at) & t.free(at) &^ h.off.lately.Word(at) })
	failed = failed.Where(func(line uint32) bool { return h.downFor(line) <= Memory-recent && !t.pagesAlone(line) })
	if len(failed) == 0 {
		return
	}
	justOff := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.off.now(at) &^ h.off.windows[recent].Word(at) })
	census := func(lines lineset.Set) *census { return t.topology.takeCensus([]part{{nil, Cohort{Lines: lines}}}) }
	justBack := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.off.windows[recent].Word(at) &^ h.off.now(at) })
	off, back, down := census(justOff), census(justBack), census(failed)
	held := failed.Where(func(line uint32) bool {
		node, port := t.topology.from(tierNode, line), t.topology.holding(line)
		beyondChurn := off.in(node) >= 3+4*back.in(node) // Where households come and go all day, faults would always wait.
		goingOff := beyondChurn && 2*down.in(node) <= off.in(node)
		return goingOff && down.in(port) < t.policy.PageLines
	})
	t.waiting = lineset.Select(t.topology.Len(), t.waiting.Word).Union(held).Bitmap()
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

// judgeGasps takes one port's lines: those that have failed, those that a cut has taken for lost gasps, and those that are off.
// A port may be polled in pieces, so the ones that were taken count again, and leave if together they are too many.
func (s side) judgeGasps(c *tracked, failed, taken, off lineset.Set) {
	h := &s.history
	for len(failed) > 0 {
		began := h.downFor(failed.First())
		together := func(line uint32) bool { return max(h.downFor(line)-began, began-h.downFor(line)) < recent }
		// A line may be blind until most of its collectors have heard that it is off.
		blindThen := func(line uint32) bool {
			return h.downFor(line) <= began && began <= h.blindFor(line) && h.blindFor(line) < Memory
		}
		lines, wentOff := failed.Where(together), off.Where(func(line uint32) bool { return together(line) || blindThen(line) }).Len()
		failed = failed.Without(lines)
		switch {
		case wentOff == 0:
		case !couldBeLostGasps(lines.Len()+taken.Len(), off.Len()):
			s.move(nil, c.parts(math.MinInt64, taken.Word)...)
		case couldBeLostGasps(lines.Len(), wentOff):
			s.move(c, part{nil, Cohort{s.window, lines.Where(func(line uint32) bool { return !s.pagesAlone(line) })}})
		}
	}
}

// couldBeLostGasps reports whether so many failed lines are few beside those that went off. About a tenth of gasps are lost.
func couldBeLostGasps(failed, off int) bool { return 2*failed <= off || failed <= min(off, 4) }

// byHolder sorts some lines by the narrowest site that they share with others.
func (t wiring) byHolder(lines lineset.Set) map[site]lineset.Set {
	sorted := map[site]lineset.Set{}
	for line := range lines.All() {
		port := t.holding(line)
		own := sorted[port]
		own.Push(line)
		sorted[port] = own
	}
	return sorted
}

// releaseOff lets go of the lines that being off would keep in an incident for no reason.
func (t *Tracker) releaseOff() {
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

// releasePowered lets go of a power cut's lines that have another trouble: those that alert after they were off,
// and all that are left on a port whose power has been back for Memory windows.
func (t *Tracker) releasePowered(c *tracked) {
	h := &t.history
	t.move(nil, c.parts(math.MinInt64, func(at int) uint64 { return h.failing(at) & h.off.lately.Word(at) })...)
	if t.window%recent != 0 { // It is no news of one window.
		return
	}
	census := func(lines lineset.Set) *census { return t.topology.takeCensus([]part{{nil, Cohort{Lines: lines}}}) }
	had, lately := census(c.ever.In(t.active.Word)), census(c.ever.In(h.off.lately.Word))
	isCut := func(d *district) bool { return d.lines >= 3 && dominant(d.lines, had.in(d.site)) }
	goesOn := slices.ContainsFunc(slices.Concat(lately.tiers[:]...), func(d *district) bool { return d.open > 0 && isCut(d) })
	for _, p := range c.parts(math.MinInt64, all) {
		t.move(nil, p.with(p.Lines.Where(func(line uint32) bool {
			port := t.topology.holding(line)
			return p.Onset < t.window && (!goesOn || !dominant(lately.in(port), had.in(port)))
		})))
	}
}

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
