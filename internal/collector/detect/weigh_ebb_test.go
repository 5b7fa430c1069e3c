package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// bursts returns the errors of one poll in which so many bursts are due.
func (b *bench) bursts(due float64) (errors float64) {
	for range int(b.poisson(due)) {
		errors += math.Ceil(3 * math.Exp(b.random.NormFloat64()))
	}
	return errors
}

// A third of the lines have a flood for ten polls in every 100. Each repair may be followed at once by a harmless burst.
func TestHealthyPValuesOfBurstyErrorsAreValidOnLinesThatHadFaults(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const lines, poll = 90, 60
	flooded := func(line, second int) bool { return line%3 == 0 && second > 200*poll && (second/poll+line)%100 < 10 }
	for _, due := range []float64{0.03, 0.2} {
		b := newBench(t, lines, Config{})
		b.metric = "adslAturChanUncorrectBlks"
		s := every(poll, running(func(line, second int) float64 { return b.bursts(due) + 1e5*oneIf(flooded(line, second)) }))
		healthy, found, under := 0.0, 0, map[float64]float64{1e-3: 0, 1e-5: 0, 1e-7: 0}
		for window := range 6000 {
			for line, p := range b.next(s) {
				if flooded(line, 10*window/poll*poll) {
					found += int(oneIf(p <= clearAt))
					continue
				}
				healthy++
				for level := range under {
					under[level] += oneIf(p <= level)
				}
			}
		}
		for level, count := range under {
			if count > level*healthy {
				t.Errorf("with %v bursts a poll, %v of %v healthy p-values are at most %g", due, count, healthy, level)
			}
		}
		if found < 10_000 {
			t.Errorf("with %v bursts a poll, only %d windows of the floods are clear", due, found)
		}
	}
}

func TestAFloodThatEndsWithARestartStopsAlertingAtOnce(t *testing.T) {
	t.Parallel()
	for _, after := range []float64{2, 1e5} { // errors in each poll
		b, total, errors := newBench(t, 1, Config{}), 1e4, 0.0
		b.metric = "ifInErrors"
		s := polled(func(int, int) float64 { total += errors; return total })
		b.quiet(200, s)
		errors = 1e5
		b.within(5, s)
		b.alerting(5, s)
		total, errors = 0, after
		if alerts := b.alertsOf(2, s); alerts != 2*int(oneIf(after > 2)) {
			t.Errorf("with %v errors a poll after the restart, %d windows alert", after, alerts)
		}
	}
}

func TestAFloodThatEbbsToASmallerOneGoesOnAlerting(t *testing.T) {
	t.Parallel()
	b, errors := newBench(t, 20, Config{}), 0.0
	b.metric = "ifInErrors"
	s := polled(running(func(line, _ int) float64 { return b.bursts(0.03) + errors*oneIf(line == 0) }))
	b.quiet(400, s)
	errors = 1e6
	b.within(5, s)
	b.alerting(10, s)
	errors = 1e4
	if healthy := b.healthyOf(3, s); healthy > 0 {
		t.Errorf("%d windows are healthy as the flood ebbs", healthy)
	}
	b.alerting(50, s)
}

func TestBurstsThatComeTenTimesAsOftenAreSoonNotHealthyAndSeldomAlertAfterwards(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const lines, faults, hour = 60, 12, 360
	for _, poll := range []int{10, 60} {
		b, times := newBench(t, lines, Config{}), 1.0
		b.metric = "adslAturChanUncorrectBlks"
		s := every(poll, running(func(line, _ int) float64 { return b.bursts(float64(poll) / 400 * (1 + (times-1)*oneIf(line < faults))) }))
		count := func(windows int, is func(p float64) bool) (share float64) {
			for range windows {
				for _, p := range b.next(s)[:faults] {
					share += oneIf(is(p)) / float64(windows*faults)
				}
			}
			return share
		}
		healthy, alerting := func(p float64) bool { return p > alertAt }, func(p float64) bool { return p <= alertAt }
		b.quiet(6*hour, s)
		times = 10
		count(hour, healthy)
		if share := count(6*hour, healthy); share > 0.03 {
			t.Errorf("at a poll every %d s, the faults read healthy for %.0f%% of the time after their first hour", poll, 100*share)
		}
		times = 1
		if seconds := 3600 * count(hour, alerting); seconds > 120 {
			t.Errorf("at a poll every %d s, an alert outlasts its repair by %.0f s on average", poll, seconds)
		}
		count(hour, healthy)
		if share := count(hour, healthy); share < 0.95 {
			t.Errorf("at a poll every %d s, the repaired lines are healthy for only %.0f%% of the time", poll, 100*share)
		}
	}
}

// One bad poll in so short a history has the test allow nearly half of them to be bad.
func TestAFloodOfErrorsAfterAnEarlyBurstIsSoonNotHealthy(t *testing.T) {
	t.Parallel()
	b := newBench(t, 1, Config{})
	b.metric = "ifInErrors"
	s := every(30, running(func(_, second int) float64 { return 5000 * oneIf(second == 900 || second >= 1170) }))
	b.alertsOf(117, s)
	if healthy := b.healthyOf(100, s); healthy > 6 {
		t.Errorf("the flood reads healthy in %d windows, which is over two polls", healthy)
	}
	b.alerting(10, s)
}

func TestABurstOfAFewSecondsDoesNotBlindAYoungLine(t *testing.T) {
	t.Parallel()
	b := newBench(t, 1, Config{})
	b.metric = "ifInErrors"
	s := every(2, running(func(_, second int) float64 { return 5 * oneIf(second >= 254 && second < 260) }))
	b.quiet(23, s)
	b.sighted(20, s)
}

func TestAnAlertForLargeBurstsAtRandomPausesEndsWithTheFirstCleanPoll(t *testing.T) {
	t.Parallel()
	const begins, poll, pause = 3600, 60, 180 // seconds
	alerts := 0
	for repaired := 3 * 3600; repaired < 4*3600; repaired += 600 {
		b := newBench(t, 4, Config{})
		b.metric, b.alert = "ifInErrors", alertAt
		s := every(poll, running(func(line, second int) float64 {
			faulty := line == 0 && second >= begins && second < repaired
			return b.chance(oneIf(faulty)*poll/pause, math.Ceil(5000*b.random.ExpFloat64()))
		}))
		b.quiet(begins/10, s)
		if b.alertsOf((repaired-begins)/10, s) == 0 {
			t.Fatal("the fault does not alert")
		}
		b.alertsOf(poll/10, s)
		alerts += b.alertsOf(120, s)
	}
	if alerts > 0 {
		t.Errorf("after six repairs and a clean poll each, it alerts in %d windows", alerts)
	}
}
