package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const erringLines, erringFaults = 60, 15

// erring is a bench whose lines have had an error every 20 s for long enough to be steady. The first have so many times as many.
func erring(t *testing.T) (b *bench, times func(float64) signal) {
	b = newBench(t, erringLines, Config{})
	b.metric = "crc_errors_total"
	totals := make([]float64, erringLines)
	times = func(times float64) signal {
		return func(line, _ int) float64 {
			totals[line] += b.poisson(0.05 * (1 + (times-1)*oneIf(line < erringFaults)))
			return totals[line]
		}
	}
	b.quiet(200, times(1))
	return b, times
}

// wantHeld runs windows in which no line that has alerted may read as healthy, and most of theirs must alert.
func (b *bench) wantHeld(windows int, alerted map[int]bool, s signal) {
	b.t.Helper()
	alerts, all := 0.0, 0.0
	for range windows {
		for line, p := range b.next(s)[:erringFaults] {
			if alerted[line] = alerted[line] || p <= alertAt; !alerted[line] {
				continue
			}
			if alerts, all = alerts+oneIf(p <= alertAt), all+1; p > alertAt {
				b.t.Fatalf("window %d: line %d has p = %g", b.window, line, p)
			}
		}
	}
	if all < float64(windows*erringFaults/3) || alerts < 0.7*all {
		b.t.Errorf("%g of %g windows alert", alerts, all)
	}
}

func TestARiseOfRareErrorsIsNotLearntInALull(t *testing.T) {
	b, times := erring(t)
	b.wantHeld(600, map[int]bool{}, times(7))
	b.alertsOf(30, times(1))
	b.sighted(200, times(1))
}

func TestARiseOfRareErrorsOutlivesAMove(t *testing.T) {
	b, times := erring(t)
	alerted := map[int]bool{}
	b.wantHeld(60, alerted, times(10))
	old := b.Detector
	b.Detector = New(Config{}, testWindow)
	b.SetLines(old.Lines())
	b.alertsOf(WarmUp+5, times(10))
	for line := range erringFaults {
		b.Inherit(line, old.Baselines(line)[0])
	}
	b.wantHeld(300, alerted, times(10))
	b.alertsOf(30, times(1))
	b.sighted(200, times(1))
}

func TestSixTimesTheUsualErrorsAreNotLearntBeforeTheyAlert(t *testing.T) {
	b, times := erring(t)
	b.alertsOf(400, times(6))
	for line, p := range b.next(times(6))[:erringFaults] {
		if p > alertAt {
			t.Errorf("after an hour, line %d has p = %g", line, p)
		}
	}
	b.alertsOf(40, times(1))
	b.sighted(100, times(1))
}

func TestUpToThreeTimesTheUsualErrorsAreHealthy(t *testing.T) {
	b, times := erring(t)
	b.quiet(1000, times(2.5))
}

// Each burst counts for little against the rate, and the quiet polls between them took that back.
func TestEachBurstAmongRareErrorsAlertsAndItsLineIsNeverHealthy(t *testing.T) {
	for _, c := range [][2]int{{1, 3}, {1, 5}, {10, 3}, {10, 5}} {
		poll, each, bursting := c[0], c[1], false
		b := newBench(t, 20, Config{})
		b.metric, b.alert = "crc_errors_total", alertAt
		s := every(poll, running(func(line, second int) float64 {
			return b.poisson(0.05*float64(poll)) + 5000*oneIf(bursting && line == 0 && second/poll%each == 0)
		}))
		b.quiet(300, s)
		bursting = true
		b.within(20*poll, s)
		b.alertsOf(40, s)
		for held := 0; held < 600 || b.window%each != 0; held++ {
			hasBurst := poll == 1 || b.window%each == 0
			if p := b.next(s)[0]; p > alertAt || hasBurst && math.IsNaN(p) {
				t.Fatalf("a burst in every %d polls of %d s: window %d has p = %g", each, poll, b.window, p)
			}
		}
		bursting = false
		if alerts := b.alertsOf(30, s); alerts > 0 {
			t.Errorf("a burst in every %d polls of %d s: %d windows alert after the repair", each, poll, alerts)
		}
		b.sighted(100, s)
	}
}

// One quiet poll that was a little off the baseline passed for a repair at a level that had drifted.
func TestALineIsNotHealthyBetweenItsBurstsOfErrors(t *testing.T) {
	b, bursting := newBench(t, 20, Config{}), false
	b.metric = "crc_errors_total"
	s := polled(running(func(line, second int) float64 {
		return b.poisson(20) + 5000*oneIf(bursting && line == 0 && second/10%3 == 0)
	}))
	b.quiet(300, s)
	bursting = true
	b.alertsOf(4, s)
	if healthy := b.healthyOf(400, s); healthy > 0 {
		t.Errorf("%d of 400 windows are healthy", healthy)
	}
	bursting = false
	b.alertsOf(backAfter+1, s)
	b.sighted(100, s)
}

// healthyAfterARiseOfErrors counts those of 50 lines that read as healthy after 200 polls at so many times their usual errors a poll.
// Spread is the standard deviation of the logarithm of a poll's mean.
func healthyAfterARiseOfErrors(t *testing.T, metric string, usual, spread, times float64) (healthy int) {
	b, now := newBench(t, 150, Config{}), 1.0
	b.metric = metric
	s := polled(running(func(line, _ int) float64 {
		return b.poisson(usual * math.Exp(spread*b.random.NormFloat64()) * (1 + (now-1)*oneIf(line < 50)))
	}))
	b.quiet(300, s)
	now = times
	b.alertsOf(200, s)
	for _, p := range b.next(s)[:50] {
		healthy += int(oneIf(p > alertAt))
	}
	return healthy
}

// The baseline followed the polls that were within the tolerance, and the tolerance grew with it.
func TestErrorsThatStraddleTheirToleranceAreNotLearnt(t *testing.T) {
	lengthy.Test(t)
	for _, c := range []struct {
		metric        string
		spread, times float64
		least, most   int
	}{{"fec_corrected_total", 0.3, 12, 0, 12}, {"fec_corrected_total", 0.3, 5, 50, 50}, {"crc_errors_total", 0.7, 8, 0, 5}, {"crc_errors_total", 0.3, 2, 50, 50}} {
		if healthy := healthyAfterARiseOfErrors(t, c.metric, 5, c.spread, c.times); healthy < c.least || healthy > c.most {
			t.Errorf("%s at %g times: %d of 50 lines are healthy, want %d to %d", c.metric, c.times, healthy, c.least, c.most)
		}
	}
}
