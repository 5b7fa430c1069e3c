package incident

import (
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// alertLabels returns those of the rules' AlertLabels that all of an incident's lines have alike, or that it pages for.
// A storm changes in every window, so a label that it has already is checked only on a sample and on the lines that have
// joined, unless a page is about to carry it.
func (t *Tracker) alertLabels(c *tracked, cohorts []Cohort, joined lineset.Set) (found map[string]string) {
	if len(t.policy.AlertLabels) == 0 {
		return nil
	}
	lines := LinesOf(cohorts)
	sample := lines
	if lines.Len() > labelSample {
		sample = sampleOf(lines, labelSample)
	}
	for _, name := range t.policy.AlertLabels {
		value, unchecked := t.labels.Label(lines.First(), name), lines
		if c.Labels[name] == value && c.Paged != t.window && c.Struck != t.window {
			unchecked = joined
		}
		if !t.allHave(sample, name, value) || !t.allHave(unchecked, name, value) {
			value = ""
			if paged := c.pagedLabel(); paged.Name == name {
				value = paged.Value
			}
		}
		if value == "" {
			continue
		}
		if found == nil {
			found = map[string]string{}
		}
		found[name] = value
	}
	return found
}

func (t *Tracker) allHave(lines lineset.Set, name, value string) bool {
	if value == "" {
		return false
	}
	labels := t.labels.Scanning()
	for line := range lines.All() {
		if labels.Label(line, name) != value {
			return false
		}
	}
	return true
}
