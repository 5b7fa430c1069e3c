package detect

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func same(a, b []float64) bool {
	return slices.EqualFunc(a, b, func(x, y float64) bool { return x == y || math.IsNaN(x) && math.IsNaN(y) })
}

func TestNoVerdictWhileWarmingOrSilent(t *testing.T) {
	b := newBench(t, 1, Config{})
	b.blind(WarmUp, b.noisy)
	b.sighted(5, b.noisy)
	b.blind(3, constant(noSample))
	b.sighted(1, b.noisy)
	b.blind(1, constant(math.NaN()))
}

func TestMinutePollsHaveAVerdictInEveryWindow(t *testing.T) {
	b := newBench(t, 50, tolerant(10))
	polled := func(s signal) signal {
		return func(line, second int) float64 {
			if second%60 != line {
				return noSample
			}
			return s(line, second)
		}
	}
	b.blind(6*WarmUp, polled(b.noisy))
	b.sighted(600, polled(b.noisy))
	b.alerting(60, polled(with(plus(b.noisy, -60), b.noisy)))
	b.sighted(6, polled(b.noisy))
	b.sighted(3, constant(noSample))
	b.blind(10, constant(noSample))
}

func TestAHalfFilledWindowIsWeakerEvidence(t *testing.T) {
	b := newBench(t, 50, tolerant(0))
	b.quiet(300, b.noisy)
	last := 0.0
	for _, samples := range []int{10, 5, 1} {
		trial := &bench{Detector: b.Clone(), window: b.window}
		p := trial.next(func(_, second int) float64 {
			if second%10 >= samples {
				return noSample
			}
			return 103
		})[0]
		if p <= last || samples == 1 && p < 1e-3 {
			t.Errorf("%d samples, 3 sigmas high, give p = %g; more gave %g", samples, p, last)
		}
		last = p
	}
}

func TestOrderAndRepeatsChangeNothing(t *testing.T) {
	tidy, messy := newBench(t, 5, Config{}), newBench(t, 5, Config{})
	metric, _ := messy.Metric("value")
	s := func(line, second int) float64 { return math.Tan(float64(line + 7*second)) }
	for range 20 { // Three windows at a time, shuffled together and each sample twice.
		for _, i := range messy.random.Perm(2 * 5 * 30) {
			line, second := i%5, 10*tidy.window+i/5%30
			messy.Observe(line, metric, timeOf(second), s(line, second))
		}
		for range 3 {
			if want, got := tidy.next(s), messy.Close(int64(firstTest+tidy.window-1)); !same(got, want) {
				t.Fatalf("window %d: got %v, want %v", tidy.window, got, want)
			}
		}
	}
}

func TestOfTwoSamplesAtOneTimeTheNearerToTheBaselineCounts(t *testing.T) {
	b := newBench(t, 1, tolerant(0))
	b.quiet(2*WarmUp, b.noisy)
	verdict := func(values ...float64) []float64 {
		trial := b.Clone()
		for second := 10 * b.window; second < 10*b.window+10; second++ {
			for _, v := range values {
				trial.Observe(0, 0, timeOf(second), v)
			}
		}
		return trial.Close(int64(firstTest + b.window))
	}
	for _, pair := range [][2]float64{{100, 103}, {100, 97}} {
		near, far := pair[0], pair[1]
		want := verdict(near)
		if same(want, verdict(far)) {
			t.Fatalf("%v and %v both give %v", near, far, want)
		}
		for _, order := range [][]float64{{near, far}, {far, near}} {
			if got := verdict(order...); !same(got, want) {
				t.Errorf("%v give %v, and %v alone gives %v", order, got, near, want)
			}
		}
	}
}

