package incident

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A carrier's Rules page for lines that are too few to page by themselves. Such a page is Ruled, and belongs to its rule:
// it has only the lines that meet it (rule_groups.go), and stands for no place. Its lines still count wherever they could
// make a place's page, so a rule takes no page away.
//
// The rules are applied once lines have been grouped as ever, so a hospital that dies with its port is part of that port's page.

// SetRules replaces the carrier's rules, from the next window on.
func (t *Tracker) SetRules(rules Rules) {
	// A line is in one page at most, and its own label says more than one that it shares. So those rules come first.
	rules.Page = slices.SortedStableFunc(slices.Values(rules.Page), func(a, b PageRule) int {
		return cmp.Compare(min(len(a.By), 1), min(len(b.By), 1))
	})
	t.policy.Rules = rules
}

// DateRules says when an operator set the rules.
func (t *Tracker) DateRules(set time.Time) { t.policySet = set }

// pagedForPlace reports whether an incident has paged for the outage of its place.
func (c *tracked) pagedForPlace() bool { return c.Severity == Critical && !c.Ruled && !c.Scattered }

// pagesAlone reports whether a rule pages for a line by itself.
func (t *Tracker) pagesAlone(line uint32) bool {
	return slices.ContainsFunc(t.policy.Page, func(r PageRule) bool { return r.By == "" && r.Lines == 1 && hasLabel(t.labels, line, r.Label) })
}

// hasLabel forgives the value's case, as a search does.
func hasLabel(labels *facts.Table, line uint32, label facts.Label) bool {
	return strings.EqualFold(labels.Label(line, label.Name), label.Value)
}

// pagedLabel returns the label that a rule's page is for.
func (c *tracked) pagedLabel() facts.Label {
	name, value, _ := strings.Cut(c.PagedFor, "=")
	return facts.Label{Name: name, Value: value}
}

// gives reports whether a rule could page for a label.
func (r PageRule) gives(label facts.Label) bool {
	return r.name() == label.Name && (r.By != "" || strings.EqualFold(r.Label.Value, label.Value))
}

// pageByRules gives a page to each group that meets a rule.
func (t *Tracker) pageByRules() {
	t.sides(Fault, side.countLent)
	for _, rule := range t.policy.Page {
		t.sides(Fault, func(s side) {
			s.pageGroups(rule, s.groupsFor(rule))
			s.pageGroups(rule, s.returningGroups(rule))
		})
	}
}

func (s side) pageGroups(rule PageRule, groups []*ruledGroup) {
	pages := s.pagesOf(rule, groups)
	s.leaveSummaries(groups)
	for _, g := range groups {
		s.pageFor(pages, g)
	}
}

// leaveSummaries takes the lines of some groups out of the incidents of scattered faults, all at once, since each move copies
// a storm's lines. The last part from each stays, so that pageFor sees whether that is left with none.
func (t *Tracker) leaveSummaries(groups []*ruledGroup) {
	type source struct {
		from  *tracked
		onset int64
	}
	leaving, seen := map[source][]Cohort{}, map[*tracked]bool{}
	for _, g := range slices.Backward(groups) {
		for n, p := range g.parts {
			if p.from == nil || !p.from.Scattered || p.from.endsWithItsLines() {
				continue
			}
			if at := (source{p.from, p.Onset}); seen[p.from] {
				leaving[at], g.parts[n].from = append(leaving[at], p.Cohort), nil
			}
			seen[p.from] = true
		}
	}
	for at, cohorts := range leaving {
		t.move(nil, part{at.from, Cohort{at.onset, LinesOf(cohorts)}})
	}
}

// pageFor moves a group to its page. A warning that is left with no line becomes part of that.
func (s side) pageFor(pages *rulePages, g *ruledGroup) {
	page := s.formerPage(pages, g)
	if page == nil {
		page = s.beginPage(g)
		pages.add(page)
	}
	if page.State == Recovering && s.window-page.Since >= shortestHold {
		page.note(EventSpread) // Its lines were well for long enough to resolve it.
	}
	page.again = page.again || page.Lines == 0
	s.move(page, g.parts...)
	at := s.topology.around(LinesOf(page.cohorts))
	if !page.again { // Its place does not narrow within one outage, or to widen again would ring.
		at = s.topology.from(max(at.tier, page.site.tier), g.first())
	}
	s.settle(page, at, g.first())
	var emptied []*tracked
	for _, p := range g.parts {
		if p.from != nil && p.from.pagedForPlace() {
			p.from.lend(part{page, p.Cohort})
		}
		if p.from != nil && p.from.Lines == 0 && !slices.Contains(emptied, p.from) {
			emptied = append(emptied, p.from)
		}
	}
	for _, c := range emptied {
		if c.isNew {
			s.withdraw(c, page)
		} else if c.endsWithItsLines() {
			s.merge(c, page)
		}
	}
}

