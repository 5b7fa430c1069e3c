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
