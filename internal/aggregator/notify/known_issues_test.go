package notify_test

import (
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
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

func TestKnownIssueAPageEndsAfterFourHoursWithoutContact(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, port...)
		m.answer(http.StatusBadGateway)
		c.Play(6, port...)
		left := time.Until(m.find(critical).EndsAt)
		knownbug.Shows(t, left < 24*time.Hour, "Alertmanager will tell the pager in %v that the port is repaired", left)
	})
}

func TestKnownIssueFinishedWorkPagesIfItBouncedALineFourTimes(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, silence(125*time.Second, incident.Place{Node: "node-0"}))
		for range 4 {
			c.Play(1, port...)
			c.Play(1)
		}
		c.Play(40)
		m.with(func() { knownbug.Shows(t, len(m.pages) > 0, "the pages are %q", m.pages) })
	})
}

// The page begins before any request has failed, so it counts as sent.
func TestKnownIssueTheFirstPageThatFindsAlertmanagerAwayRingsLateThoughAcknowledged(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(2)
		time.Sleep(9 * time.Second)
		m.answer(http.StatusBadGateway)
		c.Play(3, port...)
		c.Must(t, acknowledgement(1))
		c.Play(3, port...)
		m.answer(0)
		c.Play(12, port...)
		m.with(func() { knownbug.Shows(t, len(m.pages) > 0, "the pages are %q", m.pages) })
	})
}
