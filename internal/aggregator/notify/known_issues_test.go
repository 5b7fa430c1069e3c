package notify_test

import (
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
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

// The other lines have not yet been well for long enough to leave the incident.
func TestKnownIssueOneLineThatIsDownJustAfterSilencedWorkPages(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, silence(125*time.Second, incident.Place{Node: "node-0"}))
		c.Play(9, port...)
		c.Play(40, port[0])
		m.with(func() { knownbug.Shows(t, len(of("critical", m.pages)) > 0, "the pages are %q", m.pages) })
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

// From a line's third outage, its collectors give no verdict for some minutes after each repair.
func TestKnownIssueFinishedWorkPagesIfItBouncedItsLinesThreeTimes(t *testing.T) {
	blindBecause(t, wire.Paused, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Must(t, silence(125*time.Second, incident.Place{Node: "node-0"}))
		c.Play(3, port...)
		for range 40 {
			c.Decide(nil, port, nil)
		}
		c.Play(40)
		m.with(func() { knownbug.Shows(t, len(m.pages) > 0, "the pages are %q", m.pages) })
	})
}
