package detect

import (
	"math"
	"testing"
)

func TestLevelsShowAMoveInEitherDirectionUntilItIsRelearnt(t *testing.T) {
	for _, bad := range []Direction{Both, High, Low} {
		for _, shift := range []float64{-50, 50} {
			b := newBench(t, 50, Config{Others: MetricConfig{Bad: bad}})
			want := func(now, usual float64) {
				t.Helper()
				levels := b.Baselines(0)
				if len(levels) != 1 {
					t.Fatalf("bad %s, shift %v: %+v", bad, shift, levels)
				}
				if l := levels[0]; l.Metric != "value" || math.Abs(l.Now-now) > 3 || math.Abs(l.Usual-usual) > 3 || l.Noise <= 0 || l.Noise > 2 {
					t.Errorf("bad %s, shift %v: %+v, want %v now and %v usually", bad, shift, l, now, usual)
				}
			}
			b.quiet(60, b.noisy)
			want(100, 100)
			moved := with(plus(b.noisy, shift), b.noisy)
			b.next(moved)
			want(100+shift, 100)

			b.Survey(0)[0].Forget()
			if b.blind(WarmUp/2, moved); len(b.Baselines(0)) > 0 {
				t.Errorf("a line that is warming up has levels: %+v", b.Baselines(0))
			}
			b.quiet(WarmUp, moved)
			want(100+shift, 100+shift)
		}
	}
}

// The cluster may store a level at any time, and keeps it through the fault.
func TestNoLevelIsOfferedThatHasFollowedASlowFault(t *testing.T) {
	t.Parallel()
	for metric, c := range map[string]struct{ usual, faulty, leeway float64 }{"level": {100, 116, 4}, "crc_errors_total": {0.002, 0.045, 0.01}} {
		b := newBench(t, 40, Config{})
		b.metric = metric
		level := func(line, second int) float64 { return c.usual + (c.faulty-c.usual)*oneIf(line < 4 && second >= 3000) }
		s := polled(func(line, second int) float64 { return level(line, second) + 4*b.random.NormFloat64() })
		if metric != "level" {
			s = polled(running(func(line, second int) float64 { return b.poisson(10 * level(line, second)) }))
		}
		b.quiet(300, s)
		worst := 0.0
		for range 200 {
			b.next(s)
			for line := range 4 {
				a, _ := b.Survey(line)[0].Anchor()
				worst = max(worst, float64(a.Level))
			}
		}
		if worst > c.usual+c.leeway {
			t.Errorf("%s: a level of %g is offered", metric, worst)
		}
	}
}
