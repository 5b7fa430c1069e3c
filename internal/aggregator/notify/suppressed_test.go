package notify_test

import (
	"testing"
)

func (m *manager) silenceIncident(number string) {
	m.with(func() { m.silences = []managerSilence{{Matchers: []matcher{{Name: "incident", Value: number}}}} })
}

func TestAPageThatIsSilencedInAlertmanagerEndsAtThePagerAfterThatSilence(t *testing.T) {
	for _, elections := range []bool{false, true} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			c.Play(3, port...)
			m.silenceIncident("1")
			for range 5 {
				if c.Play(10); elections {
					c.failOver()
				}
			}
			m.with(func() { m.silences = nil })
			c.Play(6)
			m.expect(t, nil, critical)
			m.expectOpen(t)
		})
	}
}

func TestAPageThatAlertmanagerSilencedFromItsStartNeverRings(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		m.silenceIncident("1")
		c.Play(3, port...)
		c.Play(20)
		m.with(func() { m.silences = nil })
		c.Play(12)
		m.expect(t, nil)
		m.expectOpen(t)
	})
}
