package detect

import "testing"

func TestAFailedProbesDurationIsNoDelay(t *testing.T) {
	const healthyWindows = 60
	for _, end := range []func(*Detector, int64) []float64{(*Detector).Close, (*Detector).Seal} {
		b := newBench(t, 30, Config{})
		duration, _ := b.Metric(probeDuration)
		success, _ := b.Metric(probeSuccess)
		var p []float64
		for second := range 10 * (healthyWindows + 1) {
			for line := range b.Lines() {
				// For two seconds, line 0 loses its probes and line 1 answers them late.
				odd := line < 2 && second >= 10*healthyWindows+8
				b.Observe(line, duration, timeOf(second), 0.02+0.0005*b.random.ExpFloat64()+0.5*oneIf(odd))
				b.Observe(line, success, timeOf(second), oneIf(!odd || line == 1))
			}
			if second%10 == 9 {
				p = end(b.Detector, int64(firstTest+second/10))
			}
		}
		if !(p[0] > 1e-4 && p[1] < alertAt) {
			t.Errorf("two lost probes gave %g, and two slow ones %g", p[0], p[1])
		}
	}
}
