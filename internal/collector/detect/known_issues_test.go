package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestKnownIssueAFallOfACounterThatWrapsQuicklyReadsHealthy(t *testing.T) {
	t.Parallel()
	b, left := newBench(t, 20, Config{}), 1.0
	b.metric = "ifInOctets"
	total := running(func(line, _ int) float64 {
		return math.Round(7 * (1 << 32) / 100.0 * b.noisy(0, 0) * (1 + (left-1)*oneIf(line == 0)))
	})
	s := polled(func(line, second int) float64 { return math.Mod(total(line, second), 1<<32) })
	b.quiet(400, s)
	left = 0.1
	b.alertsOf(20, s)
	healthy := b.healthyOf(100, s)
	knownbug.Shows(t, healthy > 0, "%d of 100 windows are healthy at a tenth of the traffic", healthy)
}

// surging gives line 0 so many times the steady traffic of 99 others.
func surging(t *testing.T) (b *bench, times func(float64) signal) {
	b, factor := newBench(t, 100, Config{}), 1.0
	b.metric, b.alert = "ifHCInOctets", alertAt
	s := polled(running(func(line, _ int) float64 { return math.Round(1e4 * b.noisy(0, 0) * (1 + (factor-1)*oneIf(line == 0))) }))
	b.quiet(200, s)
	return b, func(f float64) signal { factor = f; return s }
}

func TestKnownIssueAHouseholdsFirstSurgeAlerts(t *testing.T) {
	t.Parallel()
	b, times := surging(t)
	alerts := b.alertsOf(100, times(1000))
	knownbug.Shows(t, alerts > 0, "%d of a download's 100 windows alert", alerts)
}

func TestKnownIssueATrunkThatOnceSurgedIsTestedOnlyForAStop(t *testing.T) {
	t.Parallel()
	b, times := surging(t)
	b.alertsOf(100, times(1000))
	b.alertsOf(200, times(1))
	b.alertsOf(20, times(0.1))
	healthy := b.healthyOf(100, times(0.1))
	b.within(20, times(0))
	knownbug.Shows(t, healthy > 0, "%d of 100 windows are healthy at a tenth of the traffic", healthy)
}

func TestKnownIssueARestartingCounterThatWasTakenForAGaugeAlerts(t *testing.T) {
	t.Parallel()
	b, total := newBench(t, 1, Config{}), 0.0
	b.metric, b.alert = "frames", alertAt
	s := polled(func(_, second int) float64 {
		total = total*oneIf(second >= 1000) + math.Round(1000+30*b.random.NormFloat64())
		return total
	})
	alerts := b.alertsOf(200, s)
	knownbug.Shows(t, alerts > 0, "a steady rate alerts in %d windows once its counter stops restarting", alerts)
}

// One bad poll in so short a history has the test allow nearly half of them to be bad.
func TestKnownIssueAnEarlyBurstDelaysALaterFloodOfErrors(t *testing.T) {
	t.Parallel()
	b := newBench(t, 1, Config{})
	b.metric = "ifInErrors"
	s := every(30, running(func(_, second int) float64 { return 5000 * oneIf(second == 900 || second >= 1170) }))
	b.alertsOf(117, s)
	healthy := b.healthyOf(100, s)
	knownbug.Shows(t, healthy > 15, "the flood reads healthy in %d windows", healthy)
}