func TestOutcomes(t *testing.T) {
	b := newBench(t, 1, Config{})
	b.next(b.noisy)
	for _, c := range []struct {
		line  int
		at    time.Time
		value float64
		want  Outcome
	}{
		{0, timeOf(10), 1, Taken},
		{0, timeOf(200), 1, Taken},
		{0, timeOf(9), 1, Delayed},
		{0, timeOf(-51), 1, Late},
		{0, time.Time{}, 1, Late},
		{0, timeOf(400), 1, Early},
		{0, time.Unix(1<<50, 0), 1, Early},
		{0, timeOf(10), 2 * MaxValue, Invalid},
		{0, timeOf(10), math.Inf(-1), Taken},
		{0, timeOf(10), math.NaN(), Invalid},
		{1, timeOf(10), 1, Invalid},
	} {
		if got := b.Observe(c.line, 0, c.at, c.value); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestSetLinesKeepsTheBaselinesOfLinesThatStay(t *testing.T) {
	b := newBench(t, 20, Config{})
	byName := func(line, second int) float64 { return b.noisy(line, second) * float64(len(b.Lines()[line])) }
	b.quiet(150, byName)
	b.SetLines([]string{"line-15", "new", "line-2"})
	if p := b.next(byName); !(p[0] > 1e-7) || !math.IsNaN(p[1]) || !(p[2] > 1e-7) {
		t.Errorf("got %v, want healthy verdicts for the two old lines only", p)
	}
	b.alerting(1, with(plus(byName, 200), byName))
}

func TestBaselinesSurviveARestart(t *testing.T) {
	b := newBench(t, 20, Config{})
	drifting := func(line, second int) float64 { return b.noisy(line, second) + float64(second)/2000 }
	faulty := with(plus(drifting, 80), drifting)
	b.quiet(150, drifting)
	b.alerting(5, faulty)
	data := saved(t, b.Detector)
	b.Detector = New(Config{}, testWindow)
	if err := b.Load(data); err != nil {
		t.Fatal(err)
	}
	b.window += 1000 // The healthy lines drift by five times their noise meanwhile.
	for range 30 {
		if p := b.next(faulty); !(p[0] <= clearAt) || !(slices.Min(p[1:]) > 1e-6) {
			t.Fatalf("window %d: got %v, want only the first line to alert", b.window, p)
		}
	}
}

func saved(t *testing.T, d *Detector) []byte {
	t.Helper()
	var file bytes.Buffer
	if err := d.Save(&file); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestEveryBatchOfBaselinesIsLoaded(t *testing.T) {
	b := newBench(t, 2*saveBatch+3, Config{})
	b.quiet(30, b.noisy)
	loaded := New(Config{}, testWindow)
	if err := loaded.Load(saved(t, b.Detector)); err != nil {
		t.Fatal(err)
	}
	for slot, s := range b.metrics[0].series.all {
		s.trace = trace{} // It is no part of a baseline.
		if loaded.total != b.total || !reflect.DeepEqual(loaded.metrics[0].at(int32(slot)), s) {
			t.Fatal("the loaded baselines differ from those saved")
		}
	}
}

func TestBadBaselinesAreRefused(t *testing.T) {
	b := newBench(t, 2, Config{})
	b.quiet(30, b.noisy)
	good := saved(t, b.Detector)
	changed := func(at int) []byte {
		data := slices.Clone(good)
		data[at] ^= 8
		return data
	}
	for want, data := range map[string][]byte{
		"load baselines: this is not a baselines file":                              nil,
		"load baselines: version 1 is unknown: this program reads versions 2 to 13": slices.Concat([]byte(saveMagic), []byte{1}, good[len(saveMagic)+1:]),
		"load baselines: the file is damaged":                                       changed(len(good) / 2),
		"load baselines: they are for windows of 10s, not 1s":                       good,
	} {
		if err := New(Config{}, time.Second).Load(data); fmt.Sprint(err) != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAnySamplesGiveAPValueOrNoVerdict(t *testing.T) {
	values := rapid.OneOf(rapid.Float64(), rapid.SampledFrom([]float64{0, 1, -1, MaxValue, -MaxValue, 5e-324}))
	rapid.Check(t, func(r *rapid.T) {
		b := newBench(t, 2, Config{Others: MetricConfig{Kind: rapid.SampledFrom([]Kind{Auto, Gauge, Counter}).Draw(r, "kind")}})
		for range 4 {
			some := rapid.SliceOfN(values, 1, 12).Draw(r, "values")
			for range rapid.IntRange(1, 40).Draw(r, "windows") {
				for _, p := range b.next(func(int, int) float64 { return some[b.random.IntN(len(some))] }) {
					if p <= 0 || p > 1 {
						r.Fatalf("p = %g", p)
					}
				}
			}
		}
		for _, s := range b.metrics[0].series.all {
			if sum := s.Baseline.Level + s.Baseline.Anchor + s.Baseline.Noise + s.Baseline.Wander; math.IsNaN(sum - sum) {
				r.Fatalf("the baseline is spoiled: %+v", s)
			}
		}
	})
}

func TestSortValues(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		values := rapid.SliceOfN(rapid.Float64(), 0, 20).Draw(r, "values")
		want := slices.Sorted(slices.Values(values))
		if sortValues(values); !slices.Equal(values, want) {
			r.Fatalf("got %v, want %v", values, want)
		}
	})
}

func TestAFaultOutlivesAConfigThatOnlySaysMore(t *testing.T) {
	b := newBench(t, 20, Config{})
	faulty := with(plus(b.noisy, -80), b.noisy)
	b.quiet(150, b.noisy)
	b.alerting(5, faulty)
	restart := func(config MetricConfig) {
		data := saved(t, b.Detector)
		b.Detector = New(Config{Others: config}, testWindow)
		if err := b.Load(data); err != nil {
			t.Fatal(err)
		}
	}
	restart(MetricConfig{Kind: Gauge, Bad: Low})
	b.alerting(50, faulty)
	restart(MetricConfig{Kind: Gauge})
	b.alerting(50, faulty)
	restart(MetricConfig{Kind: Counter})
	b.blind(WarmUp, faulty)
}
