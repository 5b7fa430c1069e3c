package detect

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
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

// afterAnEvening returns traffic that has had an idle poll, and has slowly fallen to half before a long silence.
func afterAnEvening(t *testing.T, counter bool) *outage {
	o := &outage{bench: newBench(t, 10, Config{}), sign: "probe_success", usual: 1e3}
	if o.metric = "throughput_bps"; counter {
		o.metric, o.totals = "ifHCInOctets", map[int]float64{}
	}
	o.run(50, 1, 1)
	o.run(1, 1, 0)
	o.run(50, 1, 1)
	o.slide(400, 1, 1, 0.5)
	o.skip(2 * levelMemory)
	return o
}

func TestTrafficThatIsBackAtAnEarlierLevelAfterASilenceIsHealthy(t *testing.T) {
	lengthy.Test(t)
	const level = 0.9
	for name, odd := range map[string]func(*outage){
		"no odd poll":  func(*outage) {},
		"a lost ping":  func(o *outage) { o.run(1, 0, level) },
		"an idle poll": func(o *outage) { o.run(1, 1, 0) },
		"both":         func(o *outage) { o.run(1, 0, 0) },
	} {
		for _, counter := range []bool{false, true} {
			for before := range seeds {
				t.Run(fmt.Sprint(name, "/", counter, "/", before), func(t *testing.T) {
					o := afterAnEvening(t, counter)
					o.run(before, 1, level)
					odd(o)
					if _, alerts := o.run(100, 1, level); alerts > 0 {
						t.Errorf("%d of 100 windows alert", alerts)
					}
					if _, alerts := o.run(30, 1, 0.5); alerts < 20 {
						t.Errorf("%d of 30 windows alert after a sudden fall", alerts)
					}
				})
			}
		}
	}
}

func TestNoisyTrafficThatFallsInASilenceAlerts(t *testing.T) {
	for _, c := range []struct {
		metric       string
		noise, times float64
	}{{"throughput_bps", 0.2, 0.1}, {"ifHCInOctets", 0.2, 0.1}, {"ifHCInOctets", 0.13, 0.5}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			b, times := newBench(t, 20, Config{}), 1.0
			s := signal(func(line, _ int) float64 {
				return math.Round(1e6 * (1 + c.noise*b.random.NormFloat64()) * max(times, oneIf(line > 0)))
			})
			if b.metric = c.metric; c.metric == "ifHCInOctets" {
				s = running(s)
			}
			b.quiet(400, polled(s))
			b.skip(2 * levelMemory)
			times = c.times
			if alerts := b.alertsOf(100, polled(s)); alerts < 50 {
				t.Errorf("%d of 100 windows alert", alerts)
			}
		})
	}
}

// The poll after a stale one has twice the rate, which is no level that the line has had.
func TestOneWrongRateAfterASilenceDoesNotKeepABaselineFromCatchingUp(t *testing.T) {
	for before := 1; before <= seeds; before++ {
		o := afterAnEvening(t, true)
		o.run(before, 1, 0.9)
		o.run(1, 1, 1.8)
		if _, alerts := o.run(100, 1, 0.9); alerts > 0 {
			t.Errorf("after %d polls, %d of 100 windows alert", before, alerts)
		}
	}
}

func TestNoNumberOfWrongRatesAfterASilenceKeepsABaselineFromCatchingUp(t *testing.T) {
	for _, wrong := range []int{2, 3, 10} {
		o := afterAnEvening(t, true)
		o.run(1, 1, 0.9)
		o.run(wrong, 1, 1.8)
		if _, alerts := o.run(100, 1, 0.9); alerts > 0 {
			t.Errorf("after %d, %d of 100 windows alert at a level that the line has had", wrong, alerts)
		}
	}
}
