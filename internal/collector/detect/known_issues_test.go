package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// From 5.6 laps a poll to 0.56, its steps hardly change.
func TestKnownIssueAFallOfACounterThatStillWrapsQuicklyReadsHealthy(t *testing.T) {
	t.Parallel()
	b, laps := lapping(t, 1)
	b.quiet(400, laps(5.6))
	b.alertsOf(20, laps(0.56))
	healthy := b.healthyOf(100, laps(0.56))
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

func TestKnownIssueATrunkThatSurgedAmongHouseholdsIsTestedOnlyForAStop(t *testing.T) {
	t.Parallel()
	h, b := households{idle: 150, steady: 29}, newBench(t, 30, Config{})
	s := h.polled(b, 10)
	for _, lost := range []float64{0, -999, 0, 0.9} {
		h.share[29] = lost
		b.alertsOf(400, s)
	}
	p := b.next(s)[29]
	knownbug.Shows(t, p > alertAt, "p = %g at a tenth of the traffic", p)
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
