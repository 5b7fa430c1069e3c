package incidents_test

import (
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestTheLinesOfACutCableShareOneTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, cable := incidentstest.New(t), incidentstest.Lines(100, 6, 960)
		c.Lead()
		for _, line := range cable {
			c.Must(t, statetest.Amend(line, facts.Patch{Labels: []facts.Label{{Name: "cable", Value: "K7"}}}))
		}
		c.Play(3, 0)
		before := must.Get(c.Tracking()).Next
		c.Play(20, cable...)
		if opened := must.Get(c.Tracking()).Next - before; opened != 1 {
			t.Errorf("six lines of one cable, in six nodes, open %d incidents", opened)
		}
	})
}
