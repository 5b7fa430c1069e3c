package notify_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Alertmanagers gossip what they have told their receivers, but not their alerts.
// No silence stops this by itself (gossip_integration_test.go), but nothing proves that no fix exists.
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

// The state's codes are not declared here, so no line is off.
// A sample cannot tell so few from lines whose dying gasps were lost. Each line's earlier reason could.
func TestKnownIssueAFewCutLinesAmongManyWithoutPowerStayAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		street := incidentstest.Lines(0, 192, 1)
		var now atomic.Pointer[phase]
		s := onDuty(t, func(r *incidents.Runner) {
			r.Reasons = func(_ context.Context, window int64, line uint32) []wire.Reason { return now.Load().why(window, line) }
		})
		now.Store(&phase{why: always(dyingGasp)})
		s.Play(9, street...)
		s.Must(t, acknowledgement(1))
		now.Store(&phase{why: except(incidentstest.Lines(0, 16, 12), signalLost, dyingGasp)})
		s.Play(45, street...)
		s.pager.with(func() { knownbug.Shows(t, len(of(critical, s.pager.pages)) < 2, "the pages are %q", s.pager.pages) })
	})
}

// Alertmanager is down behind a proxy, which answers 502. So each post may have arrived, and a page fires again so that it can be ended.
// Where connections are refused, none of these rings.
func TestKnownIssueAnAcknowledgedPageRingsWhenAlertmanagerReturnsBehindAProxy(t *testing.T) {
	for name, story := range map[string]func(*testing.T, *site, *manager){
		"a resolved incident": func(t *testing.T, c *site, m *manager) {
			m.answer(http.StatusBadGateway)
			c.Play(8)
			c.Play(3, port...)
			c.Must(t, acknowledgement(1))
			c.Play(60)
		},
		"one that kept returning": func(t *testing.T, c *site, m *manager) {
			m.answer(http.StatusBadGateway)
			c.Play(8)
			c.Play(3, port...)
			c.Play(20)
			c.Play(3, port...)
			c.Play(60)
			c.Must(t, acknowledgement(1))
			c.Play(1)
		},
		"one that began before any request had failed": func(t *testing.T, c *site, m *manager) {
			c.Play(2)
			time.Sleep(9 * time.Second)
			m.answer(http.StatusBadGateway)
			c.Play(3, port...)
			c.Must(t, acknowledgement(1))
			c.Play(3, port...)
		},
	} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			story(t, c, m)
			m.answer(0)
			c.Play(12)
			m.with(func() {
				rang := slices.Contains(m.pages, critical) || slices.Contains(m.pages, secondPage)
				knownbug.Shows(t, rang, "%s: the receivers were told of %q", name, m.pages)
			})
		})
	}
}

// Alertmanager holds an end until its group's turn, and drops it if it is silenced by then. Its list no longer shows that alert.
func TestKnownIssueASilenceInAlertmanagerJustAfterAPagesEndSwallowsIt(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, port...)
		c.Must(t, acknowledgement(1))
		time.Sleep(3 * time.Second)
		m.silencePages()
		c.Play(2, port...)
		m.with(func() { m.silences = nil })
		c.Play(20, port...)
		var open int
		m.with(func() { open = len(m.open) })
		knownbug.Shows(t, open > 1, "beside the ticket, the receivers have %d pages open", open-1)
	})
}
