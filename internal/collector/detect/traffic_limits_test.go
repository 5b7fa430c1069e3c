package detect

import (
	"math"
	"slices"
	"testing"
)

// recorded returns a signal that keeps the samples of another.
func recorded(s signal, samples *[]float64) signal {
	return func(line, second int) float64 {
		v := s(line, second)
		*samples = append(*samples, v)
		return v
	}
}

// One line's traffic falls from 5.6 laps of its counter a poll to 0.56. The other's goes from 0.6 to 0.56, which is within its tolerance.
// Whole laps leave no trace, so the first could be blind only if every line that wraps in most polls always were.
func TestLimitAFallOfACounterByWholeLapsReadsHealthy(t *testing.T) {
	t.Parallel()
	var samples [2][]float64
	for world, lapsLost := range []float64{5, 0} {
		b, total := newBench(t, 1, Config{}), 0.0
		b.metric = "ifInOctets"
		traffic := func(wholeLaps, share float64) signal {
			return recorded(polled(func(int, int) float64 {
				total = math.Mod(total+wholeLaps*lap+math.Round(share*lap*b.noisy(0, 0)/100), lap)
				return total
			}), &samples[world])
		}
		b.quiet(400, traffic(lapsLost, 0.6))
		b.sighted(100, traffic(0, 0.56))
	}
	if !slices.Equal(samples[0], samples[1]) {
		t.Error("the collapsed line and the healthy one gave different samples")
	}
}

// A new line streams for an hour among households that have keepalives. Then it is cut, which must alert. Or its
// download ends, and it has no device that sends keepalives.
func TestLimitAFirstDownloadThatEndsInSilenceAlerts(t *testing.T) {
	t.Parallel()
	var samples [2][]float64
	for world, cut := range []bool{true, false} {
		h, b := households{idle: 150, steady: 30}, newBench(t, 30, Config{})
		neighbours, total, wanted, carried := h.polled(b, 10), 0.0, 5e6, 1.0
		s := recorded(with(polled(func(int, int) float64 {
			total += math.Round(wanted * carried * b.noisy(0, 0) / 100)
			return total
		}), neighbours), &samples[world])
		b.alertsOf(400, s)
		if cut {
			carried = 0
		} else {
			wanted = 0
		}
		b.within(10, s)
	}
	if !slices.Equal(samples[0], samples[1]) {
		t.Error("the cut line and the idle one gave different samples")
	}
}
