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

// The fault brings a burst in every fourth poll, and is repaired just after one. The line could be blind from the first clean poll.
func TestKnownIssueAnAlertForSparseErrorsOutlastsItsRepair(t *testing.T) {
	t.Parallel()
	b, faulty := newBench(t, 8, Config{}), false
	b.metric, b.alert = "ifInErrors", alertAt
	s := polled(running(func(line, second int) float64 { return 30 * oneIf(faulty && line == 0 && second%40 == 30) }))
	b.quiet(400, s)
	faulty = true
	b.alertsOf(399, s)
	b.alerting(1, s)
	faulty = false
	alerts := b.alertsOf(5, s)
	b.quiet(100, s)
	knownbug.Shows(t, alerts > 0, "%d windows alert after the repair", alerts)
}
