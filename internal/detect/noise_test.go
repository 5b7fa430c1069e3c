package detect

import (
	"math"
	"os"
	"slices"
	"testing"
)

// shifting raises one line after another by 10 sigmas, a hundredth of its level, for a few windows each.
func shifting(b *bench) signal {
	return func(line, second int) float64 {
		v := 900 + b.noisy(line, second)
		if turn := second / 100; line == 1+turn%30 && second%100 < 30+10*(turn%4) {
			return v + 10
		}
		return v
	}
}

func TestSlightShiftsThatKeepPassingAreNoise(t *testing.T) {
	b := newBench(t, 200, Config{})
	s := shifting(b)
	b.quiet(400, s)

	b.alerting(1, with(plus(s, -200), s)) // A large change is never excused.
	b.sighted(5, s)
	lasting := with(plus(s, 10), s)
	b.sighted(10, lasting)
	for range 250 {
		b.next(lasting)
	}
	b.alerting(100, lasting) // It has outlasted the shifts, and has not become the baseline meanwhile.
}

func TestASmallPoolWaitsOutItsFirstTinyShift(t *testing.T) {
	b := newBench(t, 3, Config{})
	level := plus(b.noisy, 900)
	b.quiet(300, level)
	shifted := with(plus(level, 15), level)
	b.sighted(20, shifted)
	b.sighted(5, level)

	b.alerting(1, with(plus(level, -70), level)) // This is over a twentieth of the level.
	b.sighted(5, level)
	for range 350 {
		b.next(shifted)
	}
	b.alerting(50, shifted)
}

// Rare spikes with a power law overtake the common ones just where the data end.
func TestSpikesMayHideAHeavierKind(t *testing.T) {
	const windows = 3e6
	chance := func(z float64) float64 { return 0.02*math.Exp(-z/10) + 2e-5*math.Pow(max(z/30, 1), -3) }
	p := pool{Sparse: true}
	p.Levels.Seen.Total = windows
	for bin := 1; bin < bins; bin++ {
		p.Peaks.Seen.Counts[bin] = math.Round(windows*chance(edgeOf(bin))) - math.Round(windows*chance(edgeOf(bin+1)))
	}
	p.refresh(keySparse)
	for z := 100.0; chance(z) > 1e-13; z *= 2 {
		if got := p.Peaks.chance(float32(z)); got*margin < chance(z) {
			t.Errorf("the chance of %g is %g, but the fit says %g", z, chance(z), got)
		}
	}
}

func TestCountsWhoseRateWandersAreToldFromOtherCounts(t *testing.T) {
	for name, mean := range map[string]func(b *bench, state *float64) float64{
		"wandering": func(b *bench, state *float64) float64 {
			*state = 0.95**state + 0.25*b.random.NormFloat64()
			return 0.05 * math.Exp(*state)
		},
		"steady": func(*bench, *float64) float64 { return 0.07 },
		"bursts among strays": func(b *bench, state *float64) float64 {
			if b.random.Float64() < 0.002+0.3**state {
				*state = 1
			} else {
				*state = 0
			}
			return 0.01 + 3**state
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const lines = 500
			b, states := newBench(t, lines, Config{}), make([]float64, lines)
			b.quiet(400, func(line, _ int) (count float64) {
				for left := mean(b, &states[line]) - b.random.ExpFloat64(); left > 0; left -= b.random.ExpFloat64() {
					count++
				}
				return count
			})
			wanders := name == "wandering"
			if got := b.metrics[0].Pools[keyMostlyZero].wandering; got != wanders {
				t.Errorf("wandering = %v", got)
			}
			trial := &bench{Detector: b.Clone(), window: b.window}
			if p := trial.next(constant(4))[0]; wanders && !(p > 1e-11) {
				t.Errorf("four in every sample gives p = %g, and is not that rare", p)
			}
			b.alerting(1, with(constant(20), constant(0)))
		})
	}
}

func TestLargeFaultsThatKeepPassingExcuseNothing(t *testing.T) {
	b := newBench(t, 50, Config{})
	b.quiet(150, b.noisy)
	for range 20 {
		b.alerting(5, with(plus(b.noisy, -50), b.noisy))
		b.sighted(5, b.noisy)
	}
	b.alerting(1, with(plus(b.noisy, -8), b.noisy))
}

