package detect

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// Two detectors get the same slow polls, with faults, silences, forecasts and changes between polls. One of them is never let rest.
func TestALineThatRestsHasTheVerdictThatItsTestWouldGive(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const lines, every = 48, 6
	metrics := []string{"snr_margin_db", "rx_power_dbm", "rtt_ms", "ifInErrors", "ifOperStatus", "probe_success"}
	random := rand.New(rand.NewPCG(5, 6))
	resting, tested := newBench(t, lines, Config{}), newBench(t, lines, Config{})
	streams := [2][]Stream{make([]Stream, lines*len(metrics)), make([]Stream, lines*len(metrics))}
	faultUntil, silentUntil, errors := make([]int, len(streams[0])), make([]int, len(streams[0])), make([]float64, lines)
	rests := 0
	for window := range 4000 {
		number := int64(firstTest + window)
		for i := range streams[0] {
			line, metric := i/len(metrics), i%len(metrics)
			if (window+line+metric*(line%2))%every != 0 || window < silentUntil[i] {
				continue
			}
			if window > 300 && random.IntN(400) == 0 {
				*[]*int{&faultUntil[i], &silentUntil[i]}[random.IntN(2)] = window + random.IntN(100)
			}
			bad := oneIf(window < faultUntil[i])
			errors[line] += 500 * bad
			noise := random.NormFloat64()
			value := []float64{20 + 0.2*noise - 9*bad, -20 * oneIf(line%8 > 0 || bad > 0), 10 + math.Abs(noise) + 90*bad, errors[line], 1 + bad, 1 - bad}[metric]
			for side, b := range []*bench{resting, tested} {
				streams[side][i].Metric = metrics[metric]
				b.Take(line, &streams[side][i], Sample{Time: timeOf(10*window + 3), Value: value, Arrived: time.Duration(10*window+3) * time.Second})
			}
			if random.IntN(150) == 0 {
				resting.Forecast(number)
			}
		}
		if line := random.IntN(20 * lines); line < lines {
			for _, b := range []*bench{resting, tested} {
				for _, s := range b.seriesOf(line) {
					s.forgetBaseline()
					s.Withheld = true
				}
			}
		}
		tested.beforeChange()
		forecast := resting.forecast.batch != nil
		got, want := resting.Close(number), tested.Close(number)
		if !slices.EqualFunc(got, want, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }) {
			t.Fatalf("window %d:\n got %v\nwant %v", window, got, want)
		}
		for _, stale := range resting.forecast.stale {
			rests += int(oneIf(!stale && !forecast))
		}
	}
	for id, m := range resting.metrics {
		for slot, s := range m.series.all {
			if other := tested.metrics[id].at(int32(slot)); !reflect.DeepEqual(s, other) {
				t.Fatalf("%s has learnt\n%+v, and not\n%+v", m.name, s, other)
			}
		}
	}
	if rests < 4000*lines/8 {
		t.Errorf("lines rested in only %d windows", rests)
	}
}

// Each page then keeps one series that is never written again.
func TestSeriesThatStopLeaveNoHalfEmptyPages(t *testing.T) {
	t.Parallel()
	const lines = 600
	b := newBench(t, lines, Config{})
	for stopped := range lines / 2 {
		b.next(every(10, func(line, second int) float64 {
			if line%2 == 0 && line/2 < stopped {
				return noSample
			}
			return b.noisy(line, second)
		}))
	}
	if p := &b.metrics[0].series.pages; (len(p.all)-len(p.unused))*pageWords > 3*p.words/2 {
		t.Errorf("%d words take %d pages", p.words, len(p.all)-len(p.unused))
	}
}

func TestManyCalmSeriesArePooledSeldomUntilSomeStir(t *testing.T) {
	t.Parallel()
	b := newBench(t, manySeries, Config{})
	pooled := func(windows int, s signal) (times int) {
		for range windows {
			b.next(every(10, s))
			m := b.metrics[0]
			if times += int(oneIf(m.series.news.windows == 0)); m.latest != timeOf(10*b.window-10).UnixNano() {
				t.Fatalf("window %d: the metric's last sample is not known", b.window)
			}
		}
		return times
	}
	if times := pooled(50, b.noisy); times != 50 {
		t.Errorf("young series are pooled in %d windows of 50", times)
	}
	pooled(50, b.noisy)
	if times := pooled(60, b.noisy); times != 60/calmPolls {
		t.Errorf("calm series are pooled in %d windows of 60", times)
	}
	tenthFails := func(line, second int) float64 { return b.noisy(line, second) + 50*oneIf(line%10 == 0) }
	pooled(3, tenthFails)
	if times := pooled(10, tenthFails); times != 10 {
		t.Errorf("with a tenth of them faulty, they are pooled in %d windows of 10", times)
	}
}

func TestALineStirsFromItsTroubleUntilItHasBeenSeenCalmAgain(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]signal{"a fault": constant(200), "a silence": constant(noSample), "a tolerated step": constant(108)} {
		b := newBench(t, 8, Config{})
		b.quiet(100, b.noisy)
		b.Stirred(0)
		if b.quiet(10, b.noisy); b.Stirred(0) {
			t.Fatal("a calm line stirs")
		}
		b.alertsOf(4, with(trouble, b.noisy))
		if !b.Stirred(0) {
			t.Errorf("%s does not stir its line", name)
		}
		b.alertsOf(1500, b.noisy)
		if last, later := b.Stirred(0), b.Stirred(0); !last || later {
			t.Errorf("after %s, its line stirs: %v, and then %v", name, last, later)
		}
	}
}
