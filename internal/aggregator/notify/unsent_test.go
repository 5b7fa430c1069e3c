package notify_test

import (
	"net/http"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAClustersFirstAlertmanagerIsPagedOnlyForLiveIncidents(t *testing.T) {
	withSite(t, nil, func(t *testing.T, c *site) {
		c.Play(3, port...)
		c.Play(30)
		if notices := must.Get(c.Outbox()).Notices; len(notices) > 0 {
			t.Errorf("the outbox keeps %+v for nobody", notices)
		}
		c.Play(3, port...)
		c.stop()
		n, managers := newNotifier(t, c.Cluster, "a")
		c.Go(n.Lead)
		c.Play(12, port...)
		managers["a"].expect(t, []string{critical}, critical)
	})
}

func TestAnIncidentThatKeptReturningHasOneLatePageUnlessSomeoneKnows(t *testing.T) {
	for acknowledged, want := range map[bool][]string{false: {secondPage}, true: nil} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			m.answer(http.StatusBadGateway)
			c.Play(8)
			c.Play(3, port...)
			c.Play(20)
			c.Play(3, port...)
			if c.Play(60); acknowledged {
				c.Must(t, acknowledgement(1))
			}
			c.Play(1)
			m.answer(0)
			c.Play(12)
			m.expect(t, nil, want...)
		})
	}
}
