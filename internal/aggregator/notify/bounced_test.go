package notify_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// From a line's third outage, its collectors give no verdict for some minutes after each repair.
func TestFinishedWorkDoesNotPageIfItBouncedItsLinesThreeTimes(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		reason         string
		blind, relapse int
		pages          []string
	}{
		"it is finished":    {wire.Paused, 40, 0, nil},
		"its poller is off": {"", 15, 0, []string{critical}},
		"it fails again":    {wire.Paused, 20, 1, []string{critical}},
		"it stays blind":    {wire.Paused, 74, 0, []string{critical}},
	} {
		t.Run(name, func(t *testing.T) {
			blindBecause(t, story.reason, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
				c.Must(t, silence(125*time.Second, incident.Place{Node: "node-0"}))
				c.Play(3, port...)
				for range story.blind {
					c.Decide(nil, port, nil)
				}
				c.Play(story.relapse, port...)
				c.Play(40)
				m.expect(t, nil, story.pages...)
			})
		})
	}
}

func TestWorkThatBouncedItsLinesDoesNotPageThoughItEndsInItsLastMinute(t *testing.T) {
	t.Parallel()
	blindBecause(t, wire.Paused, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Must(t, silence(105*time.Second, incident.Place{Node: "node-0"}))
		c.Play(8, port...)
		for range 40 {
			c.Decide(nil, port, nil)
		}
		m.expect(t, nil)
		m.expectTickets(t, nil)
	})
}
