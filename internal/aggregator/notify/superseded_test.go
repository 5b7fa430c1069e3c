package notify_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

func TestAWarningThatSharesItsReceiverFiresUntilTheIncidentEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		m := managers["a"]
		m.oneReceiver = true
		c.Lead()
		stop := c.Go(n.Lead)
		c.Play(1, port[0])
		c.Play(1, port...)
		c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
		m.expectSilences(t, "test 1 critical", "test 1 warning")
		stop()
		c.Go(n.Lead)
		c.Play(5*360, port...)
		m.expect(t, []string{critical, warning}, warning, critical)
		m.expectSilences(t, "test 1 critical", "test 1 warning")
		c.Play(60)
		m.expect(t, nil, warning, critical)
		m.expectSilences(t)
	})
}

func TestAnAlertmanagerThatNeverHadTheWarningIsNotToldOfItsEnd(t *testing.T) {
	delivering(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Play(1, port[0])
		c.Play(1, port...)
		m.with(func() { clear(m.alerts) })
		c.Play(3, port...)
		m.with(func() {
			if len(m.alerts) != 1 {
				t.Errorf("it was told of %v", m.alerts)
			}
		})
	})
}
