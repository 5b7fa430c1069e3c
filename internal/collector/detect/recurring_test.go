package detect

import (
	"math"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// The fault is repaired just after a burst. Its line is blind from the first clean poll.
func TestAnAlertForSparseErrorsEndsWithItsLastBurst(t *testing.T) {
	t.Parallel()
	for _, size := range []float64{6, 30, 5000} {
		b, faulty := newBench(t, 8, Config{}), false
		b.metric, b.alert = "ifInErrors", alertAt
		s := polled(running(func(line, second int) float64 {
			poll := second / 10
			return size * oneIf(faulty && line == 0 && (poll%7 == 1 || poll%5 == 4))
		}))
		b.quiet(400, s)
		faulty = true
		b.alertsOf(399, s)
		b.alerting(1, s)
		faulty = false
		if alerts := b.alertsOf(5, s); alerts > 0 {
			t.Errorf("bursts of %g: %d windows alert after the repair", size, alerts)
		}
		b.quiet(100, s)
	}
}

// One line has a burst in exactly every fourth poll, and is repaired just after one. The other has a steady flood, which goes on,
// and its device refreshes the total every 40 s. Both send the same samples until the next refresh, and both alert.
// Both could be blind between refreshes. That would cost the flood three quarters of the alerts that it has when it is polled once a refresh.
func TestKnownIssueBurstsOnAnExactBeatAlertUntilTheNextIsDue(t *testing.T) {
	t.Parallel()
	const begins, repaired = 4000, 8000
	bursts := func(second int) float64 { return float64(30 * ((min(max(second, begins), repaired) - begins) / 40)) }
	cachedFlood := func(second int) float64 { return 0.75 * float64(max(second/40*40-begins, 0)) }
	var sent [2][]float64
	var benches [2]*bench
	var signals [2]signal
	var alerts [2]int
	for i, total := range []func(int) float64{bursts, cachedFlood} {
		b := newBench(t, 8, Config{})
		b.metric, b.alert = "ifInErrors", alertAt
		benches[i], signals[i] = b, every(10, func(line, second int) float64 { return total(second/10*10) * oneIf(line == 0) })
		s := recorded(signals[i], &sent[i])
		b.alertsOf(repaired/10, s)
		b.alerting(1, s)
		alerts[i] = b.alertsOf(3, s)
	}
	if !slices.Equal(sent[0], sent[1]) {
		t.Fatal("the worlds differ before the next refresh")
	}
	knownbug.Shows(t, alerts[0] > 0, "the repaired line alerts in %d of 3 windows", alerts[0])
	if alerts[1] < 3 {
		t.Errorf("the flood alerts in %d of 3 windows between refreshes", alerts[1])
	}
	benches[1].alerting(100, signals[1])
	benches[0].alertsOf(1, signals[0])
	benches[0].quiet(100, signals[0])

	slowly, flood := newBench(t, 8, Config{}), every(40, func(line, second int) float64 { return cachedFlood(second) * oneIf(line == 0) })
	slowly.metric, slowly.alert = "ifInErrors", alertAt
	slowly.alertsOf(repaired/10, flood)
	slowly.alerting(100, flood)
}

// suddenNights falls by so much within some minutes, and is back as quickly two hours later. It comes up to 40 minutes late.
func suddenNights(depth float64) func(float64) float64 {
	return func(hour float64) float64 {
		hour = math.Mod(hour, 24) - float64(int(hour/24)*2%3)/3
		return decay(19, 19.05, depth)(hour) - decay(21, 21.05, depth)(hour)
	}
}

func TestANightlyHabitHidesNoOtherFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		fault       func(float64) float64
		from, until float64
	}{
		"a deeper fall":     {stepAt(92, 6), 92.6, 93},
		"at another hour":   {stepAt(82, 9), 82.6, 84},
		"one that stays on": {stepAt(93, 9), 95.5, 97},
	} {
		fall := func(hour float64) float64 { return suddenNights(9)(hour) + c.fault(hour) }
		if got := (tale{hours: c.until, move: fall, noise: 0.1, faultyFrom: c.from}).tell(t, dslMargin, 300, 1); got != (outcome{}) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

// falseAlertsBetween counts a healthy tale's alerts between two hours.
func falseAlertsBetween(t *testing.T, tl tale, w wording, poll int, from, until float64) int {
	before, after := tl, tl
	before.hours, after.hours = from, until
	return after.tell(t, w, poll, 1).falseAlerts - before.tell(t, w, poll, 1).falseAlerts
}

func TestASuddenDipThatComesEarlyOrLateIsAHabitToo(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	if alerts := falseAlertsBetween(t, tale{move: suddenNights(6), noise: 0.3}, dslMargin, 300, 48, 144); alerts > 0 {
		t.Errorf("%d windows alert after its second night", alerts)
	}
}

// The fault is a step, which no swing has. But its repair ends it, and what is left is the usual dip.
func TestAFaultThatIsRepairedInANightlyDipStopsAlerting(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, depth := range []float64{3.3, 7} {
		for _, poll := range []int{60, 300, 900} {
			fall := func(hour float64) float64 { return evenings(depth)(hour) + stepAt(65, 5)(hour) - stepAt(67.5, 5)(hour) }
			if alerts := falseAlertsBetween(t, tale{move: fall, noise: 0.1}, dslMargin, poll, 67.8, 72); alerts > 0 {
				t.Errorf("a dip of %g dB, polled every %d s: %d windows alert after the repair", depth, poll, alerts)
			}
		}
	}
}

// A full queue is far noisier than an empty one.
func TestASpikeAtTheHeightOfADelaysDailySwingIsNoStep(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	busy := func(hour float64) float64 {
		spike := stepAt(69, 12)(hour) - stepAt(69.1, 12)(hour)
		return 50*math.Pow(math.Sin(math.Pi*ramp(math.Mod(hour, 24), 11, 23)), 2) + spike
	}
	for _, poll := range []int{60, 900} {
		if alerts := falseAlertsBetween(t, tale{move: busy, noise: 0.3}, wording{"ping_average_response_ms", 17, 1, 1, 0.01}, poll, 48, 72); alerts > 0 {
			t.Errorf("polled every %d s, %d windows alert", poll, alerts)
		}
	}
}

// missedAtLast counts the windows with no alert in the last hour of a daily fault, which leaves so much of a margin. It comes on six days.
func missedAtLast(t *testing.T, left float64, hoursOn func(day int) float64) (missed int) {
	const poll, firstDay, lastDay = 300, 2, 7
	b := newBench(t, taleLines, Config{})
	b.metric = dslMargin.metric
	faultyFor := func(second int) (hours float64, faulty bool) {
		day := second / (24 * 3600)
		hours = float64(second)/3600 - float64(24*day+8)
		return hours, day >= firstDay && hours >= 0 && hours < hoursOn(day)
	}
	s := every(poll, func(line, second int) float64 {
		if _, faulty := faultyFor(second); faulty && line == 0 {
			return left
		}
		return math.Round(200 + b.random.NormFloat64())
	})
	b.alertsOf(lastDay*24*360, s)
	for range 24 * 360 {
		hours, faulty := faultyFor(10 * b.window)
		if p := b.next(s)[0]; faulty && hours > hoursOn(lastDay)-1 && !(p <= alertAt) {
			missed++
		}
	}
	return missed
}

func TestADailyLossOfAllSignalIsNoHabit(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	if missed := missedAtLast(t, 0, func(int) float64 { return 2 }); missed > 0 {
		t.Errorf("%d windows of its last hour do not alert", missed)
	}
}

func TestAFaultThatLastsLongerEachDayIsNoHabit(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	if missed := missedAtLast(t, 110, func(day int) float64 { return 1.2 * float64(day) }); missed > 0 {
		t.Errorf("%d windows of its last hour do not alert", missed)
	}
}
