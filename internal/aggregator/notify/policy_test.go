package notify_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
)

func TestAPolicysPageCarriesItsLabelsAndEndsUnderThem(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, statetest.Amend(7, facts.Patch{Labels: []facts.Label{{Name: "tier", Value: `St. Anne's & "Co"`}}}))
		c.Must(t, &state.SetPolicy{Text: "{page: [{label: 'tier=St. Anne''s & \"Co\"'}], alert_labels: [tier]}"})
		c.Play(1, 7)
		m.expect(t, []string{critical}, critical)
		if got := m.find(critical).Labels["tier"]; got != `St. Anne's & "Co"` {
			t.Errorf("its tier is %q", got)
		}
		c.Must(t, new(state.SetPolicy))
		c.failOver()
		c.Play(30)
		m.expect(t, nil, critical)
		m.expectOpen(t)
	})
}
