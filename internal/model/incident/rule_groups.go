package incident

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A ruledGroup is some lines that alert, share a label, and have no page that stands for them.
type ruledGroup struct {
	label facts.Label
	cluster
	// others counts the lines that help it to meet its rule, but stay in the pages that they have.
	others int
	// page is the one that they go to, if that is what they share.
	page *tracked
}

// valueOf returns the value of the label by which a rule groups a line, or "" if the rule is not for that line.
func (r PageRule) valueOf(labels *facts.Table, line uint32) string {
	value := labels.Label(line, r.name())
	if r.By == "" && !strings.EqualFold(value, r.Label.Value) {
		return ""
	}
	return value
}

// groupsFor returns the groups that meet a rule.
func (s side) groupsFor(rule PageRule) []*ruledGroup {
	type key struct {
		value string
		in    *tracked
		at    site
	}
	var groups []*ruledGroup
	byKey, labels := map[key]*ruledGroup{}, s.labels.Scanning()
	for source, p := range s.unpagedFaults(rule) {
		for line := range p.Lines.All() {
			value := rule.valueOf(labels, line)
			var k key
			switch {
			case value == "":
				continue
			case rule.By != "":
				k.value = value
			case p.from != nil && !p.from.Scattered && p.from.site.tier > tierLine:
				k.in = p.from
			case rule.Lines > 1 && s.portTicket(line) != nil:
				k.in = s.portTicket(line)
			case rule.Lines > 1 && p.Onset > s.window-young && s.topology.holding(line).tier == tierPort:
				k.at = s.topology.holding(line) // Among many scattered faults, a few of one port get no incident together.
			default:
				k.at = site{tierLine, line}
			}
			if byKey[k] == nil {
				byKey[k] = &ruledGroup{label: facts.Label{Name: rule.name(), Value: value}}
				groups = append(groups, byKey[k])
			}
			byKey[k].push(source, p, line)
			byKey[k].lines++
		}
	}
	groups = slices.DeleteFunc(groups, s.isOldNews)
	s.countOthers(rule, groups)
	return s.meeting(rule, groups)
}

// portTicket returns that of a line's port, or nil. It would have taken the line, had that failed later.
func (s side) portTicket(line uint32) *tracked {
	port := s.topology.holding(line)
	return s.find(port, func(c *tracked) bool {
		return port.tier == tierPort && s.admits(c) && c.Lines > 0 && c.Severity != Critical && !c.Scattered
	})
}

// returningGroups returns the lines that meet a rule for several of a label together with one of its pages.
// Those are the lines that the page has had, and the others of its port. Each may have a ticket of its own by now.
func (s side) returningGroups(rule PageRule) (groups []*ruledGroup) {
	if rule.By != "" || rule.Lines == 1 {
		return nil
	}
	bySite := map[site]*ruledGroup{}
	for _, c := range s.cases {
		if !c.Ruled || !s.owns(c) || !rule.gives(c.pagedLabel()) {
			continue
		}
		g := &ruledGroup{label: c.pagedLabel(), others: c.count(s.history.failing), page: c}
		groups = append(groups, g)
		for line := range c.ever.All() {
			if at := (site{tierLine, line}); bySite[at] == nil || bySite[at].others <= g.others {
				bySite[at] = g
			}
		}
		if c.site.tier == tierPort && c.Lines > 0 {
			bySite[c.site] = g
		}
	}
	if len(groups) == 0 {
		return nil
	}
	labels := s.labels.Scanning()
	for source, p := range s.unpagedFaults(rule) {
		for line := range p.Lines.All() {
			g := cmp.Or(bySite[s.topology.holding(line)], bySite[site{tierLine, line}])
			if g != nil && rule.valueOf(labels, line) != "" {
				g.push(source, p, line)
				g.lines++
			}
		}
	}
	return s.meeting(rule, slices.DeleteFunc(groups, func(g *ruledGroup) bool { return g.lines == 0 || s.isOldNews(g) }))
}

