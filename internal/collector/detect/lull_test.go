package detect

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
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
		b.alertsOf(2*period/10+2, bursts)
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

func TestKnownIssueAFlappingLineIsHealthyAfterItsSecondOutage(t *testing.T) {
	b := newProbes(t, 20)
	b.quiet(20, constant(1))
	bursts := b.outages(70)
	b.alertsOf(7, bursts)
	b.alerting(1, bursts)
	healthy := b.healthyOf(6, bursts)
	b.alerting(1, bursts)
	b.blind(6, bursts)
	knownbug.Shows(t, healthy > 0, "%d of the 6 windows before its third outage are healthy", healthy)
}
