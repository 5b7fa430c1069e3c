package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// healthyOf runs windows, and counts those in which line 0 reads as healthy.
func (b *bench) healthyOf(windows int, s signal) (healthy int) {
	for range windows {
		healthy += int(oneIf(b.next(s)[0] > alertAt))
	}
	return healthy
}

// An error counter that is reset, and then has no errors, gives the very same samples. Only a name can tell them apart.
func TestAFallOfWhatWasOnlyGuessedToBeACounterIsNotHealthy(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "entries"
	rising := polled(func(line, second int) float64 { return float64(500 + (second+40*line)/800) })
	b.quiet(400, rising)
	healthy := b.healthyOf(100, with(polled(constant(0)), rising))
	if healthy > 0 {
		t.Errorf("%d of 100 windows are healthy after it fell from 500 to 0", healthy)
	}
}

// A long line that settles after it is switched on gives the same samples, and other lines are healthy at its level.
func TestLimitAFaultInTheWarmUpBecomesTheBaseline(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "snr_margin_db"
	others := func(line, _ int) float64 { return 6 + float64(line) + 0.2*b.random.NormFloat64() }
	b.blind(2, with(b.margin(20), others))
	healthy := b.healthyOf(100, with(b.margin(10), others))
	if healthy == 0 {
		t.Errorf("%d of 100 windows are healthy after a fall of 10 dB in the third", healthy)
	}
}

// A line that fails in its third window gives the very same samples.
func TestLimitALineThatSettlesFromAUsualLevelToAPoorOneAlerts(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "snr_margin_db"
	b.blind(2, b.margin(20))
	alerts := b.alertsOf(100, b.margin(10))
	if alerts == 0 {
		t.Errorf("%d of 100 windows alert", alerts)
	}
}

// A household that starts a download gives the same samples, but not for a whole day.
func TestALastingRiseOfAnErraticMetricIsNotHealthy(t *testing.T) {
	lengthy.Test(t)
	b := newBench(t, 20, Config{})
	idle := func(int, int) float64 { return 500 * math.Exp(b.random.NormFloat64()) }
	b.quiet(100, polled(idle))
	risen := polled(with(plus(idle, 6e5), idle))
	b.alertsOf(8640, risen)
	healthy := b.healthyOf(100, risen)
	if healthy > 0 {
		t.Errorf("%d of 100 windows are healthy after a day at a thousand times the level", healthy)
	}
	b.alert = alertAt
	b.alerting(100, risen)
}

// A download gives the same samples until it ends, and must not alert.
func TestLimitAModerateRiseWaitsToOutlastASpell(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric, b.alert = "rtt_ms", alertAt
	s := func(int, int) float64 { return 20 + 0.3*b.random.NormFloat64() }
	b.quiet(100, s)
	alerts := b.alertsOf(30, with(plus(s, 8), s))
	if alerts > 0 {
		t.Errorf("%d windows alert in the five minutes after the delay rose by 40%%", alerts)
	}
}

// A healthy line may lose three probes in a row once in a million polls, which on 2 million lines is twice in every poll. The samples are the same.
func TestLimitAShortOutageAtSlowPollsIsMissed(t *testing.T) {
	b := newProbes(t, 20)
	b.quiet(300, every(60, constant(1)))
	healthy := b.healthyOf(18, every(60, with(constant(0), constant(1))))
	if healthy != 18 {
		t.Errorf("%d of the 18 windows of an outage are healthy", healthy)
	}
}

func TestShortOutagesOfOtherLinesAreNotLearntAsNoise(t *testing.T) {
	for fallen, alert := range map[float64]float64{2: clearAt, 30: 10 * clearAt, 50: 10 * clearAt} {
		b := newBench(t, 200, Config{})
		b.alert = alert
		outages := shortOutages(b)
		s := func(line, second int) float64 {
			if v := outages(line, second); v != noSample {
				return max(v, fallen)
			}
			return noSample
		}
		b.alertsOf(200, s)
		dead := with(polled(constant(fallen)), s)
		b.within(4, dead)
		b.alerting(50, dead)
	}
}

// Errors may healthily come three times as often as usual, and the usual rate is itself an estimate.
func TestASlightRiseOfRareErrorsIsNotHealthy(t *testing.T) {
	b, times := erring(t)
	b.alertsOf(400, times(4))
	healthy := 0
	for _, p := range b.next(times(4))[:erringFaults] {
		healthy += int(oneIf(p > alertAt))
	}
	if healthy > 0 {
		t.Errorf("%d of %d lines read healthy after an hour at four times their errors", healthy, erringFaults)
	}
	b.Accept(0)
	b.alertsOf(WarmUp+2, times(4))
	b.sighted(100, times(4))
}

// The release 341c992 called each of these clear in its first window. Healthy lines have such windows too: a glitch, or a run of spikes.
func TestLimitSomeLargeFaultsNeedASecondWindow(t *testing.T) {
	for name, story := range map[string]func(b *bench) (healthy, faulty signal){
		"a fall to zero at one poll a window": func(*bench) (_, _ signal) { return polled(constant(48_000)), polled(constant(0)) },
		"errors whose rate wanders": func(b *bench) (_, _ signal) {
			states := make([]float64, len(b.Lines()))
			return func(line, _ int) float64 {
				states[line] = 0.95*states[line] + 0.25*b.random.NormFloat64()
				return b.poisson(0.05 * math.Exp(states[line]))
			}, constant(20)
		},
	} {
		b := newBench(t, 200, Config{})
		healthy, faulty := story(b)
		b.quiet(300, healthy)
		p := b.next(with(faulty, healthy))[0]
		b.within(1, with(faulty, healthy))
		if p <= clearAt {
			t.Errorf("%s gives p = %g in its first window", name, p)
		}
	}
}
