package anchors_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestAProbedLineThatReturnsToItsCollectorsIsJudgedByItsAnchors(t *testing.T) {
	lengthy.Test(t)
	onCarrier(t, three, oneMetric, 1, 0, func(c *carrier) {
		var delays sync.Map // in seconds, or 0 for a dead line
		c.forget(three.Lines)
		c.config = detect.Config{}
		c.model = func(d *detect.Detector, lines []string, window int64, random *rand.Rand) {
			success, _ := d.Metric("probe_success")
			duration, _ := d.Metric("probe_duration_seconds")
			for line, name := range lines {
				delay, _ := delays.LoadOrStore(name, 0.005)
				for second := range time.Duration(10) {
					if at := c.Schedule.Start(window).Add(second * time.Second); delay == 0.0 {
						d.Observe(line, success, at, 0)
					} else {
						d.Observe(line, success, at, 1)
						d.Observe(line, duration, at, delay.(float64)+0.001*random.Float64())
					}
				}
			}
		}
		for _, name := range c.CollectorNames() {
			c.start(name)
		}
		c.skip(130)
		const slow, slowedMeanwhile, diedMeanwhile, well = "line-1", "line-2", "line-3", "line-4"
		delays.Store(slow, 0.06)
		c.wantStories(30, map[string]string{slow: `\.*A+`})
		c.put(client.InventoryEdit{Retire: []string{slow, slowedMeanwhile, diedMeanwhile, well}, AcceptRisks: true})
		c.skip(5)
		delays.Store(slowedMeanwhile, 0.2)
		delays.Store(diedMeanwhile, 0.0)
		c.put(client.InventoryEdit{Put: []client.LinePut{{Line: slow}, {Line: slowedMeanwhile}, {Line: diedMeanwhile}, {Line: well}}})
		const alerts = `\.{0,2}\?{0,15}A+`
		c.wantStories(60, map[string]string{slow: alerts, slowedMeanwhile: alerts, diedMeanwhile: alerts, well: `[.?]{25}\.+`})
		delays.Clear()
		const repaired = `A*\?*\.{20,}`
		c.wantStories(70, map[string]string{slow: repaired, slowedMeanwhile: repaired, diedMeanwhile: repaired, well: `\.+`})
	})
}
