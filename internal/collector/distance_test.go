package collector

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// The old collectors were 40 ms from the line, and nobody else is left to judge it. No other line has an anchor. A new one may be 50 ms further.
func TestADelayIsJudgedWithinTheAllowanceForDistanceAndBlindBeyondIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const well, blind = `\?{0,36}\.+`, `\?+`
	rtt := gauge("rtt_ms", 40.5, 0.02)
	apart := sized(rtt, 8, anchor.Below, anchor.Above)
	for name, c := range map[string]struct {
		stored anchor.Anchor
		delays []float64
		want   []string
	}{
		"further":                            {rtt, []float64{85}, []string{well}},
		"nearer":                             {rtt, []float64{5}, []string{well}},
		"it rose unseen":                     {rtt, []float64{230, 70}, []string{blind, well}},
		"it rose, and the old ones differed": {apart, []float64{290, 50}, []string{blind, well}},
		"a fault, further":                   {blamed(rtt, 190), []float64{270, 120, 80}, []string{blind, blind, well}},
		"a fault within the allowance":       {blamed(rtt, 30), []float64{70, 42}, []string{blind, well}},
		"a fault, nearer":                    {blamed(rtt, 20), []float64{25}, []string{blind}},
		"repaired, by a move of its size":    {blamed(rtt, 60), []float64{100}, []string{blind}},
		"a fault within their difference":    {blamed(apart, 9), []float64{41}, []string{blind}},
		"a fault that dwarfs that":           {blamed(apart, 200), []float64{250, 50}, []string{blind, well}},
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				for i, delay := range c.delays { // Each follows a restart.
					b := newBenchOn(t, data, nil)
					if b.tell(troubleOf(nil, l3)); c.stored.Has(anchor.Blamed) {
						b.tell(troubleOf(l3, l3))
					}
					b.answering(c.stored)
					if wantStory(t, b.feedLevels(80, nil, levels{"rtt_ms": delay + 0.5}), 3, c.want[i]); c.want[i] == blind {
						b.wantReason("outside_anchor rtt_ms")
					}
					b.stop()
				}
			})
		})
	}
}

// Nobody has seen the fault begin. The collector is 40 ms further from the line than the old ones were.
func TestADelayThatNoDistanceExplainsAlertsUntilItsRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", gauge("rtt_ms", 40.5, 0.02))
		b.tell(troubleOf(nil, l3))
		wantStory(t, b.feedLevels(60, nil, levels{"rtt_ms": 2000.5}), 3, `\?{0,10}A+`)
		b.tell(troubleOf(l3, nil))
		wantStory(t, b.feedLevels(60, nil, levels{"rtt_ms": 500.5}), 3, `A?\?{0,2}A+`)
		wantStory(t, b.feedLevels(60, nil, levels{"rtt_ms": 80.5}), 3, `A?\?{0,36}\.+`)
	})
}

// The other lines are as far from this collector as from the old ones.
func TestAMovedLineThatAloneIsFurtherAwayIsHealthyAfterItsRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, healthy := newBenchOn(t, "", nil), levels{"snr_margin_db": 20.5, "rtt_ms": 10.5}
		old.feedLevels(60, healthy, healthy)
		old.feedLevels(10, healthy, levels{"snr_margin_db": 5.5, "rtt_ms": 10.5})
		wantStory(t, heirOf(t, old, nil).feedLevels(100, healthy, levels{"snr_margin_db": 20.5, "rtt_ms": 40.5}), 3, `\?{0,36}\.+`)
	})
}

// The fault is too young for the cluster to have stored which series it is in, and the old collectors differed on the delay.
func TestAFaultThatIsFoundAgainClearsTheOtherSeries(t *testing.T) {
	for name, c := range map[string]struct {
		fault levels
		want  string
	}{"a signal": {levels{"snr_margin_db": 5.5, "rtt_ms": 44.5}, `\?+A+`}, "the delay": {levels{"snr_margin_db": 20.5, "rtt_ms": 344.5}, `\?+`}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBenchKeeping(t, "", gauge("snr_margin_db", 20.5, 0.02), sized(gauge("rtt_ms", 40.5, 0.02), 8, anchor.Below, anchor.Above))
				b.tell(troubleOf(l3, l3))
				wantStory(t, b.feedLevels(30, nil, c.fault), 3, c.want)
				wantStory(t, b.feedLevels(60, nil, levels{"snr_margin_db": 20.5, "rtt_ms": 44.5}), 3, `A?\?{0,36}\.+`)
			})
		})
	}
}

