package detect

import (
	"fmt"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// So many metrics have places, and twice as many do not.
const manyMetrics = MaxMetrics * 5 / 8

// sending gives each line so many metrics besides the bench's. The last of line 0 is at the level.
func (b *bench) sending(prefix string, level float64) signal {
	return polled(func(line, second int) float64 {
		for i := range manyMetrics {
			if id, tested := b.Metric(fmt.Sprint(prefix, i, "_snr")); tested {
				b.Observe(line, id, timeOf(second), 20+(level-20)*oneIf(line == 0 && i == manyMetrics-1)+0.2*b.random.NormFloat64())
			}
		}
		return 100
	})
}

func TestMetricsThatAreNoLongerSentGiveUpTheirPlaces(t *testing.T) {
	lengthy.Test(t)
	b := newBench(t, 10, Config{})
	b.alert = alertAt
	restart := func() {
		data := saved(t, b.Detector)
		b.Detector = New(Config{}, testWindow)
		if err := b.Load(data); err != nil || len(b.Survey(0)) == 0 {
			t.Fatal(err)
		}
	}
	b.quiet(30, b.sending("dsl", 20))
	b.quiet(3*WarmUp, b.sending("xdsl", 20))
	b.within(8, b.sending("xdsl", 2))
	restart()
	b.alerting(5, b.sending("xdsl", 2))
	b.sighted(5, b.sending("xdsl", 20))
	b.within(8, b.sending("dsl", 2)) // They have kept their baselines.
	b.sighted(5, b.sending("dsl", 20))

	b.skip(int(keptFor / testWindow))
	b.quiet(1, b.sending("xdsl", 20))
	if restart(); len(b.metrics) != manyMetrics+1 {
		t.Errorf("%d metrics are kept after a day, want %d", len(b.metrics), manyMetrics+1)
	}
}

func TestNamesThatKeepChangingAreBounded(t *testing.T) {
	lengthy.Test(t)
	b := newBench(t, 1, Config{})
	for round := range 8 {
		b.quiet(2*WarmUp, b.sending(fmt.Sprint("round", round, "_"), 20))
	}
	if len(b.metrics) != mostKept {
		t.Errorf("%d metrics are kept, want %d", len(b.metrics), mostKept)
	}
}

func TestMetricsAreBounded(t *testing.T) {
	d := New(Config{Metrics: map[string]MetricConfig{"named": {}}}, testWindow)
	taken := 0
	for i := range 2 * MaxMetrics {
		if _, ok := d.Metric(fmt.Sprint(i)); ok {
			taken++
		}
	}
	if _, ok := d.Metric("named"); !ok || taken != MaxMetrics {
		t.Errorf("took %d unnamed metrics, and the named one: %v", taken, ok)
	}
}
