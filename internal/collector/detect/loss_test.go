package detect

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// newProbes is a bench of lines that are pinged once a second.
func newProbes(t *testing.T, lines int) *bench {
	b := newBench(t, lines, Config{})
	b.metric = "probe_success"
	return b
}

func (b *bench) losing(share float64) signal {
	return func(int, int) float64 { return 1 - b.chance(share, 1) }
}

// gilbert loses probes in bursts that start, and go on, with the given chances.
func (b *bench) gilbert(start, stay float64) signal {
	lost := map[int]bool{}
	return func(line, _ int) float64 {
		chance := start
		if lost[line] {
			chance = stay
		}
		lost[line] = b.random.Float64() < chance
		return oneIf(!lost[line])
	}
}

func TestLossIsFoundAndItsRepairSeen(t *testing.T) {
	for share, windows := range map[float64]int{0.15: 30, 0.3: 10, 0.5: 5, 1: 1} {
		b := newProbes(t, 30)
		healthy := b.losing(0.002)
		b.quiet(1, healthy)
		lossy := with(b.losing(share), healthy)
		b.within(windows, lossy)
		if b.alert = 1e-9; b.alertsOf(200, lossy) < 180 {
			t.Errorf("a loss of %g does not stay alerting", share)
		}
		b.alertsOf(windows, healthy)
		b.quiet(200, healthy)
	}
}

func TestLossyLinesDeafenNoOther(t *testing.T) {
	b := newProbes(t, 90)
	bursts := b.gilbert(0.04, 0.8)
	crowded := func(line, second int) float64 {
		switch line % 6 {
		case 1:
			return b.losing(0.3)(line, second)
		case 2:
			return bursts(line, second)
		}
		return b.losing(0.002)(line, second)
	}
	b.alertsOf(300, crowded)
	b.alerting(5, with(constant(0), crowded))
}

func TestEachOutageOfAFlappingLineAlertsAndEnds(t *testing.T) {
	b := newProbes(t, 5)
	b.quiet(1, constant(1))
	// From the second outage of a series, the line is blind between them.
	for _, up := range []struct{ blind, healthy int }{{0, 1}, {1, 1}, {3, 0}, {10, 0}, {31, 69}, {0, 1}, {1, 30}} {
		b.alerting(1, with(constant(0), constant(1)))
		b.blind(up.blind, constant(1))
		b.sighted(up.healthy, constant(1))
	}
	across := 10*b.window + 5
	s := func(_, second int) float64 { return oneIf(second < across || second >= across+10) }
	b.within(2, s)
	b.sighted(5, s)
}

func TestALineThatNeverAnsweredIsBlindAndItsRepairNoFault(t *testing.T) {
	b := newProbes(t, 1)
	delay, _ := b.Metric("reply_level")
	step := func(run func(int, signal), windows int, answers, level float64) {
		run(windows, func(line, second int) float64 {
			b.Observe(line, delay, timeOf(second), level+b.random.NormFloat64())
			return answers
		})
	}
	step(b.blind, 100, 0, 5000)
	step(b.blind, 1, 1, 30)
	step(b.sighted, 100, 1, 30)
	step(b.alerting, 3, 0, 30)
}

// The law is loose here, so that its tail can be counted. The line is as bad as it allows.
func TestCountsAreValidAtTheEdgeOfTheLaw(t *testing.T) {
	const windows = 300_000
	for _, null := range []law{{0.01, 0.01, 0.03}, {0.05, 0.05, 0.5}, {0.02, 0.2, 0.8}} {
		b, under := newBench(t, 0, Config{}), map[float64]float64{1e-1: 0, 1e-2: 0, 1e-3: 0, 1e-4: 0}
		var c, truth count
		badness := make([]float64, 5)
		for range windows {
			for i := range badness {
				badness[i] = b.chance(null[truth.state()], 1)
				truth.follow(badness[i])
			}
			p := c.test(badness, 0, func() law { return null })
			for level := range under {
				under[level] += oneIf(p <= level)
			}
		}
		for level, got := range under {
			if allowed := level * windows; got > allowed+3*math.Sqrt(allowed) || got < allowed/100 {
				t.Errorf("%v: %g p-values are at most %g, where %g may be", null, got, level, allowed)
			}
		}
	}
}

