package detect

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestALateAcceptanceIsOfTheLevelAtItsTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		levels  []float64 // at the acceptance, and since
		healthy float64
	}{
		"no further change": {[]float64{70, 70}, 70}, "a fault": {[]float64{100, 30}, 100}, "a further fall": {[]float64{70, 30}, 70},
		"no reading": {[]float64{70, math.Inf(-1)}, 70}, "a repair and a fault": {[]float64{70, 100, 30}, 100}, "a dip": {[]float64{70, 30, 70}, 70},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 20, Config{})
			at := func(level float64) signal { return with(plus(b.noisy, level-100), b.noisy) }
			b.quiet(60, b.noisy)
			given, last := timeOf(10*(b.window+10)), c.levels[len(c.levels)-1]
			for _, level := range c.levels {
				b.alertsOf(20, at(level))
			}
			must.Do(b.Load(saved(t, b.Detector)))
			if b.AcceptAsOf(0, given); last != c.healthy {
				b.alerting(100, at(last))
			}
			b.quiet(WarmUp+5, at(c.healthy))
			b.sighted(20, at(c.healthy))
		})
	}
}

func TestASeriesThatOnlyDropsIsNotMissedAndItsFaultComesBack(t *testing.T) {
	t.Parallel()
	b := newBench(t, 10, Config{})
	run := func(windows int, config string, fall float64) (p []float64) {
		b.Reconfigure(must.Get(ParseConfig([]byte(config))))
		streams := make([][2]Stream, len(b.Lines()))
		for line := range streams {
			streams[line] = [2]Stream{{Metric: "snr_margin_db", Labels: "direction=down"}, {Metric: "snr_margin_db", Labels: "direction=up"}}
		}
		for range windows {
			for line := range streams {
				for way := range 2 {
					b.Take(line, &streams[line][way], Sample{Time: timeOf(10 * b.window), Value: b.around(20)(0, 0) - fall*oneIf(line == 0 && way == 1)})
				}
			}
			p, b.window = b.Close(int64(firstTest+b.window)), b.window+1
		}
		return p
	}
	run(60, "", 0)
	run(10, "", 10)
	if p := run(3, "metrics: {snr_margin_db: {only: {direction: down}}}", 10); !(p[0] > alertAt && p[1] > alertAt) {
		t.Errorf("without the faulty series, p = %g", p)
	}
	if p := run(40, "", 10); !(p[0] <= alertAt && p[1] > alertAt) {
		t.Errorf("with it again, p = %g", p)
	}
}

func TestAFaultThatBeginsUnderAMistakenConfigAlertsOnceThatIsUndone(t *testing.T) {
	t.Parallel()
	for _, mistake := range []string{"tolerance: 15", "ignore: true", "scale: 0.1"} {
		t.Run(mistake, func(t *testing.T) {
			b := newBench(t, 10, Config{})
			b.metric = "snr_margin_db"
			b.quiet(60, b.around(20))
			b.Reconfigure(must.Get(ParseConfig([]byte("metrics: {snr_margin_db: {" + mistake + "}}"))))
			fallen := with(b.around(8), b.around(20))
			if b.Ignores(b.metric) {
				b.skip(80)
			} else {
				b.alertsOf(80, fallen)
			}
			must.Do(b.Load(saved(t, b.Detector)))
			b.Reconfigure(Config{})
			b.within(5, fallen)
			b.alerting(50, fallen)
			b.alertsOf(1, b.around(20))
			b.quiet(50, b.around(20))
		})
	}
}

func TestAFloodThatBeginsUnderAMistakenConfigIsNotLearnt(t *testing.T) {
	t.Parallel()
	b, flood := newBench(t, 10, Config{}), 0.0
	b.metric = "ifInErrors"
	s := running(func(line, _ int) float64 { return b.poisson(0.1 + flood*oneIf(line == 0)) })
	b.quiet(60, s)
	b.Reconfigure(Config{Others: MetricConfig{Ignore: true}})
	flood = 20
	b.skip(20)
	b.Reconfigure(Config{})
	healthy := b.healthyOf(100, s)
	if healthy > 10 {
		t.Errorf("once the config is undone, a flood of errors reads healthy in %d windows", healthy)
	}
}

// Meanwhile the other lines' traffic has halved or trebled, as it does with the time of day.
func TestAFallInTrafficThatBeginsUnderAMistakenConfigIsNotLearnt(t *testing.T) {
	t.Parallel()
	for name, mistake := range map[string]Config{"ignored": {Others: MetricConfig{Ignore: true}}, "tolerated": tolerant(1e5)} {
		t.Run(name, func(t *testing.T) {
			b, times := newBench(t, 10, Config{}), slices.Repeat([]float64{1}, 10)
			b.metric = "ifHCInOctets"
			s := running(func(line, _ int) float64 { return math.Round(1e2 * b.noisy(0, 0) * times[line]) })
			b.quiet(60, s)
			b.Reconfigure(mistake)
			if copy(times, []float64{0.1, 0.5, 3}); b.Ignores(b.metric) {
				b.skip(20)
			} else {
				b.quiet(60, s)
			}
			must.Do(b.Load(saved(t, b.Detector)))
			b.Reconfigure(Config{})
			for window := range 100 {
				p := b.next(s)
				if window > 2 && !(p[0] <= clearAt) || slices.ContainsFunc(p[1:], func(p float64) bool { return p <= alertAt }) {
					t.Fatalf("window %d has %v", window, p)
				}
			}
		})
	}
}

// A flood widens its own tolerance, and a recent fall its own noise.
func TestAToleratedFaultOfACounterAlertsWheneverTheConfigIsUndone(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for metric, rates := range map[string][2]float64{"ifInErrors": {0.1, 200}, "ifOutErrors": {0, 200}, "ifHCInOctets": {1e6, 5e4}} {
		for _, windows := range []int{10, 20, 30, 45, 200} {
			t.Run(fmt.Sprint(metric, windows), func(t *testing.T) {
				b, faulty := newBench(t, 10, Config{}), false
				b.metric = metric
				s := polled(running(func(line, _ int) float64 {
					rate := rates[int(oneIf(faulty && line == 0))]
					if rate > 1 {
						return math.Round(rate * b.noisy(0, 0) / 100)
					}
					return b.poisson(rate)
				}))
				b.quiet(100, s)
				b.Reconfigure(tolerant(1e7))
				faulty = true
				b.quiet(windows, s)
				b.Reconfigure(Config{})
				b.within(10, s)
				b.alerting(50, s)
				faulty = false
				b.alertsOf(10, s)
				b.quiet(100, s)
			})
		}
	}
}
