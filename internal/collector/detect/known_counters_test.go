package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Each line takes a step about every 1,000 s. Until several have taken a few, they pass for constant gauges that fail.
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