func TestBurstsThatMostLinesHaveAreNoiseAndAreNamed(t *testing.T) {
	b := newProbes(t, 500)
	bursty := b.gilbert(0.002, 0.6)
	b.alertsOf(2, bursty)
	b.quiet(500, bursty)
	if warnings := b.Warnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "probe_success") || len(b.Warnings()) > 0 {
		t.Errorf("want one warning, once: got %q", warnings)
	}
	b.within(9, with(constant(0), bursty))
}

func TestALimitNeedsNoWarmUpAndSaysWhy(t *testing.T) {
	config, err := ParseConfig([]byte("metrics: {value: {kind: gauge, bad: low, limit: 3}}"))
	if err != nil {
		t.Fatal(err)
	}
	b := newBench(t, 2, config)
	b.alerting(100, with(constant(2.5), constant(3)))
	if why := b.Why(0); len(why) != 1 || why[0] != (Baseline{Metric: "value", Now: 2.5, Usual: 3, Alerting: true}) {
		t.Errorf("it alerts because of %+v", why)
	}
	if why := b.Why(1); why != nil {
		t.Errorf("a line at its limit is explained by %+v", why)
	}
	b.quiet(100, constant(3))
}

func TestWhyGivesTheValueAndTheBaseline(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.quiet(50, b.noisy)
	for second := 10 * b.window; second < 10*b.window+10; second++ {
		b.Observe(0, 0, timeOf(second), 40)
	}
	b.Seal(int64(firstTest + b.window))
	if why := b.Why(0)[0]; math.Abs(why.Now-40) > 0.01 || math.Abs(why.Usual-100) > 1 || !why.Alerting {
		t.Errorf("got %+v, want 40 where 100 is usual", why)
	}
}

func TestALinkThatGoesDownAlertsAtItsFirstPoll(t *testing.T) {
	for name, down := range map[string]float64{"ifOperStatus": 2, "link_up": 0, "node_network_carrier": 0} {
		b := newBench(t, 1, Config{})
		b.metric = name
		b.blind(3, polled(constant(down)))
		b.next(polled(constant(1)))
		b.sighted(1, polled(constant(1)))
		b.alerting(3, polled(constant(down)))
		b.sighted(3, polled(constant(1)))
	}
}

func TestABusyProberIsNoFaultOfItsLines(t *testing.T) {
	b := newBench(t, 40, Config{})
	b.metric = probeDuration
	s := func(int, int) float64 { return 0.03 + 0.0002*b.random.NormFloat64() }
	b.quiet(100, s)
	b.quiet(100, with(plus(s, 0.008), s))
	b.alerting(3, with(plus(s, 0.2), s))
}

// After a crash, or a gap in the feed, the line may have been dead for long.
func TestALineThatIsDeadAfterAGapIsNeverCalledHealthy(t *testing.T) {
	b := newProbes(t, 2)
	b.sighted(20, constant(1))
	for range 3 {
		b.next(constant(noSample))
	}
	back := 10*b.window + 7
	dead := func(line, second int) float64 {
		if second < back {
			return noSample
		}
		return oneIf(line != 0)
	}
	if p := b.next(dead); !math.IsNaN(p[0]) || !(p[1] > suspectAt) {
		t.Fatalf("after three probes, the dead line has p = %g and the live one %g; want none, and healthy", p[0], p[1])
	}
	b.alerting(2, dead)
	b.sighted(5, constant(1))
	// Without a gap, a few lost probes at a window's end cost no verdict.
	last := 10*b.window + 7
	b.sighted(3, func(_, second int) float64 { return oneIf(second < last || second >= last+3) })
}

func TestANewCollectorWithholdsLossUntilItKnowsTheUsualBursts(t *testing.T) {
	b := newProbes(t, 200)
	b.sighted(1, constant(1))
	dead := with(constant(0), constant(1))
	b.blind(firstWindows-1, dead)
	b.alerting(3, dead)

	large := newProbes(t, firstProbes/10)
	large.sighted(1, constant(1))
	large.alerting(3, dead)

	stated := newBench(t, 200, Config{Others: MetricConfig{Burst: defaultBurst}})
	stated.metric = probeSuccess
	stated.sighted(1, constant(1))
	stated.alerting(3, dead)
}