func TestADeadLineThatComesBackSlowerIsNotHealthy(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, standIn := range []levels{{"probe_success": 0}, {"probe_success": 0, "rtt_ms": 5000}, {"probe_success": 0, "rtt_ms": 65535}} {
		for _, restarts := range []bool{false, true} {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				var b *bench
				for _, step := range []struct {
					own  levels
					want string
				}{{standIn, `[?A]+A`}, {answeringIn(290), `A?\?+`}, {answeringIn(70), `\?{0,62}\.+`}} {
					if b != nil && restarts {
						b.stop()
					}
					if b == nil || restarts {
						b = newBenchOn(t, data, nil)
						b.tell(troubleOf(l3, l3))
						b.answering(blamed(worked("probe_success"), 0), sized(gauge("rtt_ms", 40.5, 0.02), 4, anchor.Below, anchor.Above))
					}
					wantStory(t, b.feedLevels(70, answeringIn(70), step.own), 3, step.want)
				}
			})
		}
	}
}

func answeringIn(ms float64) levels { return levels{"probe_success": 1, "rtt_ms": ms + 0.5} }

// The heir is as far from the line as the collector that saw it die.
func TestADeadLinesDelayOfZeroIsNotLearnt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, moves := range []bool{false, true} {
		for back, want := range map[float64]string{40: `[?A]{0,25}\.+`, 300: `[.?]{0,3}A+`} {
			synctest.Test(t, func(t *testing.T) {
				b, healthy, dead := newBenchOn(t, "", nil), answeringIn(40), levels{"probe_success": 0, "rtt_ms": 0}
				b.feedLevels(60, healthy, healthy)
				if b.feedLevels(100, healthy, dead); moves {
					b = successorOf(t, b)
					b.tell(troubleOf(l3, nil))
				}
				wantStory(t, b.feedLevels(100, healthy, dead), 3, `\?*A+`)
				wantStory(t, b.feedLevels(100, healthy, answeringIn(back)), 3, want)
			})
		}
	}
}

// Its probe is polled in every third window, and it has a second one that never works.
func TestADelayOfZeroCountsWhileAnyProbeAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, own := newBenchOn(t, "", nil), 0.0
		model := func(line string, window int64) levels {
			all := levels{"rtt_ms": map[bool]float64{true: own, false: 40.5}[line == "L3"], "tcp_success": 0}
			if window%3 == 0 {
				all["probe_success"] = 1
			}
			return all
		}
		b.feedModel(60, model)
		own = 300.5
		wantStory(t, b.feedModel(30, model), 3, `.{3}A+`)
	})
}

func TestADelayThatHasAlwaysRoundedToZeroAlertsWhenItRises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, others := newBenchOn(t, "", nil), answeringIn(40)
		b.feedLevels(60, others, levels{"probe_success": 1, "rtt_ms": 0})
		wantStory(t, b.feedLevels(30, others, answeringIn(300)), 3, `.{3}A+`)
	})
}

func TestADeadLinesErrorsKeepTheirLevelThroughAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy, dead := newBenchOn(t, "", nil), levels{"ifOperStatus": 1, "crc_errors_rate": 20.5}, levels{"ifOperStatus": 2, "crc_errors_rate": 0}
		b.feedLevels(60, healthy, healthy)
		b.feedLevels(100, healthy, dead)
		b = heirOf(t, b, nil)
		wantStory(t, b.feedLevels(200, healthy, dead), 3, `\?*A+`)
		wantStory(t, b.feedLevels(100, healthy, healthy), 3, `[?A]{0,25}\.+`)
	})
}

// The old collectors are dead, and had found L3 slower than its usual 85 ms. The new one measures it as they did when it was well.
// It may be repaired, or as much nearer and still faulty. So it is blind until it falls by its fault, or is accepted.
func TestAFaultyDelayThatMayHaveMovedToAShorterPathIsBlind(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 78))
			fault, further := 30+random.IntN(40), float64(random.IntN(2)*10)
			stored, usual := gauge("rtt_ms", 85.5, 0.1), rtt(85+further)
			b := newBenchKeeping(t, "", stored)
			b.tell(troubleOf(l3, l3))
			b.answering(blamed(stored, float32(fault)))
			wantStory(t, b.feedLevels(80, usual, usual), 3, `\?+`)
			after := rtt(85 + further - float64(fault))
			if seed%2 == 0 {
				b.assign(acceptingL3())
				after = usual
			}
			wantStory(t, b.feedLevels(80, usual, after), 3, `\?{0,45}\.+`)
		})
	}
}

// No path is shorter by more than its length, and a collector that has only lost its disk has the same path.
func TestADelayThatIsBackAtItsAnchorIsRepairedIfNoPathCouldHideItsFault(t *testing.T) {
	type history struct {
		fault    float32
		familiar bool
	}
	eachCase(t, map[string]history{"a large fault": {fault: 100}, "a lost disk": {45, true}}, func(t *testing.T, _ string, h history) {
		stored := gauge("rtt_ms", 85.5, 0.1)
		b := newBenchKeeping(t, "", stored)
		b.cluster.familiar = h.familiar
		b.tell(troubleOf(l3, l3))
		b.answering(blamed(stored, h.fault))
		wantStory(t, b.feedLevels(80, rtt(85), rtt(85)), 3, `\?{0,45}\.+`)
	})
}
