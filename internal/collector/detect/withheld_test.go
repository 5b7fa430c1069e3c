package detect

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// A margin that has held still for 220 polls loses 12 dB. With this noise, its first p-values would be near 1e-8.
func TestKnownIssueAYoungGaugesFallCanBeBlindForTwoPollsBeforeItAlerts(t *testing.T) {
	const first, steady = 180_000_000, 220
	d, random := New(Config{}, 10*time.Second), rand.New(rand.NewPCG(81, 1))
	d.AddLine("L0")
	metric, _ := d.Metric("snr_margin_db")
	window := int64(first)
	poll := func(polls int, level float64) (values []float64) {
		for range polls {
			d.Observe(0, metric, time.Unix(10*window, 0), level+0.05*random.NormFloat64())
			values = append(values, d.Close(window)[0])
			window++
		}
		return values
	}
	poll(steady, 20.5)
	p := poll(4, 8.5)
	if !(p[3] < 1e-6) {
		t.Fatalf("the fall has the p-values %.1g", p)
	}
	knownbug.Shows(t, math.IsNaN(p[1]) || math.IsNaN(p[2]), "the fall has the p-values %.1g", p)
}
