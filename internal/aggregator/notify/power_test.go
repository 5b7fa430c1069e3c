package notify_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestAFewCutLinesAmongManyWithoutPowerPageThoughThatIsAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		street, cut := incidentstest.Lines(0, 192, 1), incidentstest.Lines(0, 16, 12)
		s := onDuty(t, func(r *incidents.Runner) {
			r.Cause = func(context.Context, int64, uint32) (wire.Cause, wire.Reason) { return wire.SignalLost, signalLost }
		})
		const powerCut, page = "QuorvetPower warning 1", "QuorvetFault critical 2"
		s.PlayOff(9, street)
		s.Must(t, acknowledgement(1))
		s.pager.expect(t, nil)
		s.PlayOff(1, lineset.Without(street, cut), cut...)
		s.pager.expect(t, []string{page}, page)
		if power, signal := s.pager.find(powerCut).Labels["cause"], s.pager.find(page).Labels["cause"]; power != "power" || signal != "signal" {
			t.Errorf("the causes are %q and %q", power, signal)
		}
		s.Play(60)
		s.pager.expectOpen(t)
	})
}
