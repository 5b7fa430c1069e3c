package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// While all are new, a twentieth of the lines at a time are 14 dB down. Then another line falls by 8 dB.
func TestKnownIssueFaultsThatComeAndGoInTheWarmUpDeafenOtherLines(t *testing.T) {
	t.Parallel()
	missed := func(fall float64) int {
		b := newBench(t, 200, Config{})
		b.metric = "dsl_snr_margin_db"
		healthy := func(int, int) float64 { return 20 + 0.3*b.random.NormFloat64() }
		b.alertsOf(30, polled(func(line, second int) float64 {
			return healthy(line, second) - fall*oneIf(line%10 == 1 && (second/10+line/10)/2%2 == 0)
		}))
		return b.healthyOf(30, polled(with(plus(healthy, -8), healthy)))
	}
	usually, deafened := missed(0), missed(14)
	if usually > 1 {
		t.Fatalf("after a calm warm-up, the fault reads healthy in %d windows", usually)
	}
	knownbug.Shows(t, deafened > 1, "the fault reads healthy in %d windows", deafened)
}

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

// Three lines of 60 begin to lose 30% of their probes.
func TestKnownIssueLossThatBeginsInTheWarmUpIsFoundLate(t *testing.T) {
	t.Parallel()
	missed := func(onset int) int {
		b := newProbes(t, 60)
		b.alertsOf(onset, constant(1))
		return b.healthyOf(60, func(line, second int) float64 {
			if line%20 == 0 {
				return b.losing(0.3)(line, second)
			}
			return 1
		})
	}
	usually, early := missed(100), missed(17)
	knownbug.Shows(t, early > 2*usually, "the loss reads healthy in %d windows, against %d if it begins later", early, usually)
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
