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

// burstyTotals returns totals that each have a burst of about two steps in every 1,000 s.
func burstyTotals(b *bench) signal {
	totals, bursting := make([]float64, len(b.lines)), make([]bool, len(b.lines))
	return func(line, _ int) float64 {
		if chance := b.random.Float64(); chance < 0.001 || bursting[line] && chance < 0.5 {
			totals[line], bursting[line] = totals[line]+math.Ceil(20*b.random.ExpFloat64()), true
		} else {
			bursting[line] = false
		}
		return totals[line]
	}
}

// They are read as gauges until a tenth of them have climbed. By then their warm-up is over, and has shown no burst.
func TestBurstyTotalsDoNotAlertAsTheyTurnOutToBeCounters(t *testing.T) {
	t.Parallel()
	b := newBench(t, 1000, Config{Others: MetricConfig{Bad: High}})
	s := burstyTotals(b)
	b.quiet(100, s)
	b.sighted(1, s)
}

func TestAFloodAlertsWhileBurstyTotalsTurnOutToBeCounters(t *testing.T) {
	t.Parallel()
	b := newBench(t, 1000, Config{Others: MetricConfig{Bad: High}})
	s := burstyTotals(b)
	for b.next(with(constant(0), s)); !b.metrics[0].amongCounters(); {
		b.next(with(constant(0), s))
	}
	began := 10 * b.window
	flood := with(func(_, second int) float64 { return float64(500 * (second - began)) }, s)
	b.within(1+settledRises/10, flood)
	b.alerting(2*WarmUp, flood)
}

func TestATotalThatRestartsWhileItIsReadAsAGaugeDoesNotAlert(t *testing.T) {
	t.Parallel()
	b := newBench(t, 40, Config{Others: MetricConfig{Bad: High}})
	b.quiet(50, func(line, second int) float64 {
		if line == 1 { // One line has climbed, which does not yet settle the metric's kind.
			return float64(min(second/50, 3))
		}
		return 100 * oneIf(line == 0 && second >= 300 && second < 406 || line%4 == 1 && second >= 3*line)
	})
}

// Line 0 climbs in its first minute, and so is read as a counter. The others have stepped only once, and their steps teach nothing.
func TestKnownIssueTheFirstBurstyTotalToBeReadAsACounterAlerts(t *testing.T) {
	t.Parallel()
	b := newBench(t, 200, Config{Others: MetricConfig{Bad: High}})
	s := func(line, second int) float64 {
		if line == 0 {
			return float64(20*min(max(second-10, 0), 9) + 20*min(max(second-400, 0), 4))
		}
		return 80 * oneIf(line < 60 && second >= 5*line)
	}
	alerts := 0.0
	for range 50 {
		alerts += oneIf(b.next(s)[0] <= alertAt)
	}
	knownbug.Shows(t, alerts > 0, "a healthy total alerts in %v windows", alerts)
}
