package detect

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestPointsFollowTheSamplesAndKeepTheHealthyBand(t *testing.T) {
	t.Parallel()
	const length = 10 * time.Second
	d := New(Config{Metrics: map[string]MetricConfig{
		"light": {Kind: Gauge, Bad: Low, Tolerance: Tolerance{Stated: true, Size: 2}},
		"bytes": {Kind: Counter}, "slow": {Kind: Gauge},
	}}, length)
	d.SetLines([]string{"L0"})
	window := int64(6000)
	// minute feeds each metric every second, unless its value is NaN.
	minute := func(metrics map[string]func(second int64) float64) map[string]Point {
		for end := window + 6; window < end; window++ {
			for name, value := range metrics {
				id, _ := d.Metric(name)
				for second := 10 * window; second < 10*window+10; second++ {
					d.Observe(0, id, time.Unix(second, 0), value(second))
				}
			}
			d.Seal(window)
		}
		found := map[string]Point{}
		for _, r := range d.TakePoints(nil, 0) {
			found[r.Metric] = r
		}
		return found
	}
	light, lost := -19.5, int64(0)
	metrics := map[string]func(int64) float64{
		"light":         func(second int64) float64 { return light + 0.01*float64(second%3) },
		"bytes":         func(second int64) float64 { return 500 * float64(second) },
		"probe_success": func(second int64) float64 { return oneIf(second%10 >= lost) },
		"slow":          func(second int64) float64 { return []float64{7, math.NaN()}[min(second%180, 1)] },
	}
	if r := minute(metrics)["light"]; !(math.Abs(r.Value-light) < 0.03) || !math.IsNaN(r.Low) {
		t.Errorf("while it is learnt: %+v", r)
	}
	for range 12 {
		minute(metrics)
	}
	light, lost = -31, 3
	minute(metrics)
	for range 3 {
		got := minute(metrics)
		for name, want := range map[string]float64{"light": -31, "bytes": 500, "probe_success": 0.7, "slow": 7} {
			if !(math.Abs(got[name].Value-want) < 0.03) {
				t.Errorf("%+v, want the value %v", got[name], want)
			}
		}
		if r := got["light"]; !(math.Abs(r.Low+21.5) < 0.1) || !math.IsInf(r.High, 1) {
			t.Errorf("during a fault: %+v, want it healthy from -21.5 up", r)
		}
	}
	if r := minute(nil)["light"]; !math.IsNaN(r.Value) {
		t.Errorf("after it stopped: %+v", r)
	}
}

func TestAPointIsTheMeanOfAllItsSamples(t *testing.T) {
	t.Parallel()
	d, random := New(Config{}, 10*time.Second), rand.New(rand.NewPCG(1, 2))
	d.SetLines([]string{"L0"})
	id, _ := d.Metric("probe_success")
	for minute := int64(1000); minute < 1100; minute++ {
		answered := 0.0
		for second := 60 * minute; second < 60*(minute+1); second++ {
			value := oneIf(random.IntN(50) > 0)
			d.Observe(0, id, time.Unix(second, 0), value)
			if answered += value; second%10 == 9 {
				d.Seal(second / 10)
			}
		}
		if got := d.TakePoints(nil, 0)[0].Value; !(math.Abs(got-answered/60) < 1e-4) {
			t.Fatalf("minute %d has %v for %v answers of 60", minute, got, answered)
		}
	}
}