// unpagedFaults returns the lines that alert, and for which no page stands as far as a rule goes.
func (s side) unpagedFaults(rule PageRule) []part {
	h := &s.history
	sure := lineset.Select(s.topology.Len(), func(at int) uint64 {
		if held := s.heldBack.lines.Word(at); held != 0 {
			return h.clear.Word(at) | held&h.failing(at)
		}
		return h.clear.Word(at)
	})
	unheld := s.unlikeLostGasps.In(func(at int) uint64 { return s.free(at) & s.covers(at) &^ s.spared.Word(at) })
	parts := []part{{nil, Cohort{s.window, sure.In(s.has).Union(unheld)}}}
	for _, c := range s.cases {
		if s.admits(c) && c.Lines > 0 {
			parts = append(parts, c.parts(s.standsThrough(c, rule), s.ungraced(h.faulty))...)
		}
	}
	return parts
}

// standsThrough returns the last onset of the lines for which a place's page does instead of a rule's. Those are the lines
// that it had when it went out. It also does for the splitters and cables that show as the rest of its outage is polled.
func (t *Tracker) standsThrough(c *tracked, rule PageRule) int64 {
	pagesNow := c.pages || c.widened || slices.Contains(c.events, EventSpread)
	switch {
	case c.Scattered, c.Severity != Critical && !t.pagesBySize(c):
		return math.MinInt64
	case c.Severity != Critical, pagesNow:
		return t.window
	case rule.By == "":
		return t.latestOutage(c)
	}
	began := t.latestOutage(c.withoutLent()) // Lines that have had a rule's page do not keep the next splitter from one.
	if began < c.Paged+young {               // That is still the outage for which it rang.
		began = c.Paged
	}
	return max(c.Settles, began+young-1)
}

// latestOutage returns the window in which a place's incident last paged, or was struck.
func (t *Tracker) latestOutage(c *tracked) int64 { return max(c.Paged, t.struck(c)) }

// isOldNews reports whether a group would take lines from a place's page though none of its own has just failed.
// Those were judged when they failed, so a new release wakes nobody for them. A new policy judges them again.
func (t *Tracker) isOldNews(g *ruledGroup) bool {
	if t.now.Sub(t.policySet) <= lately*t.schedule.Window {
		return false
	}
	inPage := func(p part) bool { return p.from != nil && p.from.pagedForPlace() }
	justFailed := func(p part) bool { return p.Onset > t.window-lately }
	return slices.ContainsFunc(g.parts, inPage) && !slices.ContainsFunc(g.parts, justFailed)
}

// countOthers finds each group's others. For a label, those are in the same incident. For a value, they are in rules' pages,
// so that one rule takes nothing from another.
func (s side) countOthers(rule PageRule, groups []*ruledGroup) {
	if len(groups) == 0 {
		return
	}
	if rule.By != "" {
		counts := s.countValues(rule, linesOfParts(s.ruledParts(s.history.faulty)))
		for _, g := range groups {
			g.others = counts[g.label.Value]
		}
		return
	}
	for _, g := range groups {
		if from := g.parts[0].from; g.lines < rule.Lines && from != nil && from.pagedForPlace() {
			labelled := func(line uint32) bool { return hasLabel(s.labels, line, rule.Label) }
			g.others = LinesOf(from.cohorts).In(s.history.failing).Where(labelled).Len() - g.lines
		}
	}
}

// countValues counts some lines by their value for a rule.
func (t *Tracker) countValues(rule PageRule, lines lineset.Set) map[string]int {
	counts, labels := map[string]int{}, t.labels.Scanning()
	for line := range lines.All() {
		counts[rule.valueOf(labels, line)]++
	}
	return counts
}

// ruledParts returns the lines of a mask that are in rules' pages.
func (s side) ruledParts(mask lineset.Mask) (parts []part) {
	for _, c := range s.cases {
		if c.Ruled && s.owns(c) {
			parts = append(parts, c.parts(math.MinInt64, s.ungraced(mask))...)
		}
	}
	return parts
}

// meeting returns those of some groups that have enough lines for a rule.
func (t *Tracker) meeting(rule PageRule, groups []*ruledGroup) []*ruledGroup {
	groups = slices.DeleteFunc(groups, func(g *ruledGroup) bool { return g.lines+g.others < rule.Lines })
	if rule.Share == 0 {
		return groups
	}
	t.members.find(groups, t.labels, t.topology.Len(), t.window)
	return slices.DeleteFunc(groups, func(g *ruledGroup) bool {
		live := t.members.lines[g.label].CountIn(func(at int) uint64 { return t.active.Word(at) &^ t.history.off.now(at) })
		return float64(g.lines+g.others) < rule.Share*float64(live)-1e-9
	})
}
