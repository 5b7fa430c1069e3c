package detect

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	testWindow = 10 * time.Second
	firstTest  = 180_000_000
	clearAt    = 1e-12
	// noSample makes a signal skip a second.
	noSample = math.MaxFloat64
)

// A signal gives a line's value in one second of a test.
type signal func(line, second int) float64

// A bench feeds one metric of some lines to a Detector, a sample a second.
type bench struct {
	*Detector
	t      testing.TB
	metric string
	window int // windows closed so far
	random *rand.Rand
	alert  float64 // the p-value that a fault must reach
}

func newBench(t testing.TB, lines int, config Config) *bench {
	b := &bench{Detector: New(config, testWindow), t: t, alert: clearAt, random: rand.New(rand.NewPCG(1, 2))}
	for line := range lines {
		b.AddLine(fmt.Sprint("line-", line))
	}
	return b
}

func timeOf(second int) time.Time { return time.Unix(firstTest*10+int64(second), 0) }

// noisy is Gaussian noise of unit size around 100.
func (b *bench) noisy(int, int) float64 { return 100 + b.random.NormFloat64() }

// with replaces line 0's signal.
func with(first, others signal) signal {
	return func(line, second int) float64 {
		if line == 0 {
			return first(line, second)
		}
		return others(line, second)
	}
}

func plus(s signal, shift float64) signal {
	return func(line, second int) float64 { return s(line, second) + shift }
}

func constant(v float64) signal { return func(int, int) float64 { return v } }

// next feeds and closes one window.
func (b *bench) next(s signal) []float64 {
	b.feed(s)
	return b.Close(int64(firstTest + b.window - 1))
}

func (b *bench) feed(s signal) {
	metric, _ := b.Metric(cmp.Or(b.metric, "value"))
	for second := 10 * b.window; second < 10*b.window+10; second++ {
		for line := range b.Lines() {
			if v := s(line, second); v != noSample {
				b.Observe(line, metric, timeOf(second), v)
			}
		}
	}
	b.window++
}

// quiet runs windows in which no line may come near an alert.
func (b *bench) quiet(windows int, s signal) {
	b.t.Helper()
	for range windows {
		for line, p := range b.next(s) {
			if p < 1e-7 {
				b.t.Fatalf("window %d: line %d has p = %g, and is healthy", b.window, line, p)
			}
		}
	}
}

// alerting runs windows in each of which line 0 must alert.
func (b *bench) alerting(windows int, s signal) {
	b.t.Helper()
	for i := range windows {
		if p := b.next(s)[0]; !(p <= b.alert) {
			b.t.Fatalf("window %d of the fault: p = %g", i, p)
		}
	}
}

// within runs windows until line 0 alerts, which it must by the last.
func (b *bench) within(windows int, s signal) {
	b.t.Helper()
	p := math.NaN()
	for range windows {
		if p = b.next(s)[0]; p <= b.alert {
			return
		}
	}
	b.t.Fatalf("after %d windows of the fault: p = %g", windows, p)
}

// tolerant is a config with one tolerance for every metric.
func tolerant(size float64) Config {
	return Config{Others: MetricConfig{Tolerance: Tolerance{Stated: true, Size: size}}}
}

// blind runs windows in which line 0 must have no verdict.
func (b *bench) blind(windows int, s signal) {
	b.t.Helper()
	for range windows {
		if p := b.next(s)[0]; !math.IsNaN(p) {
			b.t.Fatalf("window %d: p = %g, want no verdict", b.window, p)
		}
	}
}

// sighted runs healthy windows in which line 0 must have a verdict.
func (b *bench) sighted(windows int, s signal) {
	b.t.Helper()
	for range windows {
		if p := b.next(s)[0]; !(p > 1e-7) {
			b.t.Fatalf("window %d: p = %g, want a healthy verdict", b.window, p)
		}
	}
}

// skip passes windows in which nothing is heard.
func (b *bench) skip(windows int) {
	b.window += windows
	b.Close(int64(firstTest + b.window - 1))
}
