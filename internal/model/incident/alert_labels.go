package incident

import (
	"maps"
)

// alertLabels returns those of the rules' AlertLabels that some lines of an incident all have alike, or that it pages for.
func (t *Tracker) alertLabels(c *tracked, cohorts []Cohort) map[string]string {
	if len(t.policy.AlertLabels) == 0 {
		return nil
	}
	found, lines := map[string]string{}, LinesOf(cohorts)
	if lines.Len() > labelSample {
		lines = sampleOf(lines, labelSample)
	}
	for _, name := range t.policy.AlertLabels {
		value := t.labels.Label(lines.First(), name)
		if len(lines.Where(func(line uint32) bool { return t.labels.Label(line, name) != value })) == 0 {
			found[name] = value
		} else if paged := c.pagedLabel(); paged.Name == name {
			found[name] = paged.Value
		}
	}
	maps.DeleteFunc(found, func(_, value string) bool { return value == "" })
	if len(found) == 0 {
		return nil
	}
	return found
}