// losingOf is the percentage lost of so many probes.
func (b *bench) losingOf(probes int, share float64) signal {
	return func(int, int) (percent float64) {
		for range probes {
			percent += b.chance(share, 100/float64(probes))
		}
		return percent
	}
}

func TestLightCongestionInALossRatioIsNoFault(t *testing.T) {
	b := newBench(t, 1, Config{})
	b.metric = "percent_packet_loss"
	b.quiet(100, constant(0))
	b.quiet(1, func(_, second int) float64 { return [10]float64{0, 15, 15, 20, 5, 25, 10}[second%10] })
	b.within(3, b.losingOf(20, 0.3))
}

func TestALossRatioAtSlowPollsCountsAllButALoneProbe(t *testing.T) {
	for probes, polls := range map[int]int{5: 40, 20: 10} {
		b := newBench(t, 50, Config{})
		b.metric = "percent_packet_loss"
		healthy := every(60, b.losingOf(probes, 0.01))
		b.quiet(6*300, healthy)
		b.within(6*polls, with(every(60, b.losingOf(probes, 0.3)), healthy))
	}
}

func TestAChanceLossAfterARepairDoesNotProlongTheAlert(t *testing.T) {
	b := newProbes(t, 1)
	b.within(20, func(_, second int) float64 { return oneIf(second%5 < 4) })
	b.alerting(30, func(_, second int) float64 { return oneIf(second%5 < 4) })
	b.alertsOf(3, constant(1))
	stray := 10 * b.window
	b.alertsOf(2, func(_, second int) float64 { return oneIf(second != stray) })
	b.quiet(4, constant(1))
	b.sighted(20, constant(1))
}

func TestALineThatWasDarkWhenAddedIsBlindAndItsRepairNoFault(t *testing.T) {
	for _, dark := range []float64{-40, math.Inf(-1)} {
		b := newBench(t, 1, Config{})
		b.metric = "rx_power_dbm"
		other, _ := b.Metric("tx_power_dbm")
		beside := func(s signal) signal {
			return func(line, second int) float64 {
				b.Observe(line, other, timeOf(second), 2)
				return s(line, second)
			}
		}
		b.blind(100, beside(constant(dark)))
		b.quiet(WarmUp, beside(b.light(-20)))
		b.sighted(50, beside(b.light(-20)))
		b.within(2, beside(constant(dark)))
	}
}

func TestTheReasonForPartialLossShowsTheLoss(t *testing.T) {
	b := newProbes(t, 5)
	b.quiet(20, constant(1))
	lossy, alerts := every(2, with(b.losing(0.15), constant(1))), 0
	for range 300 {
		if !(b.next(lossy)[0] <= alertAt) {
			continue
		}
		if alerts++; math.Abs(b.Why(0)[0].Now-0.8) > 0.15 {
			t.Fatalf("window %d: %+v", b.window, b.Why(0))
		}
	}
	if b.alerting(2, constant(0)); alerts < 200 || b.Why(0)[0].Now != 0 {
		t.Errorf("%d windows alerted, and a dead line has the reason %+v", alerts, b.Why(0))
	}
}

func TestStrayLossesAfterARepairDoNotBringTheAlertBack(t *testing.T) {
	b := newProbes(t, 20)
	b.quiet(60, constant(1))
	b.alertsOf(60, with(b.losing(0.2), constant(1)))
	repair := 10 * b.window
	strays := with(func(_, second int) float64 { return oneIf(!slices.Contains([]int{30, 130, 380, 900}, second-repair)) }, constant(1))
	b.alertsOf(6, strays)
	b.quiet(3, strays)
	b.sighted(100, strays)
}