// endsWithItsLines reports whether an incident is a warning about some lines. The pool is about whichever come.
func (c *tracked) endsWithItsLines() bool {
	return c.Severity != Critical && (!c.Scattered || c.gathersByLabel())
}

// formerPage returns the page that a group continues or brings back, or nil. One value of a label has one page.
// A label's lines go to the page that has had them, or to the one that the same outage of a place has just raised.
func (s side) formerPage(pages *rulePages, g *ruledGroup) (found *tracked) {
	if g.page != nil {
		return g.page
	}
	rule, lines := pages.rule, linesOfParts(g.parts)
	for _, c := range pages.candidates(g) {
		if !c.Ruled || !s.owns(c) || !rule.gives(c.pagedLabel()) {
			continue
		}
		same := c.pagedLabel() == g.label
		if rule.By == "" {
			same = len(lines.Without(c.ever)) == 0 || s.cameFrom(c, g.parts[0].from)
		}
		if same && (found == nil || found.Lines == 0) {
			found = c
		}
	}
	return found
}

// cameFrom reports whether a rule's page went out for lines of a place's young outage.
func (t *Tracker) cameFrom(c, place *tracked) bool {
	if place == nil || !place.pagedForPlace() || c.Lines == 0 {
		return false
	}
	onset := c.cohorts[0].Onset
	inside := t.topology.from(place.site.tier, c.cohorts[0].Lines.First()) == place.site
	return inside && onset >= place.Window && t.window-min(onset, t.latestOutage(place)) < young
}

// beginPage makes a page of the oldest warning that has no lines but a group's, so that its ticket goes on. Failing that, it opens one.
func (s side) beginPage(g *ruledGroup) (page *tracked) {
	taken := map[*tracked]int{}
	for _, p := range g.parts {
		taken[p.from] += p.Lines.Len()
	}
	for c, lines := range taken {
		whole := c != nil && c.endsWithItsLines() && c.Lines == lines
		if whole && (page == nil || c.ID < page.ID) {
			page = c
		}
	}
	if page == nil {
		page = s.open(Fault, s.topology.scope(s.topology.around(linesOfParts(g.parts)), g.first()))
	}
	page.Ruled, page.PagedFor, page.Scattered = true, g.label.Name+"="+g.label.Value, false
	page.Height, page.again = 0, true
	return page
}

// withdraw drops an incident that has opened in this window, and has lost its lines to another. Nobody has heard of it,
// and incidents are numbered without gaps.
func (t *Tracker) withdraw(c, heir *tracked) {
	t.unfile(c)
	t.cases = slices.DeleteFunc(t.cases, func(other *tracked) bool { return other == c })
	heirID := heir.ID
	for _, other := range t.cases {
		if other.MergedInto == c.ID {
			other.MergedInto = heirID
		}
		if other.MergedInto > c.ID {
			other.MergedInto--
		}
		if other.ID > c.ID {
			other.ID--
		}
	}
	t.next--
}

// meetsItsRule reports whether some lines are enough for a rule's page, by the rules as they are now.
func (t *Tracker) meetsItsRule(c *tracked, lines lineset.Set) bool {
	label := c.pagedLabel()
	return c.Ruled && slices.ContainsFunc(t.policy.Page, func(rule PageRule) bool {
		if !rule.gives(label) {
			return false
		}
		g := &ruledGroup{label: label}
		for value, count := range t.countValues(rule, lines) {
			if value == label.Value || rule.By == "" && value != "" {
				g.lines += count
			}
		}
		return len(t.meeting(rule, []*ruledGroup{g})) > 0
	})
}

// wouldPageAgain reports whether a rule would take some lines back at once, if they left its page for tickets.
func (t *Tracker) wouldPageAgain(c *tracked, lines lineset.Set) bool {
	if !c.Ruled {
		return false
	}
	if slices.ContainsFunc(t.policy.Page, func(r PageRule) bool { return r.By == c.pagedLabel().Name }) {
		others := slices.DeleteFunc(side{Tracker: t, kind: Fault, silenced: c.silenced}.ruledParts(t.history.faulty), func(p part) bool { return p.from == c })
		lines = lines.Union(linesOfParts(others))
	}
	return t.meetsItsRule(c, lines)
}

// struckByRule returns the latest window since which enough lines for a page's rule have failed.
func (t *Tracker) struckByRule(c *tracked) int64 {
	if c.before == nil { // No line has come.
		return c.Struck
	}
	var lines lineset.Set
	for _, p := range slices.Backward(c.parts(c.Struck, t.history.failing)) {
		lines = lines.Union(p.Lines)
		if t.meetsItsRule(c, lines) {
			return p.Onset
		}
	}
	return c.Struck
}
