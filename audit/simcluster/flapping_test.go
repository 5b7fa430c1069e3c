package simcluster_test

import (
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAMajorityThatComesAndGoesDecidesWhileACollectorIsDead(t *testing.T) {
	lengthy.Test(t)
	for name, fail := range map[string]func(c *simcluster.Cluster, turn int) (undo func()){
		"cut off": func(c *simcluster.Cluster, _ int) func() {
			heal, heal1 := c.Isolate(1, 2), c.Isolate(1)
			return func() { heal(); heal1() }
		},
		"killed in turn": func(c *simcluster.Cluster, turn int) func() {
			a, b := c.Aggregators[turn%3], c.Aggregators[(turn+1)%3]
			a.Kill()
			b.Kill()
			return func() { a.Start(); b.Start() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Window: 2 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				for _, name := range c.CollectorNames()[1:] {
					c.StartCollector(name, simcluster.Faulty("line-7"))
				}
				time.Sleep(10 * time.Second)
				first := c.Schedule.At(time.Now())
				for turn, outage := range []time.Duration{18, 5, 5, 5, 5} {
					undo := fail(c, turn)
					time.Sleep(outage * time.Second)
					undo()
					time.Sleep(7 * time.Second)
				}
				last := must.Get(c.Operator(0).Status(t.Context())).LastWindow
				if behind := time.Since(c.Schedule.Close(last)); behind > 30*time.Second {
					t.Errorf("the last window closed %v ago", behind)
				}
				expectAlerts(t, c, first, c.Schedule.At(time.Now()), 1)
				for window := first; window <= last; window++ {
					if got := must.Get(c.Operator().Summary(t.Context(), window, 0)); got.BlindLines > 0 && !must.Get(c.Operator().Late(t.Context(), window, time.Minute)).Complete {
						t.Errorf("window %d has %d blind lines, and reports were lost", window-first, got.BlindLines)
					}
				}
			})
		})
	}
}