func TestALinesFirstLightStartsItsOtherBaselinesAfresh(t *testing.T) {
	for _, early := range []int{0, 3} { // Windows by which the laser is on before light is received.
		b := newBench(t, 1, Config{})
		b.metric = "rx_power_dbm"
		laser, _ := b.Metric("tx_power_dbm")
		heat, _ := b.Metric("laser_temperature")
		s := func(line, second int) float64 {
			on, lit := oneIf(second >= 600-10*early), oneIf(second >= 600)
			b.Observe(line, laser, timeOf(second), noLight+on*(42.5+0.1*b.random.NormFloat64()))
			b.Observe(line, heat, timeOf(second), 15+lit*(30+0.1*b.random.NormFloat64()))
			return noLight + lit*(20+0.1*b.random.NormFloat64())
		}
		b.blind(60, s)
		b.quiet(WarmUp+5, s)
		b.sighted(50, s)
	}
}

func TestAnUnusedSignalBlindsOnlyALineWithNoSignOfLife(t *testing.T) {
	for other, live := range map[string]bool{"probe_success": true, "snr_margin_db": true, "supply_volts": false} {
		for unused, value := range map[string]float64{"snr_margin_band3_db": 0, "lane4_rx_power_dbm": noLight} {
			b := newBench(t, 4, Config{})
			b.metric = unused
			id, _ := b.Metric(other)
			s := func(line, second int) float64 {
				b.Observe(line, id, timeOf(second), 1)
				return value
			}
			if b.quiet(WarmUp, s); live && (value == 0 || other == "probe_success") {
				b.sighted(50, s)
			} else {
				b.blind(50, s)
			}
		}
	}
}

func TestSteadyLossAlertsAtAnyPaceOfPolls(t *testing.T) {
	for _, polls := range []int{10, 40, 80, 200} { // in a window
		for _, percent := range []float64{30, 50, 60, 100} {
			b := newBench(t, 5, Config{})
			id, _ := b.Metric("percent_packet_loss")
			p := 1.0
			for window := range 36 {
				for poll := range polls * 5 {
					at := timeOf(10 * window).Add(testWindow * time.Duration(poll/5) / time.Duration(polls))
					b.Observe(poll%5, id, at, percent*oneIf(poll%5 == 0 && window >= 30))
				}
				p = b.next(constant(noSample))[0]
			}
			if !(p <= clearAt) {
				t.Errorf("%g%% loss at %d polls a window has p = %g after a minute", percent, polls, p)
			}
		}
	}
}

func TestASmallNewCollectorTakesNoBurstForAFaultOnceTwoLinesHaveHadShortOnes(t *testing.T) {
	if early, late := alertsOnCommonBursts(t, 50, Config{}); early > 5 || late > 0 {
		t.Errorf("of 100,000 verdicts, %d alert before that and %d after", early, late)
	}
	if early, late := alertsOnCommonBursts(t, 50, Config{Others: MetricConfig{Burst: 4 * time.Second}}); early+late > 0 {
		t.Errorf("%d alert though the bursts' length is stated", early+late)
	}
}

func TestOnlyTwoLinesSeparateBurstsMakeADeadLineWait(t *testing.T) {
	for name, c := range map[string]struct {
		from           [3]int // the second at which each line's burst begins, or 0
		length, waited int
	}{
		"two bursts":  {[3]int{0, 400, 450}, 4, 6},
		"one burst":   {[3]int{0, 400, 0}, 4, 0},
		"one outage":  {[3]int{0, 400, 401}, 4, 0},
		"two outages": {[3]int{0, 400, 450}, 9, 0},
	} {
		t.Run(name, func(t *testing.T) {
			b, dead := newProbes(t, 3), with(constant(0), constant(1))
			b.alertsOf(50, func(line, second int) float64 {
				return oneIf(c.from[line] == 0 || second < c.from[line] || second >= c.from[line]+c.length)
			})
			b.blind(c.waited, dead)
			b.alerting(5, dead)
		})
	}
}

