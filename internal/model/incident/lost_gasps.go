package incident

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A power cut holds the few neighbours that failed in the same moment as its lines, since a dying gasp can be lost.
// That is a guess, so it is judged again for as long as they alert. The power cut keeps only what it still explains.

// takeLostGasps gives a power cut the lines that have failed in the same moment as its own, if they are few on their port.
func (s side) takeLostGasps() {
	h := &s.history
	gaspless := func(at int) uint64 { return h.clear.Word(at) & s.covers(at) &^ h.off.lately.Word(at) }
	suspect := func(at int) uint64 { // A line whose ticket is held has been judged already.
		return gaspless(at) & s.free(at) &^ (s.waiting.Word(at) | s.unexplained.Word(at) | s.heldBack.lines.Word(at))
	}
	for _, c := range s.cases {
		if !s.admits(c) || c.Lines == 0 || c.cohorts[len(c.cohorts)-1].Onset <= s.window-2*young {
			continue
		}
		suspects := lineset.Select(s.topology.Len(), suspect)
		if len(suspects) == 0 {
			return
		}
		offLines := linesOfParts(c.parts(s.window-2*young, h.off.now))
		off := s.topology.byHolder(offLines)
		judged := linesOfParts(c.parts(s.window-2*young, gaspless)).Union(s.unexplained.Union(s.justPaged()).In(gaspless))
		taken := s.topology.byHolder(judged)
		failed := s.topology.byHolder(suspects.Where(func(line uint32) bool { return off[s.topology.holding(line)] != nil }))
		if len(failed) == 0 {
			continue
		}
		downFor, earlier := s.ages(suspects.Union(offLines)), s.topology.byHolder(suspects.In(s.foundAfterwards().Word))
		for port, lines := range failed {
			if earlier[port].Len() < s.policy.PageLines {
				s.judgeGasps(c, lines, taken[port], off[port], downFor)
			}
		}
	}
}

// ages returns for how many windows each of some lines has been alerting or off. Those that were spared may be older than Memory.
func (t *Tracker) ages(lines lineset.Set) func(line uint32) int {
	older := map[uint32]int{}
	if len(t.onsets.cohorts) > 0 {
		long := lines.Where(func(line uint32) bool { return t.history.downFor(line) == Memory })
		for _, c := range t.diary.latest(topicOnsets, long) {
			for line := range c.Lines.All() {
				older[line] = int(t.window-c.Onset) + 1
			}
		}
	}
	return func(line uint32) int { return max(t.history.downFor(line), older[line]) }
}

// justPaged returns the lines that have joined places' pages in the recent windows. The rest of their cut may be yet to be polled.
func (t *Tracker) justPaged() lineset.Set {
	var parts []part
	for _, c := range t.cases {
		if c.Kind == Fault && c.pagedForPlace() {
			parts = append(parts, c.parts(t.window-recent, all)...)
		}
	}
	return linesOfParts(parts)
}

// foundAfterwards returns the lines whose late alerts have lately paged, since no power cut explained those.
func (t *Tracker) foundAfterwards() (lines lineset.Set) {
	for _, c := range t.cases {
		if c.Past && c.pagedForPlace() && t.window-c.Paged < young {
			lines = lines.Union(c.ever)
		}
	}
	return lines
}

// judgeGasps takes one port's lines: those that have failed, those that a cut has taken for lost gasps, and those that are off.
// A port may be polled in pieces, so the ones that were taken count again, and leave if together they are too many.
func (s side) judgeGasps(c *tracked, failed, taken, off lineset.Set, downFor func(uint32) int) {
	h := &s.history
	together := func(line, offLine uint32) bool {
		began, wentOff := downFor(line), downFor(offLine)
		// A line may be blind until most of its collectors have heard that it is off.
		blindThen := wentOff <= began && began <= h.blindFor(offLine) && h.blindFor(offLine) < Memory
		return blindThen || max(began-wentOff, wentOff-began) < recent
	}
	byOnset := map[int]lineset.Set{}
	for line := range failed.All() {
		own := byOnset[downFor(line)]
		own.Push(line)
		byOnset[downFor(line)] = own
	}
	var lines, wentOff lineset.Set
	for _, own := range byOnset {
		if with := off.Where(func(line uint32) bool { return together(own.First(), line) }); len(with) > 0 {
			lines, wentOff = lines.Union(own), wentOff.Union(with)
		}
	}
	switch {
	case len(lines) == 0:
	case !couldBeLostGasps(lines.Len()+taken.Len(), off.Len()):
		s.move(nil, c.parts(math.MinInt64, taken.Word)...)
	case couldBeLostGasps(lines.Len(), wentOff.Len()):
		s.move(c, part{nil, Cohort{s.window, lines.Where(func(line uint32) bool { return !s.pagesAlone(line) })}})
	}
}