func TestAnIdleCounterThatIsOftenResetStaysACounter(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.quiet(600, with(func(_, second int) float64 {
		if second%500 < 250 {
			return 0
		}
		return 3
	}, func(_, second int) float64 { return float64(second / 50) }))
	if s := b.metrics[0].Series[0]; !s.Counter {
		t.Errorf("after %d rises and %d falls it is a gauge", s.Rises, s.Falls)
	}
}

func TestALoneLineIsNotAlarmedByItsFirstSpike(t *testing.T) {
	b := newBench(t, 1, Config{})
	b.quiet(200, polled(b.noisy))
	b.sighted(brief, polled(plus(b.noisy, 500)))
	b.alerting(20, polled(plus(b.noisy, 500)))
}

// The file has 20 lines. Their "level" was noisy for 155 windows, with the first
// 80 too high in the last 5, and then "errors_total" rose now and then for 150.
func TestReleasedBaselinesOpenWhole(t *testing.T) {
	data, err := os.ReadFile("testdata/version-2.baselines")
	if err != nil {
		t.Fatal(err)
	}
	b := newBench(t, 0, Config{})
	if err := b.Load(data); err != nil {
		t.Fatal(err)
	}
	for _, m := range b.metrics {
		if p := m.Pools[m.Series[1].family()]; p.Halves.Seen.Total < 2000 || p.Thirds.Total < 2000 {
			t.Errorf("%s: the pool holds only %g windows", m.Name, p.Thirds.Total)
		}
	}
	b.window, b.metric = 305, "level"
	for range 30 {
		if p := b.next(with(plus(b.noisy, 80), b.noisy)); len(p) != 20 || !(p[0] <= clearAt) || !(slices.Min(p[1:]) > 1e-6) {
			t.Fatalf("window %d: got %v, want only the first line to alert", b.window, p)
		}
	}
	b.metric = "errors_total"
	b.next(constant(0))
	b.alerting(1, with(func(_, second int) float64 { return 500 * float64(second) }, constant(0)))
}

func TestRunsAreTheBestOfTheirLength(t *testing.T) {
	values := []float64{5, 1, 7, 6, 8, 3, 9, 4, 4, 2, 6}
	r := runs{least: slices.Clone(values), length: 1}
	for _, length := range []int{1, 2, 3, 7, 11} {
		want := math.Inf(-1)
		for from := 0; from+length <= len(values); from++ {
			want = max(want, slices.Min(values[from:from+length]))
		}
		if got := r.best(length); got != want {
			t.Errorf("runs of %d: got %g, want %g", length, got, want)
		}
	}
}

func TestValuesFromACacheAreNotTakenForSteadyOnes(t *testing.T) {
	b := newBench(t, 300, Config{})
	cache := make([]float64, 300)
	s := func(line, second int) float64 {
		if second == 0 || (second+line)%60 == 0 {
			cache[line] = b.noisy(line, second) - 70
		}
		return cache[line]
	}
	b.quiet(300, s)
	b.alerting(10, with(plus(s, -25), s))
}

// The lines climb by half their noise in every window, and turn round at a stroke.
func TestABaselineKeepsUpWithASteepLine(t *testing.T) {
	b := newBench(t, 50, Config{})
	s := func(line, second int) float64 { return b.noisy(line, second) - math.Abs(float64(second-9000))/20 + 500 }
	b.quiet(1200, s)
	for _, windows := range []int{1, 3, 20, 100} {
		b.alerting(windows, with(plus(s, -150), s))
		b.sighted(60, s)
	}
	b.window += 100 // Nothing is heard.
	b.quiet(100, s)
	b.alerting(1, with(plus(s, -80), s))
}

func TestAFaultThatBuildsUpIsNotFollowed(t *testing.T) {
	b := newBench(t, 50, Config{})
	b.quiet(300, b.noisy)
	ramp := with(func(line, second int) float64 { return b.noisy(line, second) - float64(second-3000)/20 }, b.noisy)
	for range 30 {
		b.next(ramp)
	}
	b.alerting(100, ramp)
}

// Two of a line's collectors may differ by one episode. If one then called a fault clear
// and the other heard nothing, the window would wait for its cutoff.
func TestOneLingeringEpisodeDoesNotSplitACommittee(t *testing.T) {
	none := lengths{Seen: histogram{Total: 100}}
	one := none
	one.Lingered = 1
	for length := 3.0; length <= 2*longest; length++ {
		if ratio := one.lingering(length) / none.lingering(length); !(ratio < 1e4) {
			t.Errorf("at %g windows they differ %g times", length, ratio)
		}
	}
}
