package incident

import (
	"maps"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A power cut keeps a line only while it explains it. That is judged by whatever comes next on the line, in a set or late.

// releaseOff lets go of the lines that being off would keep in an incident for no reason.
func (t *Tracker) releaseOff() {
	if t.history.deferred&1 == 0 {
		t.unexcuse(t.history.off.lapsed.In(t.free))
	}
	for _, c := range t.cases {
		switch {
		case c.Lines == 0:
		case c.Kind == Power:
			t.releaseFaulty(c)
			t.releaseDark(c)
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
	dark = dark.In(s.diary.between(topicUnexcused, s.window-young+1, s.window).Word).In(s.history.gone)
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

// releaseMisfits judges the power cuts' lines again, by late alerts.
func (t *Tracker) releaseMisfits() {
	for _, c := range t.cases {
		if c.Kind == Power && c.Lines > 0 {
			t.releaseFaulty(c)
		}
	}
}

// releaseFaulty lets go of a power cut's lines that alert after they were off, and of the lost gasps that no longer fit it.
func (t *Tracker) releaseFaulty(c *tracked) {
	gasped, lost := t.alertingIn(c)
	t.disown(c, linesOfParts(gasped))
	gaspless, reviews := linesOfParts(lost), t.window%recent == 0 // The rest is no news of one window.
	if len(gaspless) > 0 && (reviews || len(gasped) > 0) {
		t.disown(c, t.onCutPorts(c, gaspless))
	}
	if reviews {
		t.disown(c, t.leftBehind(c, gaspless))
	}
}

// releaseDark lets go of its blind lines, but for those that have had no verdict since they were off or alerted, within Memory.
func (t *Tracker) releaseDark(c *tracked) {
	h := &t.history
	parts := c.parts(math.MinInt64, func(at int) uint64 {
		if h.dark(at) == 0 {
			return 0
		}
		return h.gone(at) &^ h.unseenSinceAlert(at)
	})
	t.move(nil, parts...)
	justLost := h.lost(shortestDark, shortestDark)
	t.unexcuse(linesOfParts(parts).In(func(at int) uint64 { return ^justLost(at) }))
}

// releaseUnpolled lets go of the power cuts' lines that have stayed blind since their node's samples stopped.
// Only their collectors can tell those from modems that are slow to start.
func (t *Tracker) releaseUnpolled(unpolled func(lineset.Set) lineset.Set) {
	if unpolled == nil || t.history.deferred&1 != 0 {
		return
	}
	wereOff := func(at int) uint64 { // Its lost gasps stay, or they would come back as new faults with the polls.
		if lines := t.history.longDark(at); lines != 0 {
			return lines &^ t.history.unseenSinceAlert(at)
		}
		return 0
	}
	var parts []part
	for _, c := range t.cases {
		if c.Kind == Power {
			parts = append(parts, c.parts(math.MinInt64, wereOff)...)
		}
	}
	nodes := t.topology.byTier(tierNode, linesOfParts(parts))
	maps.DeleteFunc(nodes, func(_ site, lines lineset.Set) bool { return lines.Len() < t.policy.PageLines })
	if len(nodes) == 0 {
		return
	}
	// Some equipment stops listing the modems that are off. Its other lines show that it is still polled.
	unseen := t.topology.censusOf(lineset.Select(t.topology.Len(), t.history.dark).In(t.active.Word))
	maps.DeleteFunc(nodes, func(node site, _ lineset.Set) bool { return !nearlyAll(unseen.in(node), t.topology.size(node)) })
	if len(nodes) == 0 {
		return
	}
	order := fullestFirst(nodes)
	order = order[:min(len(order), askedAtMost/askedFirst)]
	var asked, dark lineset.Set
	for _, node := range order {
		asked = asked.Union(sampleOf(nodes[node], askedFirst))
	}
	stopped := unpolled(asked)
	for _, node := range order {
		if 2*stopped.CountIn(nodes[node].Word) > asked.CountIn(nodes[node].Word) {
			dark = dark.Union(nodes[node])
		}
	}
	for _, p := range parts {
		t.move(nil, p.with(p.Lines.In(dark.Word)))
	}
	t.diary.note(entry{topicUnexcused, t.window}, young, dark)
}

// releasePowered lets go of all that are left on a port whose power is back.
func (t *Tracker) releasePowered(c *tracked) {
	if t.window%recent != 0 { // It is no news of one window.
		return
	}
	power := t.powerOf(c)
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