// So few other lines need minutes to show that bursts are usual. Nine lost probes are a dead line, which must alert.
func TestASmallNewCollectorsFirstBurstOfLossRaisesNoAlert(t *testing.T) {
	for _, lines := range []int{1, 2, 25} {
		for length := 3; length <= 8; length++ {
			for from := 30; from < 40; from++ {
				b := newProbes(t, lines)
				b.sighted(3, constant(1))
				b.alert = alertAt
				if b.alertsOf(11, with(func(_, second int) float64 { return oneIf(second < from || second >= from+length) }, constant(1))) > 0 {
					t.Errorf("%d lines: a burst of %d s from second %d alerts", lines, length, from)
				}
				b.sighted(3, constant(1))
			}
		}
	}
}

func TestASmallNewCollectorAlertsOnALineThatIsDeadForAWindow(t *testing.T) {
	b := newProbes(t, 2)
	b.sighted(3, constant(1))
	b.alerting(1, with(constant(0), constant(1)))
	b.sighted(3, constant(1))
}

// alertsOnCommonBursts counts the alerts of 20 new collectors, whose lines all lose probes in bursts of 4 s.
// One is late if two lines had each lost 3 to 6 in a row by 20 s before its window.
func alertsOnCommonBursts(t *testing.T, lines int, config Config) (early, late int) {
	for seed := range uint64(20) {
		b := newBench(t, lines, config)
		b.metric, b.random = probeSuccess, rand.New(rand.NewPCG(seed, 7))
		bursty, runs, shown, known := b.gilbert(0.002, 0.75), make([]int, lines), map[int]bool{}, math.MaxInt
		watched := func(line, second int) float64 {
			if bursty(line, second) == 0 {
				runs[line]++
				return 0
			}
			if runs[line] >= 3 && runs[line] <= 6 {
				shown[line] = true
			}
			if runs[line] = 0; len(shown) >= 2 {
				known = min(known, second+20)
			}
			return 1
		}
		for window := range 100 {
			for _, p := range b.next(watched) {
				if p <= 1e-9 && 10*window >= known {
					late++
				} else if p <= 1e-9 {
					early++
				}
			}
		}
	}
	return early, late
}

// healthyAfterEarlyLoss returns the most windows for which a dead line reads as healthy, after a twentieth of a new collector's lines lost 30%.
func healthyAfterEarlyLoss(t *testing.T, lines, poll int) (worst int) {
	for seed := range uint64(6) {
		b := newProbes(t, lines)
		b.random = rand.New(rand.NewPCG(seed, 3))
		s := every(poll, func(line, second int) float64 {
			if line%20 == 1 && second/10 < 3+line%29 {
				return 1 - b.chance(0.3, 1)
			}
			return 1
		})
		b.alertsOf(34, s)
		worst = max(worst, b.healthyOf(60, with(every(poll, constant(0)), s)))
	}
	return worst
}

func TestLossThatIsWithheldTeachesNoBursts(t *testing.T) {
	if worst := healthyAfterEarlyLoss(t, 120, 5); worst > 1 {
		t.Errorf("a dead line is healthy for %d windows", worst)
	}
}

// Lines that are faulty, and have yet to alert, look like healthy lines with bursts. Three lost polls may be chance.
func TestADeadLineIsNotHealthyForBurstsThatLossyLinesMayHaveTaught(t *testing.T) {
	for _, lines := range []int{300, 1000} {
		if worst := healthyAfterEarlyLoss(t, lines, 10); worst > 3 {
			t.Errorf("of %d lines, a dead one is healthy for %d windows", lines, worst)
		}
	}
}

// Three lines of 60 begin to lose 30% of their probes.
func TestLossThatBeginsInTheWarmUpIsFoundAboutAsSoon(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(8) {
		missed := func(onset int) int {
			b := newProbes(t, 60)
			b.random = rand.New(rand.NewPCG(1+seed, 2))
			b.alertsOf(onset, constant(1))
			return b.healthyOf(60, func(line, second int) float64 {
				if line%20 == 0 {
					return b.losing(0.3)(line, second)
				}
				return 1
			})
		}
		usually := missed(100)
		for _, onset := range []int{14, 17, 18, 19, 20} {
			if early := missed(onset); early > 2*usually {
				t.Errorf("seed %d: loss from window %d reads healthy in %d windows, against %d if it begins later", seed, onset, early, usually)
			}
		}
	}
}
