package detect

import "testing"

// A baseline learns nothing during a fault, and a young one has not seen how far its line drifts.
func TestARepairThatUndoesNearlyAllOfADeepFaultEndsIt(t *testing.T) {
	for name, test := range map[string]struct {
		left     []float64 // of the fault, in the windows after the repair
		repaired bool
	}{
		"it has drifted":        {[]float64{30}, true},
		"it drifts as it joins": {[]float64{14, 20}, true},
		"much is left":          {[]float64{150}, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 2, Config{Others: MetricConfig{Bad: Low, Tolerance: Tolerance{Stated: true}}})
			level := func(fall float64) signal { return plus(b.noisy, 5000-fall) }
			b.Inherit(0, Baseline{Metric: "value", Usual: 5100, Now: 2100, Noise: 1, Wander: 1, Step: 0.01, Alerting: true})
			b.alerting(50, with(level(3000), b.noisy))
			last := test.left[len(test.left)-1]
			if !test.repaired {
				b.alerting(50, with(level(last), b.noisy))
				return
			}
			b.sighted(1, with(level(test.left[0]), b.noisy))
			b.sighted(50, with(level(last), b.noisy))
		})
	}
}
