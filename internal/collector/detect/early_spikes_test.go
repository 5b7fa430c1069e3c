package detect

import (
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// missedAfterSpikes has a tenth of some young lines move for two polls in every four, from just after their warm-up.
// Then another line moves as far, and stays. It returns in how many windows that reads healthy.
func (g collapsingGauge) missedAfterSpikes(t *testing.T) int {
	b := newBench(t, 200, Config{})
	b.metric, b.random = g.name, rand.New(rand.NewPCG(1, 2))
	healthy := func(int, int) float64 { return g.level + g.noise*b.random.NormFloat64() }
	b.alertsOf(WarmUp+10, polled(func(line, second int) float64 {
		return healthy(line, second) + g.move*oneIf(second/10 >= WarmUp+2 && line%10 == 1 && (second/10+line/10)/2%2 == 0)
	}))
	return b.healthyOf(30, polled(with(plus(healthy, g.move), healthy)))
}

// A signal's short falls teach nothing while it is young. These gauges may spike when they are healthy, so theirs are learnt as noise.
// Only the first poll of a like fault may then pass for one.
func TestShortSpikesOfYoungDelaysOrUnnamedGaugesHideNoLikeFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, g := range []collapsingGauge{{"rtt_ms", 20, 0.3, 60}, {"reading", 20, 0.3, 8}, {"reading", 20, 0.3, -8}, {"rtt_ms", 8, 0.5, 900}, {"reading", 3000, 10, 5000}} {
		if missed := g.missedAfterSpikes(t); missed > 1 {
			t.Errorf("a fault in %s reads healthy in %d windows", g.name, missed)
		}
	}
}

// Between polls a verdict counts only as far as the one before it agrees, and that one was excused.
func TestAFarOffGaugeIsNotHealthyBetweenSlowPolls(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 100, Config{})
	b.metric, b.random = "rtt_ms", rand.New(rand.NewPCG(7, 9))
	healthy := func(int, int) float64 { return 20 + 0.3*b.random.NormFloat64() }
	b.alertsOf(WarmUp+patience+40, polled(func(line, second int) float64 {
		return healthy(line, second) + 60*oneIf(second/10 >= WarmUp+2 && line%10 == 1 && (second/10+line/10)/2%2 == 0)
	}))
	fault := with(every(60, plus(healthy, 60)), polled(healthy))
	b.alertsOf(12, fault) // It takes two polls to be far off.
	for window := range 200 {
		if p := b.next(fault)[0]; p > suspectAt {
			t.Errorf("window %d of a delay of four times its level has a p-value of %g", window, p)
		}
	}
	if p := b.next(fault)[0]; !(p <= alertAt) {
		t.Errorf("its p-value ends at %g, which is no alert", p)
	}
}

// A p-value that is short of an alert would read healthy, unless many other lines were faulty.
func TestAFarOffGaugeIsBlindUntilItAlerts(t *testing.T) {
	t.Parallel()
	b := newBench(t, 100, Config{})
	b.metric, b.random = "rtt_ms", rand.New(rand.NewPCG(7, 9))
	healthy := func(int, int) float64 { return 20 + 0.3*b.random.NormFloat64() }
	b.alertsOf(WarmUp+patience+40, polled(func(line, second int) float64 {
		return healthy(line, second) + 60*oneIf(second/10 >= WarmUp+2 && line%10 == 1 && (second/10+line/10)/2%2 == 0)
	}))
	fault, weak := polled(with(plus(healthy, 60), healthy)), 0
	b.alertsOf(2, fault) // It takes two polls to be far off.
	for range 200 {
		if b.next(fault)[0] > alertAt {
			weak++
		}
	}
	if weak > 0 {
		t.Errorf("a delay of four times its level is neither blind nor an alert in %d windows", weak)
	}
	b.alert = alertAt
	b.alerting(10, fault)
}
