package incident

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A carrier's Rules page for lines that are too few to page by themselves. They are applied once those lines have been
// grouped as ever, so a hospital on a dead port is part of that port's page.

// SetRules replaces the carrier's rules, from the next window on.
func (t *Tracker) SetRules(rules Rules) { t.policy.Rules = rules }

// pagesAlone reports whether a rule pages for a line by itself.
func (t *Tracker) pagesAlone(line uint32) bool {
	return slices.ContainsFunc(t.policy.Page, func(r PageRule) bool { return r.By == "" && r.Lines == 1 && hasLabel(t.labels, line, r.Label) })
}

// hasLabel forgives the value's case, as a search does.
func hasLabel(labels *facts.Table, line uint32, label facts.Label) bool {
	return strings.EqualFold(labels.Label(line, label.Name), label.Value)
}

// pageByRules makes the incidents critical that a rule pages for.
func (t *Tracker) pageByRules() {
	for _, rule := range t.policy.Page {
		t.sides(Fault, func(s side) {
			for _, g := range s.groupsFor(rule) {
				s.pageFor(g)
			}
		})
	}
}

// A ruledGroup is some lines that alert, and share a label.
type ruledGroup struct {
	label facts.Label
	cluster
}

// groupsFor returns the lines that meet a rule, and for which no page stands.
func (s side) groupsFor(rule PageRule) []*ruledGroup {
	type key struct {
		value string
		in    *tracked
		line  uint32
	}
	var groups []*ruledGroup
	byKey, labels := map[key]*ruledGroup{}, s.labels.Scanning()
	for source, p := range s.unpagedFaults() {
		for line := range p.Lines.All() {
			k := key{value: labels.Label(line, rule.name())}
			switch {
			case k.value == "", rule.By == "" && !strings.EqualFold(k.value, rule.Label.Value):
				continue
			case rule.By != "":
			case p.from == nil || p.from.Scattered:
				k.line = line
			default:
				k.in = p.from
			}
			if byKey[k] == nil {
				byKey[k] = &ruledGroup{label: facts.Label{Name: rule.name(), Value: k.value}}
				groups = append(groups, byKey[k])
			}
			byKey[k].push(source, p, line)
			byKey[k].lines++
		}
	}
	groups = slices.DeleteFunc(groups, func(g *ruledGroup) bool { return g.lines < rule.Lines })
	if rule.Share == 0 {
		return groups
	}
	s.findMembers(groups)
	return slices.DeleteFunc(groups, func(g *ruledGroup) bool {
		live := s.members[g.label].CountIn(func(at int) uint64 { return s.active.Word(at) &^ s.history.off.now(at) })
		return float64(g.lines) < rule.Share*float64(live)-1e-9
	})
}

// unpagedFaults returns the lines that alert in a warning or among scattered ones, and the clear faults whose tickets are held.
func (s side) unpagedFaults() []part {
	parts := []part{{nil, Cohort{s.window, lineset.Select(s.topology.Len(), s.history.clear.Word).In(s.has)}}}
	for _, c := range s.cases {
		paged := c.Severity == Critical || c.Lines >= s.policy.PageLines || c.ruled.Name != ""
		if s.admits(c) && (!paged || c.Scattered) {
			parts = append(parts, c.parts(math.MinInt64, s.history.failing)...)
		}
	}
	return parts
}

// findMembers looks up all the lines that have some groups' labels. That reads the whole inventory, so the answers stand for young windows.
func (t *Tracker) findMembers(groups []*ruledGroup) {
	if t.members == nil || t.window-t.membersSince >= young {
		t.members, t.membersSince = map[facts.Label]lineset.Set{}, t.window
	}
	wanted := map[string]*lineset.Set{}
	for _, g := range groups {
		if _, known := t.members[g.label]; !known {
			wanted[g.label.Value] = new(lineset.Set)
		}
	}
	if len(wanted) == 0 {
		return
	}
	name, labels := groups[0].label.Name, t.labels.Scanning()
	for line := range uint32(t.topology.Len()) {
		if lines := wanted[labels.Label(line, name)]; lines != nil {
			lines.Push(line)
		}
	}
	for value, lines := range wanted {
		t.members[facts.Label{Name: name, Value: value}] = *lines
	}
}

// pageFor has a group's incident page. Lines that are scattered, or in several, first get the one of their place.
func (s side) pageFor(g *ruledGroup) {
	host := g.parts[0].from
	together := host != nil && !host.Scattered && !slices.ContainsFunc(g.parts, func(p part) bool { return p.from != host })
	if !together {
		first := g.first()
		g.site = s.topology.widen(site{tierLine, first}, first, linesOfParts(g.parts))
		host = s.house(&g.cluster)
	}
	host.ruled = cmp.Or(host.ruled, g.label)
}

// alertLabels returns those of the rules' AlertLabels that all of an incident's lines have alike, or that it pages for.
func (t *Tracker) alertLabels(c *tracked) map[string]string {
	if len(t.policy.AlertLabels) == 0 {
		return nil
	}
	found, lines := map[string]string{}, LinesOf(c.cohorts)
	if c.Lines > labelSample {
		lines = sampleOf(lines, labelSample)
	}
	for _, name := range t.policy.AlertLabels {
		value := t.labels.Label(lines.First(), name)
		if len(lines.Where(func(line uint32) bool { return t.labels.Label(line, name) != value })) == 0 {
			found[name] = value
		} else if pagedName, pagedValue, _ := strings.Cut(c.PagedFor, "="); pagedName == name {
			found[name] = pagedValue
		}
	}
	maps.DeleteFunc(found, func(_, value string) bool { return value == "" })
	if len(found) == 0 {
		return nil
	}
	return found
}
