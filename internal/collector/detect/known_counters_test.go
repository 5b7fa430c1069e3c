package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Each line takes a step about every 1,000 s, and none does in its warm-up. Until several have taken a few, they pass for constant gauges that fail.
func TestKnownIssueABurstyTotalWithNoTellingNameAlertsOnASmallNewCollector(t *testing.T) {
	t.Parallel()
	b, totals := newBench(t, 8, Config{}), make([]float64, 8)
	s := polled(func(line, _ int) float64 {
		totals[line] += math.Ceil(20*b.random.ExpFloat64()) * oneIf(b.random.Float64() < 0.01)
		return totals[line]
	})
	alerts := 0.0
	for range 400 {
		for _, p := range b.next(s) {
			alerts += oneIf(p <= alertAt)
		}
	}
	b.quiet(400, s)
	knownbug.Shows(t, alerts > 0, "healthy totals alert in %v windows", alerts)
}

// Line 0 has stepped in its warm-up, so line 1's first step is likely to be a total's too.
func TestAStepInOneLinesWarmUpShowsThatAnUnnamedMetricMayBeATotal(t *testing.T) {
	t.Parallel()
	b := newBench(t, 8, Config{})
	s := polled(func(line, second int) float64 {
		return 7*oneIf(line == 0 && second >= 100) + 12*oneIf(line == 1 && second >= 1000)
	})
	b.quiet(300, s)
}
