package notify_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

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
