package detect

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestALineIsNotHealthyBetweenItsBurstsOfLoss(t *testing.T) {
	b := newProbes(t, 20)
	b.quiet(20, constant(1))
	bursts := with(b.gilbert(0.018, 0.9), constant(1))
	b.within(100, bursts)
	healthy := 0
	for range 10 {
		healthy += b.healthyOf(100, bursts)
		if err := b.Load(saved(t, b.Detector)); err != nil {
			t.Fatal(err)
		}
	}
	if healthy > 0 {
		t.Errorf("%d of 1,000 windows are healthy at 15%% loss", healthy)
	}
	b.alertsOf(80, constant(1))
	b.sighted(100, constant(1))
}

func TestTheDoubtAfterLossEndsOnALineThatLosesAllThatItMay(t *testing.T) {
	for _, config := range []MetricConfig{{}, {Allowed: 0.03, Burst: 4 * defaultBurst}} {
		b := newBench(t, 20, Config{Others: config})
		b.metric = probeSuccess
		b.quiet(20, constant(1))
		b.alertsOf(300, b.gilbert(0.018, 0.9))
		healthy := b.losing(0.01)
		b.alertsOf(400, healthy)
		for line, p := range b.next(healthy) {
			if !(p > alertAt) {
				t.Errorf("%+v: line %d has p = %g", config, line, p)
			}
		}
	}
}

// outages has line 0 lose every probe for 10 s in each period, from the bench's next window.
func (b *bench) outages(period int) signal {
	start := 10 * b.window
	return with(func(_, second int) float64 { return oneIf((second-start)%period >= 10) }, constant(1))
}

func TestLossInLongBurstsIsNotHealthyBetweenThem(t *testing.T) {
	for _, period := range []int{30, 70, 125, 200} {
		b := newProbes(t, 20)
		b.quiet(20, constant(1))
		bursts := b.outages(period)
		b.alertsOf(period/10+2, bursts)
		if healthy := b.healthyOf(1000, bursts); healthy > 0 {
			t.Errorf("%d of 1,000 windows are healthy with an outage every %d s", healthy, period)
		}
		b.alertsOf(period+2, constant(1))
		b.sighted(20, constant(1))
	}
}

// A line that has been repaired gives the very same samples, and that is the ordinary end of a fault.
func TestLimitALineIsHealthyAfterItsFirstOutage(t *testing.T) {
	b := newProbes(t, 20)
	b.quiet(20, constant(1))
	bursts := b.outages(70)
	b.alerting(1, bursts)
	b.sighted(6, bursts)
}

func TestAFlappingLineIsNotHealthyAfterItsSecondOutage(t *testing.T) {
	for metric, down := range map[string]int{probeSuccess: 10, "link_up": 1} {
		for _, period := range []int{3, 7, 15} { // windows
			b := newProbes(t, 20)
			b.metric = metric
			b.quiet(10*period, constant(1))
			flapping := with(func(_, second int) float64 { return oneIf(second%(10*period) >= down) }, constant(1))
			b.alertsOf(period, flapping)
			for range 5 {
				b.alerting(1, flapping)
				b.blind(period-1, flapping)
			}
			b.quiet(10*period, constant(1))
			b.sighted(10, constant(1))
		}
	}
}

func TestALinkThatWasDownForManyPollsIsBelievedUntilItsThirdOutage(t *testing.T) {
	b := newProbes(t, 20)
	b.metric = "link_up"
	b.quiet(30, constant(1))
	for _, up := range []func(int, signal){b.sighted, b.sighted, b.blind} {
		b.alerting(3, with(constant(0), constant(1)))
		up(5, constant(1))
	}
}

// Beside liars that make up the rest of a majority, one collector that called the line healthy would pass it.
func TestALuckyRunOfAnswersDoesNotPassALossyLine(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, share := range []float64{0.2, 0.4} {
		b, loss, healthy := newProbes(t, 400), 0.0, 0.0
		s := every(2, func(line, _ int) float64 { return 1 - b.chance(loss*oneIf(line < 100), 1) })
		b.quiet(50, s)
		loss = share
		b.alertsOf(50, s)
		for range 2000 {
			for _, p := range b.next(s)[:100] {
				healthy += oneIf(p > alertAt)
			}
		}
		if healthy > 0 {
			t.Errorf("%v of 200,000 verdicts are healthy at a loss of %g", healthy, share)
		}
	}
}

// A repair shows only as a run of answers, and a line that loses 40% gives 50 in a row with a chance of 1e-11.
func TestLimitALongEnoughRunOfAnswersIsARepair(t *testing.T) {
	b := newProbes(t, 20)
	b.quiet(20, constant(1))
	b.alertsOf(50, with(func(_, second int) float64 { return oneIf(second%5%2 == 0) }, constant(1)))
	b.alertsOf(1, constant(1))
	b.blind(1, constant(1))
	b.quiet(2, constant(1))
	b.sighted(5, constant(1))
}
