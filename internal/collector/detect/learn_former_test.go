package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// Two busy polls in a row make the present level a former one. The baseline then wanders, and soon seems to go back to it.
func TestNoisyTrafficNeverTakesASpikeForItsLevel(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const lines, perSecond = 300, 1e5
	b := newBench(t, lines, Config{})
	b.metric = "ifHCInOctets"
	totals := make([]float64, lines)
	traffic := every(10, func(line, _ int) float64 {
		totals[line] += math.Round(10 * perSecond * math.Exp(0.3*b.random.NormFloat64()))
		return totals[line]
	})
	for range 2000 {
		b.next(traffic)
		for line, s := range b.metrics[0].series.all {
			if level := s.Baseline.Level; s.Baseline.Age > 3*WarmUp && level > 1.7*perSecond {
				t.Fatalf("window %d: line %d has a level of %.0f", b.window, line, level)
			}
		}
	}
}