// couldBeLostGasps reports whether so many failed lines are few beside those that went off. About a tenth of gasps are lost.
func couldBeLostGasps(failed, off int) bool { return 2*failed <= off || failed <= min(off, 4) }

// noteGasps writes down which lines of the power cuts have been off. Their others have lost their gasps.
func (t *Tracker) noteGasps() {
	oldest := t.window
	for _, c := range t.cases {
		if c.Kind == Power && c.Lines > 0 {
			oldest = min(oldest, c.Window)
		}
	}
	for _, c := range t.cases {
		if c.Kind != Power {
			continue
		}
		for _, p := range c.parts(math.MinInt64, t.history.off.lately.Word) {
			t.diary.note(entry{topicGasped, p.Onset}, p.Onset-oldest, p.Lines)
		}
	}
}

// alertingIn returns a power cut's lines that alert: those that have done so since they were off in it, and those that it holds for lost gasps.
func (t *Tracker) alertingIn(c *tracked) (gasped, gaspless []part) {
	h := &t.history
	offSince := h.offSince(t.source)
	for _, p := range c.parts(math.MinInt64, h.faulty) {
		wereOff := p.Lines.In(h.off.lately.Word).Union(p.Lines.In(t.diary.lines[entry{topicGasped, p.Onset}].Word))
		since := wereOff.In(func(at int) uint64 { return h.alerting.Word(at) &^ offSince(at) })
		gasped, gaspless = append(gasped, p.with(since)), append(gaspless, p.with(p.Lines.Without(wereOff)))
	}
	return slices.DeleteFunc(gasped, part.empty), slices.DeleteFunc(gaspless, part.empty)
}

// disown lets go of some lines that a power cut does not explain. They are placed as faults before it could take them again.
func (t *Tracker) disown(c *tracked, lines lineset.Set) {
	if len(lines) > 0 {
		t.move(nil, c.parts(math.MinInt64, lines.Bitmap().Word)...)
		t.unexplained = t.unexplained.Union(lines)
	}
}

// onCutPorts returns those of a power cut's lost gasps whose ports have since been cut: more lines alert there than are off.
func (t *Tracker) onCutPorts(c *tracked, gaspless lineset.Set) lineset.Set {
	h, own := &t.history, gaspless.Bitmap()
	faulty := t.topology.censusOf(lineset.Select(t.topology.Len(), func(at int) uint64 { return h.faulty(at) &^ (own.Word(at) | h.off.now(at)) }))
	off := t.topology.censusOf(LinesOf(c.cohorts).In(h.off.now))
	return gaspless.Where(func(line uint32) bool {
		port := t.topology.holding(line)
		return faulty.in(port) >= t.policy.PageLines && faulty.in(port) > off.in(port)
	})
}

