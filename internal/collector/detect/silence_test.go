package detect

import (
	"math"
	"testing"
	"time"
)

// With short windows, the samples that waited at a clean stop count in the first window after a long one.
func TestSamplesThatWaitedThroughASilenceDoNotHideIt(t *testing.T) {
	const window, silence = time.Second, 50
	// verdicts returns line 0's from the restart on. Its last samples before the stop, and all after it, are off by so much.
	verdicts := func(waiting, after float64) (found []float64) {
		b := newBench(t, 0, tolerant(0))
		d := New(tolerant(0), window)
		d.SetLines([]string{"a", "b", "c"})
		metric, _ := d.Metric("value")
		feed := func(number int64, samples int, off float64) {
			for i := range samples {
				for line := range d.Lines() {
					slow := math.Sin(float64(number) / 3)
					d.Observe(line, metric, time.Unix(number, int64(i)*1e8), 100+slow+0.3*b.random.NormFloat64()+off*oneIf(line == 0))
				}
			}
		}
		const stop = firstTest + 300
		for number := int64(firstTest); number < stop; number++ {
			feed(number, 10, 0)
			d.Close(number)
		}
		feed(stop, 10, waiting)
		d.Open(stop+silence, 0)
		for number := int64(stop + silence); number < stop+silence+30; number++ {
			feed(number, map[bool]int{true: 3, false: 10}[number == stop+silence], after)
			found = append(found, d.Close(number)[0])
		}
		return found
	}
	for i, p := range verdicts(0, -8) {
		if !(p > alertAt) {
			t.Fatalf("window %d: a line that drifted within its slow noise's reach has p = %g", i, p)
		}
	}
	if p := verdicts(-50, 0)[0]; !(p <= clearAt) {
		t.Errorf("a fault in the samples that waited has p = %g", p)
	}
	if p := verdicts(0, -50)[1]; !(p <= clearAt) {
		t.Errorf("a fault that began in the silence has p = %g", p)
	}
}

// Its slow noise is so large that it might have drifted as far, to any other level.
func TestNoLevelHasDriftedToZero(t *testing.T) {
	for name, unseen := range map[string]func(*bench){
		"in a silence": func(b *bench) { b.skip(2 * levelMemory) },
		"in a move":    func(b *bench) { b.Inherit(0, b.Baselines(0)[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 20, Config{})
			b.metric = "throughput_bps"
			busy := polled(func(int, int) float64 { return math.Round(1e6 * math.Exp(0.27*b.random.NormFloat64())) })
			b.quiet(300, busy)
			unseen(b)
			stopped := with(polled(constant(0)), busy)
			b.within(30, stopped)
			b.alerting(30, stopped)
			b.alertsOf(5, busy)
			b.sighted(50, busy)
		})
	}
}
