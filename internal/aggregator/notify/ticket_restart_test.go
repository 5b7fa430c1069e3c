package notify_test

import "testing"

func TestATicketEndsThoughItsIncidentTurnedCriticalAsAlertmanagerRestarted(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, port[0])
		m.expectOpen(t, warning)
		m.restart()
		c.Play(120, port...)
		m.expectOpen(t, critical, warning)
		c.Play(60)
		m.expectOpen(t)
	})
}
