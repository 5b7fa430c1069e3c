package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// In one world, each line's total takes a step about every 1,000 s, and none does in its warm-up. In the other, a gauge that is 0 on a
// healthy line, such as a count of failed channels, has faults of those sizes, some of which worsen once. The samples are the same
// until a total takes its third step. Both could be blind until then, which would cost the gauge its alerts.
func TestKnownIssueBurstyTotalsOnASmallNewCollectorAlertUntilOneHasClimbed(t *testing.T) {
	t.Parallel()
	var alertsBefore [2]int
	for world, areTotals := range []bool{true, false} {
		b, values, steps, climbed := newBench(t, 8, Config{}), make([]float64, 8), make([]int, 8), false
		s := polled(func(line, _ int) float64 {
			if step := math.Ceil(20*b.random.ExpFloat64()) * oneIf(b.random.Float64() < 0.01); step > 0 {
				steps[line]++
				climbed = climbed || steps[line] == 3
				values[line] += step * oneIf(areTotals || !climbed)
			}
			return values[line]
		})
		for !climbed {
			alertsBefore[world] += int(oneIf(b.next(s)[0] <= alertAt))
		}
		if areTotals {
			b.quiet(700, s)
		} else {
			b.alerting(100, s)
		}
	}
	knownbug.Shows(t, alertsBefore[0] > 0, "a healthy total alerts in %d windows", alertsBefore[0])
	if alertsBefore[0] != alertsBefore[1] {
		t.Errorf("until then, the total and the gauge alert in %v windows", alertsBefore)
	}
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
func TestTheFirstBurstyTotalToBeReadAsACounterAlertsOnlyIfItKeepsRising(t *testing.T) {
	t.Parallel()
	b := newBench(t, 200, Config{Others: MetricConfig{Bad: High}})
	s := func(line, second int) float64 {
		if line == 0 {
			return float64(20*min(max(second-10, 0), 9) + 20*min(max(second-400, 0), 4))
		}
		return 80 * oneIf(line < 60 && second >= 5*line)
	}
	b.quiet(50, s)
	began := 10 * b.window
	b.within(1+settledRises/10, with(func(_, second int) float64 { return s(0, second) + float64(500*(second-began)) }, s))
}
