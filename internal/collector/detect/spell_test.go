package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func (b *bench) poisson(mean float64) (count float64) {
	for left := mean - b.random.ExpFloat64(); left > 0; left -= b.random.ExpFloat64() {
		count++
	}
	return count
}

func TestAModerateRiseAlertsOnlyWhenItOutlastsASpell(t *testing.T) {
	for name, c := range map[string]struct{ usual, noise, moderate, gross float64 }{
		"crc_errors": {0, 0, 3, 50},
		"rtt_ms":     {20, 0.3, 8, 60},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 20, Config{Others: MetricConfig{Kind: Gauge}})
			b.metric = name
			s := func(int, int) float64 { return c.usual + c.noise*b.random.NormFloat64() }
			b.quiet(100, s)
			for range 5 {
				b.quiet(20, with(plus(s, c.moderate), s))
				b.quiet(50, s)
			}
			b.within(110, with(plus(s, c.moderate), s))
			b.alerting(20, with(plus(s, c.moderate), s))
			b.sighted(20, s)
			b.quiet(5, with(plus(s, c.moderate), s))
			b.alerting(5, with(plus(s, c.gross), s))
		})
	}
}

func TestScatteredErrorsOnACleanLineAlertInTheEnd(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "crc_errors"
	b.quiet(100, constant(0))
	b.within(120, with(func(int, int) float64 { return b.poisson(0.5) }, constant(0)))
}

func TestRareErrorsAreFoundWhateverOtherLinesDo(t *testing.T) {
	const lines = 60
	b := newBench(t, lines, Config{Others: MetricConfig{Kind: Gauge}})
	b.metric = "crc_errors"
	errors := func(faulty int) signal {
		return func(line, _ int) float64 { return b.poisson(0.025 * (1 + 9*oneIf(line < faulty))) }
	}
	b.quiet(200, errors(0))
	found := map[int]bool{}
	for range 80 {
		for line, p := range b.next(errors(lines / 3)) {
			if p <= 1e-9 {
				found[line] = true
			}
		}
	}
	for line := range lines {
		if found[line] != (line < lines/3) {
			t.Errorf("line %d: alerted is %t", line, found[line])
		}
	}
	b.alertsOf(10, errors(0))
	b.quiet(300, errors(0))
}

func TestThreeSpikesInARowDoNotBecomeTheLevel(t *testing.T) {
	b := newBench(t, 20, Config{})
	s := polled(func(int, int) float64 { return 100 + 0.1*b.random.NormFloat64() })
	b.quiet(400, s)
	for _, spike := range []float64{2, 2, 9.9} {
		b.quiet(1, with(plus(s, spike), s))
	}
	b.quiet(30, with(plus(s, -3), s))
}

func TestARandomWalkIsNoFault(t *testing.T) {
	lengthy.Test(t)
	b, offsets := newBench(t, 5000, Config{}), make([]float64, 5000)
	b.quiet(150, polled(func(line, _ int) float64 {
		offsets[line] += b.random.NormFloat64()
		return offsets[line]
	}))
}

func TestTheFirstAndLastCallsOfTheDayAreNoFault(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "active_calls"
	b.quiet(100, with(constant(1), constant(0)))
	b.quiet(20, with(constant(0), constant(1)))
}

func TestAnErraticMetricStaysSoWhileItIsBusy(t *testing.T) {
	b := newBench(t, 1, Config{})
	traffic := func(level float64) signal {
		return func(int, int) float64 { return level * math.Exp(b.random.NormFloat64()) }
	}
	for range 5 {
		b.quiet(100, traffic(500))
		b.quiet(60, traffic(6e5))
	}
	b.within(2, constant(0))
}

// Bursts of 10 samples pass any size x with a chance of (5/x)³ × 8e-5 a sample.
func TestBurstsOfAnySizeAreNotCalledRarerThanTheyAre(t *testing.T) {
	const lines = 400
	b, bursts := newBench(t, lines, Config{}), make([]float64, lines)
	b.alertsOf(400, func(line, _ int) float64 {
		if bursts[line] == 0 {
			bursts[line] = b.chance(0.002, 5*math.Pow(1-b.random.Float64(), -1.0/3))
		} else {
			bursts[line] = b.chance(0.7, bursts[line])
		}
		return 1000 + bursts[line] + b.random.NormFloat64()
	})
	if p, chance := b.next(with(constant(2000), constant(1000)))[0], 1e-11; !(p >= chance) {
		t.Errorf("p = %g for a burst whose chance is %g", p, chance)
	}
}

func TestTheStartOfADecayDoesNotUseUpItsAnchor(t *testing.T) {
	b := newBench(t, 20, tolerant(2))
	s := func(int, int) float64 { return 100 + 0.02*b.random.NormFloat64() }
	b.quiet(100, s)
	decay := with(func(line, second int) float64 { return s(line, second) - 2*float64(second-1000)/900 }, s)
	b.quiet(88, decay)
	b.within(9, decay) // It passes the tolerance in the second of these.
}

func TestOneSpikeInAYoungPoolShowsThatOthersMayBeLarger(t *testing.T) {
	b := newBench(t, 200, Config{})
	s := polled(b.noisy)
	b.quiet(15, s)
	b.quiet(1, with(plus(s, 500), s))
	b.quiet(15, s)
	b.quiet(1, with(plus(s, 5000), s))
}

func TestAFewCleanPollsDoNotVouchForALinesErrors(t *testing.T) {
	b := newBench(t, 1, Config{Others: MetricConfig{Kind: Gauge}})
	b.metric = "crc_errors"
	b.quiet(40, polled(constant(0)))
	b.quiet(1000, polled(func(_, second int) float64 { return 5 * oneIf(second%30 == 0) }))
}

func TestErrorsThatLookSteadyByLuckMayStillBurst(t *testing.T) {
	b := newBench(t, 20, Config{Others: MetricConfig{Kind: Gauge}})
	b.metric = "crc_errors"
	bursty := func(int, int) float64 { return b.chance(0.01, 8) }
	b.quiet(200, with(func(int, int) float64 { return b.poisson(0.03) }, bursty))
	b.quiet(1, with(constant(6), bursty))
}

func TestAYoungBaselineAllowsForWhatItHasNotSeenOfTheDay(t *testing.T) {
	b := newBench(t, 2000, Config{})
	s := func(line, second int) float64 { return b.noisy(line, second) - 80 }
	b.quiet(30, s)
	b.quiet(30, with(plus(s, 5), s))
	b.alerting(5, with(plus(s, 200), s))
}

func TestARiseAsSteadyAsANewRouteIsNoSpell(t *testing.T) {
	for _, noise := range []float64{0, 0.05} {
		b := newBench(t, 20, Config{})
		b.metric = "rtt_ms"
		s := func(int, int) float64 { return 50 + noise*b.random.NormFloat64() }
		b.quiet(100, s)
		b.within(2, with(plus(s, 20), s))
		b.alerting(50, with(plus(s, 20), s))
	}
}

// The cluster hands over the baselines of blind lines, and so a move cannot make the rise normal.
func TestARiseThatOutlastsMostSpellsIsBlindUntilItAlerts(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "rtt_ms"
	s := func(int, int) float64 { return 30 + b.random.NormFloat64() }
	b.quiet(100, s)
	slow := with(plus(s, 20), s)
	b.quiet(4, slow)
	b.blind(10, slow)
	b.sighted(50, s)
	b.quiet(4, slow)
	if healthy := b.healthyOf(100, slow); healthy > 0 {
		t.Errorf("%d windows are healthy", healthy)
	}
	b.alerting(10, slow)
}