// leftBehind returns the lost gasps of the ports that have enough of them for a page, and whose neighbours have their power back.
// Such a port was cut as well, and its other lines stay off because nothing says otherwise. Some port is always the last
// to get its power, so it must also have twice its neighbours' share of lost gasps.
func (t *Tracker) leftBehind(c *tracked, gaspless lineset.Set) (left lineset.Set) {
	suspects := t.topology.byHolder(gaspless)
	maps.DeleteFunc(suspects, func(_ site, lines lineset.Set) bool { return lines.Len() < t.policy.PageLines })
	if len(suspects) == 0 {
		return nil
	}
	power := t.powerOf(c)
	gasped := t.topology.censusOf(c.ever.In(t.diary.between(topicGasped, c.Window, t.window).Bitmap().Word))
	type neighbours struct{ lines, gasped, stillCut int }
	around := map[site]neighbours{}
	for _, d := range power.ports() {
		if suspects[d.site] != nil || !dominant(d.open, d.size) {
			continue
		}
		for wider := d.parent; wider != nil; wider = wider.parent {
			n := around[wider.site]
			n.lines, n.gasped = n.lines+d.open, n.gasped+min(d.open, gasped.in(d.site))
			if !power.isBack(d.site) {
				n.stillCut++
			}
			around[wider.site] = n
		}
	}
	for port, lines := range suspects {
		wider := port
		for wider != network && around[wider].lines == 0 {
			wider = t.topology.above(wider, lines.First())
		}
		n := around[wider]
		standsOut := lines.Len()*n.lines >= 2*(n.lines-n.gasped)*power.had.in(port)
		if n.lines > 0 && n.stillCut == 0 && standsOut {
			left = left.Union(lines)
		}
	}
	return left
}

// disownEarlier takes the late alerts of a window before a power cut took their lines. All that began in an outage of
// the cluster seemed to begin together. It lets go of those whose ports still had their power then.
func (t *Tracker) disownEarlier(faults lineset.Set) (disowned lineset.Set) {
	for _, c := range t.cases {
		if c.Kind != Power || t.askWereOff == nil {
			continue
		}
		for _, p := range c.parts(t.source, faults.Word) {
			gasped := t.diary.lines[entry{topicGasped, p.Onset}]
			gaspless := p.Lines.In(t.history.faulty).Without(gasped).Without(p.Lines.In(t.history.off.lately.Word))
			disowned = disowned.Union(t.failedWithPower(c, Cohort{p.Onset, gaspless}))
		}
		t.disown(c, disowned)
	}
	return disowned
}

// failedWithPower returns those of some lost gasps whose neighbours in a power cut still had their power at the alerts being placed.
// It asks about the fullest ports first, and stops at the first lot that has none.
func (t *Tracker) failedWithPower(c *tracked, gaspless Cohort) (earlier lineset.Set) {
	failed := t.topology.byHolder(gaspless.Lines)
	maps.DeleteFunc(failed, func(port site, _ lineset.Set) bool { return t.wasCut(port) })
	if len(failed) == 0 {
		return nil
	}
	gasped := t.diary.between(topicGasped, c.Window, t.window).In(c.ever.Word)
	neighbours := t.topology.byHolder(gasped.Where(func(line uint32) bool { return failed[t.topology.holding(line)] != nil }))
	offIn := func(window int64, ports []site) (off []site) {
		var asked lineset.Set
		for _, port := range ports {
			asked = asked.Union(sampleOf(neighbours[port], askedOfPort))
		}
		if len(asked) == 0 {
			return nil
		}
		were := t.askWereOff(window, asked)
		return slices.DeleteFunc(slices.Clone(ports), func(port site) bool {
			return 2*were.CountIn(neighbours[port].Word) <= asked.CountIn(neighbours[port].Word)
		})
	}
	for ports := range slices.Chunk(fullestFirst(failed), portsAtOnce) {
		for _, port := range offIn(t.source, ports) {
			t.pastCuts[port] = t.source
		}
		ports = slices.DeleteFunc(ports, t.wasCut)
		// Collectors that are silent, or have forgotten, say that no line was ever off. Only a port that would page goes by that.
		remembered, found := offIn(gaspless.Onset, ports), false
		for _, port := range ports {
			if slices.Contains(remembered, port) || failed[port].Len() >= t.policy.PageLines {
				earlier, found = earlier.Union(failed[port]), true
			}
		}
		if !found {
			break
		}
	}
	return earlier
}

func fullestFirst(ports map[site]lineset.Set) []site {
	return slices.SortedFunc(maps.Keys(ports), func(a, b site) int { return cmp.Or(ports[b].Len()-ports[a].Len(), compareSites(a, b)) })
}
