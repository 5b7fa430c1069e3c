package collector

import (
	"fmt"
	"testing"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// Lines come to a collector that has been running, and 100 of them break while it warms up on them.
func TestAFaultLateInTheWarmUpIsNotLearnt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const known, coming, first = 1000, 500, 180_000_000
	source := telemetry.Source{Seed: 6, Window: window, OneMetric: true}
	running := detect.New(telemetry.Config(), window)
	ids := make([]uint32, known+coming)
	for id := range ids {
		if ids[id] = uint32(id); id < known {
			running.AddLine(fmt.Sprint(id))
		}
	}
	for number := int64(first - 200); number < first; number++ {
		source.Feed(running, ids[:known], number, nil)
		running.Close(number)
	}
	for _, healthy := range []int64{5, 10, 15, detect.WarmUp} {
		d := running.Clone()
		for id := range coming {
			d.AddLine(fmt.Sprint(known + id))
		}
		var values []float64
		for number := int64(first); number < first+60; number++ {
			source.Feed(d, ids, number, func(id uint32) telemetry.Fault {
				if id < known || id >= known+100 || number < first+healthy {
					return telemetry.Fault{}
				}
				return telemetry.Fault{Kind: telemetry.Obvious[int(id)%len(telemetry.Obvious)], Since: first + healthy}
			})
			values = d.Close(number)
		}
		alerting := 0
		for _, p := range values[known : known+100] {
			if p <= 1e-9 {
				alerting++
			}
		}
		t.Logf("%d of 100 faults that began after %d windows still alert", alerting, healthy)
		if healthy >= 15 && alerting < 95 {
			t.Fail()
		}
	}
}
