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

func TestKnownIssueAPollersFirstTimeoutAlerts(t *testing.T) {
	t.Parallel()
	b := newBench(t, 20, Config{})
	b.metric, b.alert = "rtt_ms", alertAt
	healthy := func(int, int) float64 { return 20 + 0.3*b.random.NormFloat64() }
	b.quiet(300, polled(healthy))
	alerts := b.alertsOf(1, polled(with(constant(5000), healthy)))
	knownbug.Shows(t, alerts > 0, "one timeout, given as a delay of 5 s, alerts in %d windows", alerts)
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

// Polls are two minutes apart, and the step is three times the noise.
func TestKnownIssueASmallStepAtSlowPollsIsLearnt(t *testing.T) {
	t.Parallel()
	b := newBench(t, 20, Config{})
	healthy := func(int, int) float64 { return 100 + 5*b.random.NormFloat64() }
	b.quiet(2400, every(120, healthy))
	fallen := every(120, with(plus(healthy, -15), healthy))
	b.alertsOf(1200, fallen)
	passed := b.healthyOf(120, fallen)
	knownbug.Shows(t, passed > 0, "100 polls after the step, %d of 120 windows are healthy", passed)
}

// All lines swing by a fifth each day. Line 0 also loses 70% of its level over three days.
func TestKnownIssueASlowDecayOfAGaugeThatMovesOnMostLinesIsLearnt(t *testing.T) {
	t.Parallel()
	const day = 86400
	b := newBench(t, 10, Config{})
	healthy := func(line, second int) float64 {
		return b.noisy(line, second) + 20*math.Sin(float64(line)+2*math.Pi*float64(second)/day)
	}
	s := every(60, with(func(line, second int) float64 {
		return healthy(line, second) - 70*max(0, float64(second-day)/(3*day))
	}, healthy))
	b.quiet(day/10, s)
	b.alertsOf(3*day/10, s)
	passed := b.healthyOf(100, s)
	knownbug.Shows(t, passed > 0, "%d of 100 windows are healthy at the end", passed)
}

// The line is polled once a minute, and is down for two minutes in every fifteen.
func TestKnownIssueRepeatedOutagesAtSlowPollsReadHealthyForLong(t *testing.T) {
	t.Parallel()
	b := newProbes(t, 20)
	b.quiet(360, every(60, constant(1)))
	s := every(60, with(func(_, second int) float64 { return oneIf(second%900 >= 120) }, constant(1)))
	b.alertsOf(270, s)
	healthy := b.healthyOf(90, s)
	b.alert = alertAt
	b.within(1000, s)
	knownbug.Shows(t, healthy > 0, "%d of the 90 windows from its fourth outage on are healthy", healthy)
}
