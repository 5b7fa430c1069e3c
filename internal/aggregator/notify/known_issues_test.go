package notify_test

import (
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The pager is slow to take the end, and Alertmanager crashes before it has.
func TestKnownIssueAPageNeverEndsIfAlertmanagerCrashesWithItsEndUndelivered(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, port...)
		var open map[string]string
		m.with(func() { open = maps.Clone(m.open) })
		c.Play(40)
		m.expectOpen(t)
		m.with(func() { m.open = open })
		m.crash()
		c.Play(40)
		m.with(func() { knownbug.Shows(t, len(m.open) > 0, "the receivers still have %v", m.open) })
	})
}

// Alertmanagers gossip what they have told their receivers, but not their alerts.
func TestKnownIssueAGossipingAlertmanagerThatIsOutOfReachRingsAnEndedPageAgain(t *testing.T) {
	withSite(t, []string{"a", "b"}, func(t *testing.T, c *site) {
		a, b := c.managers["a"], c.managers["b"]
		a.with(func() { b.told, b.open = a.told, a.open })
		c.Play(3, port...)
		b.answer(http.StatusBadGateway)
		c.Must(t, acknowledgement(1))
		c.Play(30, port...)
		b.with(func() { knownbug.Shows(t, len(b.open) > 1, "the receivers still have %v", b.open) })
	})
}

// In each case, no notice says that the page had rung before its silence.
func TestKnownIssueSomePagesThatAreSilencedInAlertmanagerNeverEndAtThePager(t *testing.T) {
	rewrite := func(t *testing.T, c *site, change func([]state.Notice) []state.Notice) {
		c.stop()
		outbox := must.Get(c.Outbox())
		outbox.Notices[1] = change(outbox.Notices[1])
		c.Must(t, (*state.SetNotices)(&outbox))
		c.Play(20)
		c.failOver()
	}
	for name, afterSilence := range map[string]func(*testing.T, *site){
		outage: func(*testing.T, *site) {},
		"lost in a restore": func(t *testing.T, c *site) {
			rewrite(t, c, func([]state.Notice) []state.Notice { return nil })
		},
		"silenced under 0.5.0": func(t *testing.T, c *site) {
			rewrite(t, c, func(notices []state.Notice) []state.Notice {
				notices[0].Heard = false
				return notices
			})
		},
	} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			c.watch()
			if c.Play(3, port...); name == outage {
				time.Sleep(2 * time.Minute)
			}
			m.with(func() { m.silences = []managerSilence{{Matchers: []matcher{{Name: "severity", Value: "critical"}}}} })
			afterSilence(t, c)
			c.Play(60)
			m.with(func() { m.silences = nil })
			c.Play(20)
			m.with(func() { knownbug.Shows(t, len(m.open) > 0, "%s: the receivers still have %v", name, m.open) })
		})
	}
}
