package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// The old committee heard the upstream series first, and this collector the downstream one.
func TestAnHeirPairsTheSeriesOfOneMetricByTheirLevels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 4)))
		b.tell(troubleOf(l3, nil))
		b.answering(wire.Expected{Complete: true, Baselines: []wire.Baseline{
			{Metric: "dsl_snr", Usual: 30, Now: 15, Noise: 0.3, Alerting: true},
			{Metric: "dsl_snr (series 2)", Usual: 60, Now: 60, Noise: 0.3, Spare: true},
		}})
		poll := func(windows int, up float64) []wire.Report {
			from := len(b.sent())
			for range windows * int(window/time.Second) {
				b.write("dsl,line=L3,way=down snr=%f\ndsl,line=L3,way=up snr=%f", 60+0.3*b.random.NormFloat64(), up+0.3*b.random.NormFloat64())
				time.Sleep(time.Second)
			}
			return b.sent()[from:]
		}
		wantStory(t, poll(40, 15), 3, `\?*A+`)
		wantStory(t, poll(10, 30), 3, `A?\.+`)
	})
}
