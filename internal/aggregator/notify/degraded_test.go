package notify_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestADegradedPortsTicketSaysWhatChangedAndADeadPortPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answers atomic.Bool
		s := onDuty(t, func(r *incidents.Runner) {
			r.WhyPlace = func(_ context.Context, _ int64, line uint32, level topology.Level) wire.Reason {
				if !answers.Load() || level != topology.Port {
					return wire.Reason{}
				}
				return wire.Reason{Metric: wire.LossMetric, Value: map[uint32]float64{2: 0.05, 7: 1}[line/48]}
			}
		})
		s.notifier.Holds = s.Runner.Holds // As in an aggregator, a first page waits for its reason.
		const ticket, page = "QuorvetDegraded warning 1", "QuorvetFault critical 2"
		s.PlayPlace(2, wire.DegradedPort(2))
		answers.Store(true) // Its collectors were out of reach at first.
		s.PlayPlace(4, wire.DegradedPort(2))
		s.pager.expect(t, nil)
		if got := s.pager.find(ticket).Annotations["summary"]; got != "48 lines slightly worse in port region-0/node-0/port-2 (probe_loss 0.05, expected 0)" {
			t.Errorf("the ticket says %q", got)
		}
		s.PlayPlace(2, wire.DegradedPort(7).Dead())
		s.pager.expect(t, []string{page}, page)
		if got := s.pager.find(page).Annotations["value"]; got != "1" {
			t.Errorf("the page has the value %q", got)
		}
		s.Play(60)
		s.pager.expectOpen(t)
	})
}
