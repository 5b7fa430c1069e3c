package incident

import (
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A fault that meets a rule pages even if it was over before its alerts came. Each label then has its own incident that is Past.

// pastGroups returns the groups among some past faults that would have paged by a rule, and have had no page since.
func (t *Tracker) pastGroups(lines lineset.Set, silences []Silence) (met []*ruledGroup) {
	if len(t.policy.Page) == 0 {
		return nil
	}
	lines = t.unpagedSince(lines).Where(t.unsilencedBy(silences))
	for _, rule := range t.policy.Page {
		type key struct {
			value string
			port  site
		}
		var groups []*ruledGroup
		byKey, labels := map[key]*ruledGroup{}, t.labels.Scanning()
		for line := range lines.All() {
			value := rule.valueOf(labels, line)
			if value == "" {
				continue
			}
			k := key{value: value}
			if rule.By == "" { // Its lines must be of one incident, and nothing is known of these but their ports.
				k = key{port: t.topology.holding(line)}
			}
			if byKey[k] == nil {
				byKey[k] = &ruledGroup{label: facts.Label{Name: rule.name(), Value: value}}
				groups = append(groups, byKey[k])
			}
			byKey[k].push(0, part{}, line)
			byKey[k].lines++
		}
		for _, g := range t.meeting(rule, groups) {
			met, lines = append(met, g), lines.Without(linesOfParts(g.parts))
		}
	}
	return met
}

// failedWithPlace returns those of some past faults that failed with their place, which was still down afterwards and paged then.
// faults are all those of their window.
func (t *Tracker) failedWithPlace(lines, faults lineset.Set) (together lineset.Set) {
	var paged lineset.Set
	for _, c := range t.cases {
		if c.Kind == Fault && c.pagedForPlace() && c.muted.By == 0 && c.Window > t.source {
			paged = paged.Union(c.ever.In(faults.Word))
		}
	}
	if len(paged) == 0 || len(t.policy.Page) == 0 {
		return nil
	}
	for _, c := range t.pastPages(lines.Union(paged)) {
		together = together.Union(linesOfParts(c.parts))
	}
	return together
}

// recordAll records some of a window's past faults. Unless they page for a place, those that meet a rule go to its incident, with their later alerts.
func (t *Tracker) recordAll(lines, faults lineset.Set, silences []Silence) (changes []Change) {
	if len(lines) == 0 {
		return nil
	}
	if t.severityOwed(lines, silences) != Critical {
		for _, g := range t.pastGroups(lines.Without(t.failedWithPlace(lines, faults)), silences) {
			own := linesOfParts(g.parts)
			changes, lines = append(changes, t.record(own, Critical, g.label.Name+"="+g.label.Value)...), lines.Without(own)
		}
	}
	for _, c := range t.cases {
		if c.Past && c.Ruled && c.State.Live() {
			own := lines.In(c.ever.Word)
			changes, lines = append(changes, t.record(own, "", c.PagedFor)...), lines.Without(own)
		}
	}
	if held := t.heldBack.through(t.source).In(lines.Word); len(held) > 0 && t.severityOwed(lines, silences) != Critical {
		lines = lines.Without(held) // Their tickets are yet to come.
	}
	if len(lines) > 0 {
		changes = append(changes, t.record(lines, t.severityOwed(lines, silences), "")...)
	}
	return changes
}

// owesPage reports whether some past faults would have paged, for a place or by a rule.
func (t *Tracker) owesPage(lines lineset.Set, silences []Silence) bool {
	return len(lines) > 0 && (t.severityOwed(lines, silences) == Critical || len(t.pastGroups(lines, silences)) > 0)
}
