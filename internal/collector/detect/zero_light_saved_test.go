package detect

import (
	"math"
	"os"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// The release saved the fixture after the same 100 windows. It took the 0 for a level, and nothing in the config has changed since.
func TestAFallOfALightThatTheReleaseLearntAtZeroIsBlind(t *testing.T) {
	t.Parallel()
	b := newBench(t, 10, Config{})
	b.metric = "rx_power_dbm"
	poll := func(light float64) float64 {
		link, _ := b.Metric("link_up")
		b.Observe(0, link, timeOf(10*b.window), 1)
		return b.next(polled(with(constant(light), constant(-20))))[0]
	}
	for range 100 {
		poll(0)
	}
	must.Do(b.Load(must.Get(os.ReadFile("testdata/66aeeab5-light-at-zero.baselines"))))
	for window := range 60 {
		if p := poll(-8); !math.IsNaN(p) {
			t.Fatalf("p = %g, %d windows into a fall of 8 dB", p, window)
		}
	}
}
