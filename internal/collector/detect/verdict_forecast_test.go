package detect

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// One detector only closes. Its twin gets the same samples, with forecasts,
// settling and changes of lines at random moments among them.
func TestSealingGivesWhatClosingDoes(t *testing.T) {
	config := Config{Metrics: map[string]MetricConfig{"dense": {Kind: Gauge}, "slow": {Kind: Gauge}, "bytes": {Kind: Counter}}}
	plain, hurried := newBench(t, 30, config), newBench(t, 30, config)
	both, random := []*bench{plain, hurried}, rand.New(rand.NewPCG(3, 4))
	observe := func(line int, name string, at time.Time, v float64) {
		for _, b := range both {
			metric, _ := b.Metric(name)
			b.Observe(line, metric, at, v)
		}
	}
	alerts, silences := 0, 0
	for number := range 300 {
		window := int64(firstTest + number)
		for second := 10 * number; second < 10*number+10 && number%50 != 49; second++ {
			for _, line := range random.Perm(30)[:28] {
				level := 100 + random.NormFloat64()
				if line == number/20 && number%20 > 12 {
					level += 60
				}
				for range 1 + random.IntN(2) { // Some are repeated, and some are for the window before or after.
					observe(line, "dense", timeOf(second+random.IntN(3)-1), level)
				}
				observe(line, "bytes", timeOf(second), 1000*(float64(second)+random.Float64()))
				if second%30 == line {
					observe(line, "slow", timeOf(second), level)
				}
				switch random.IntN(2000) {
				case 0, 1, 2, 3, 4, 5, 6, 7, 8, 9:
					hurried.Forecast(window)
				case 10, 11, 12:
					hurried.Learn()
				case 13:
					lines := slices.Concat(plain.Lines()[:28], []string{plain.Lines()[29], plain.Lines()[28]})
					for _, b := range both {
						b.SetLines(lines)
						b.Accept(line)
					}
				}
			}
		}
		if number%70 == 69 { // The next close ends two windows.
			continue
		}
		if number%3 == 0 {
			hurried.Settle(window)
			hurried.Forecast(window)
		}
		want, got := plain.Close(window), hurried.Seal(window)
		for line := range want {
			if math.Float64bits(got[line]) != math.Float64bits(want[line]) {
				t.Fatalf("window %d, line %d: sealed with %g, closed with %g", number, line, got[line], want[line])
			}
			if want[line] <= clearAt {
				alerts++
			} else if math.IsNaN(want[line]) && number > WarmUp {
				silences++
			}
		}
	}
	if alerts == 0 || silences == 0 {
		t.Errorf("%d alerts and %d silences were compared", alerts, silences)
	}
}
