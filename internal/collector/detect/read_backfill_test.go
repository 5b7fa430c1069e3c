package detect

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Counters are polled each second, and the poller holds some polls back. Line 0 is faulty within those, and the others are well.
// The backlog follows the live polls, in one or two parts and in either order. It is then all sent again.
func TestACountersBacklogIsTestedOnceThoughNewerTotalsCameFirst(t *testing.T) {
	t.Parallel()
	steps := map[string]func(random *rand.Rand, faulty bool) float64{
		"ifInErrors": func(random *rand.Rand, faulty bool) float64 {
			return 1000*oneIf(faulty) + oneIf(random.IntN(20) == 0)
		},
		"ifHCInOctets": func(random *rand.Rand, faulty bool) float64 {
			return float64(int(1e6+3e4*random.NormFloat64())) * oneIf(!faulty)
		},
	}
	for name, step := range steps {
		for seed := range uint64(30) {
			b, random := newBench(t, 8, Config{}), rand.New(rand.NewPCG(seed, 77))
			metric, _ := b.Metric(name)
			const back = 100 // the window in which the live polls resume
			until := 10*back + 1 + random.IntN(8)
			from := until - 26 - random.IntN(10)
			totals := make([][]float64, len(b.Lines()))
			for line := range totals {
				sum := 0.0
				for second := range 10*back + 100 {
					sum += step(random, line == 0 && from+2 <= second && second < until-1)
					totals[line] = append(totals[line], sum)
				}
			}
			send := func(from, until int) {
				for second := from; second < until; second++ {
					for line := range totals {
						b.Observe(line, metric, timeOf(second), totals[line][second])
					}
				}
			}
			split := from + random.IntN(2)*(1+random.IntN(5))
			parts := [][2]int{{from, split}, {split, until}}
			if random.IntN(2) == 0 {
				slices.Reverse(parts)
			}
			var alerts []int
			for window := range back + 10 {
				send(10*window, min(10*window+10, from))
				send(max(10*window, until), 10*window+10)
				if late := window - back - 1; late == 0 || late == 1 {
					send(parts[late][0], parts[late][1])
				} else if late == 2 {
					send(from, until)
				}
				p := b.Close(int64(firstTest + window))
				if p[0] <= alertAt {
					alerts = append(alerts, window-back)
				}
				if line := slices.IndexFunc(p[1:], func(p float64) bool { return p <= suspectAt }); line >= 0 {
					t.Errorf("%s, seed %d: a healthy line has p = %g in window %d", name, seed, p[line+1], window-back)
				}
			}
			if len(alerts) == 0 || slices.Max(alerts) > 2 {
				t.Errorf("%s, seed %d: the fault alerts in windows %v", name, seed, alerts)
			}
		}
	}
}
