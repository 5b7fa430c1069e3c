package notify_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASharedAddressThatAnswersEndsItsOutageThoughItsLinesStayBlind(t *testing.T) {
	for reason, ends := range map[string]bool{wire.AddressAnswers: true, "": false} {
		blindBecause(t, reason, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
			var edits []byte
			for _, line := range port {
				edits = facts.AppendEdit(edits, facts.Edit{Line: line, Patch: facts.Patch{Address: new(must.Get(facts.ParseAddress("192.0.2.1")))}})
			}
			c.Must(t, new(state.TrackFaults), new(state.MarkSharing), &state.Amend{Edits: edits})
			c.Play(8, port...)
			c.Must(t, acknowledgement(1))
			for range 25 {
				c.Decide(nil, port, nil)
			}
			if open := must.Get(c.Current(time.Now())); len(open) == 0 != ends || c.Head().Faults.Has(port[0]) == ends {
				t.Errorf("after %q, the incidents are %+v", reason, open)
			}
			c.Play(8, port...)
			if ends {
				m.expect(t, []string{secondPage}, critical, secondPage)
			} else {
				m.expect(t, nil, critical)
			}
		})
	}
}
