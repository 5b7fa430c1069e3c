package detect

import "testing"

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
