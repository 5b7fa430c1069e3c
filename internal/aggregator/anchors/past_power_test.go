//go:build integration

package anchors_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A port goes down for three minutes while the whole cluster is. Its pings stop at once, and its state is polled each minute.
func TestOnlyACutThatLayInAnOutageOfTheClusterPagesAndNoPowerCut(t *testing.T) {
	const working, signalLost, dyingGasp = 4, 2, 5
	for name, state := range map[string]float64{"a power cut": dyingGasp, "a cut": signalLost} {
		t.Run(name, func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 32, Collectors: 3}, oneMetric, 1, 0, func(c *carrier) {
				var downFrom atomic.Int64
				c.forget(32)
				c.config, c.model = detect.Config{}, func(d *detect.Detector, lines []string, window int64, _ *rand.Rand) {
					ping, _ := d.Metric("probe_success")
					phase, _ := d.Metric("zxAnGponSrvOnuPhaseStatus")
					answers, code := 1.0, float64(working)
					if from := downFrom.Load(); window >= from && window < from+18 {
						answers, code = 0, state
					}
					for line := range lines {
						for second := range time.Duration(10) {
							d.Observe(line, ping, c.Schedule.Start(window).Add(second*time.Second), answers)
						}
						if window%6 == 5 {
							d.Observe(line, phase, c.Schedule.Start(window), code)
						}
					}
				}
				c.restart(c.CollectorNames()...)
				c.skip(60)
				restart, began := c.crashFirst(3), time.Now()
				downFrom.Store((c.window/6 + 2) * 6)
				time.Sleep(8 * time.Minute)
				restart()
				time.Sleep(3 * time.Minute)
				pages := 0
				for i, err := range c.operator.Incidents(c.t.Context(), client.IncidentQuery{Kind: "fault", Severity: "critical"}) {
					if must.Do(err); i.Opened.After(began) {
						pages++
					}
				}
				if pages > 0 != (state == signalLost) {
					c.t.Errorf("%d pages", pages)
				}
			})
		})
	}
}
