//go:build integration

package anchors_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestLinesWhoseSamplesStopInAPowerCutPageWithinThreeMinutes(t *testing.T) {
	const unpolled, starting, working, dyingGasp = 0, 1, 4, 5
	for name, next := range map[string]int64{"the node goes dark": unpolled, "the modems start": starting} {
		t.Run(name, func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 32, Collectors: 3}, oneMetric, 1, 0, func(c *carrier) {
				var state atomic.Int64
				state.Store(working)
				c.forget(32)
				c.config, c.model = detect.Config{}, func(d *detect.Detector, lines []string, window int64, _ *rand.Rand) {
					phase, _ := d.Metric("zxAnGponSrvOnuPhaseStatus")
					for line := range lines {
						if code := state.Load(); code != unpolled {
							d.Observe(line, phase, c.Schedule.Start(window), float64(code))
						}
					}
				}
				c.restart(c.CollectorNames()...)
				c.skip(60)
				state.Store(dyingGasp)
				c.skip(12)
				state.Store(next)
				c.skip(18)
				pages := 0
				for i, err := range c.operator.Incidents(c.t.Context(), client.IncidentQuery{Severity: "critical"}) {
					must.Do(err)
					if i.State == "open" {
						pages++
					}
				}
				if pages > 0 != (next == unpolled) {
					c.t.Errorf("%d pages", pages)
				}
			})
		})
	}
}
