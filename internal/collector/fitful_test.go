package collector

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A use gives the bytes of one line's next poll. The first polls of different lines have different numbers.
type use func(poll int, random *rand.Rand) float64

func refreshedEvery(polls int) func() use {
	return func() use {
		return func(poll int, random *rand.Rand) float64 {
			if poll%polls != 0 {
				return 0
			}
			return 1e6 * (1 + 0.05*random.NormFloat64())
		}
	}
}

func mostlyIdle() use {
	return func(_ int, random *rand.Rand) float64 {
		if random.Float64() > 0.3 {
			return 0
		}
		return 1e6 * math.Exp(random.NormFloat64())
	}
}

// zeroIn returns steady use of which one poll in so many has nothing.
func zeroIn(polls int) func() use {
	return func() use {
		return func(poll int, random *rand.Rand) float64 {
			if poll%polls == 0 {
				return 0
			}
			return 1e6 * (1 + 0.05*random.NormFloat64())
		}
	}
}

// idleAtRandom returns use of which a share of the polls has nothing.
func idleAtRandom(share float64) func() use {
	return func() use {
		return func(_ int, random *rand.Rand) float64 {
			if random.Float64() < share {
				return 0
			}
			return 1e6 * math.Exp(0.5*random.NormFloat64())
		}
	}
}

// household has a keepalive at every third poll, and a session of about 20 polls in 120.
func household() use {
	on := false
	return func(poll int, random *rand.Rand) (bytes float64) {
		if on = on != (random.Float64() < map[bool]float64{false: 0.01, true: 0.05}[on]); on {
			bytes = 1e6 * math.Exp(0.5*random.NormFloat64())
		}
		if poll%3 == 0 {
			bytes += 60
		}
		return bytes
	}
}

// using returns a model of 20 lines, each with a link and one metric of its use. That of L3 stands still while stopped is set.
func using(metric string, of func() use, stopped *bool) func(string, int64) levels {
	lines, random := names(0, 20), rand.New(rand.NewPCG(1, 1))
	uses, totals := map[string]use{}, map[string]float64{}
	for _, line := range lines {
		uses[line] = of()
	}
	return func(line string, window int64) levels {
		bytes := math.Round(uses[line](int(window)+slices.Index(lines, line), random))
		if line == "L3" && *stopped {
			bytes = 0
		}
		if metric == "throughput_bps" {
			return levels{"ifOperStatus": 1, metric: bytes}
		}
		totals[line] += bytes
		return levels{"ifOperStatus": 1, metric: 1e9 + totals[line]}
	}
}

// successorOf starts a collector whose cluster has what another offers. The lines are blind at first.
func successorOf(t *testing.T, old *bench) *bench {
	old.stop()
	b := newBenchOn(t, "", nil)
	for _, position := range old.everyLine() {
		b.store([]uint32{position}, old.offered(position))
	}
	b.tell(troubleOf(nil, b.everyLine()))
	return b
}

func TestTrafficThatOftenStandsStillIsHealthyAfterAMove(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, use := range map[string]func() use{
		"cached for two polls": refreshedEvery(2), "cached for three": refreshedEvery(3), "idle": mostlyIdle, "a household": household,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				old, model := newBenchOn(t, "", nil), using("ifHCInOctets", use, new(false))
				old.feedModel(200, model)
				b := successorOf(t, old)
				b.feedModel(60, model)
				b.tell(troubleOf(nil, nil))
				reports := b.feedModel(200, model)
				for position := range uint32(20) {
					wantStory(t, reports, position, `\.+`)
				}
			})
		})
	}
}

func TestACachedCounterThatStopsUnseenAlertsByItsAnchor(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, polls := range []int{2, 3, 6} {
		synctest.Test(t, func(t *testing.T) {
			stopped := false
			old, model := newBenchOn(t, "", nil), using("ifHCInOctets", refreshedEvery(polls), &stopped)
			old.feedModel(200, model)
			b := successorOf(t, old)
			stopped = true
			wantStory(t, b.feedModel(25*polls, model), 3, `.*A{5}`)
			stopped = false
			wantStory(t, b.feedModel(100, model), 3, `.{30}\.+`)
		})
	}
}

func TestStalePollsDoNotKeepRepairedTrafficAlerting(t *testing.T) {
	t.Parallel()
	for _, polls := range []int{4, 5} {
		synctest.Test(t, func(t *testing.T) {
			stopped := false
			b, model := newBenchOn(t, "", nil), using("ifHCInOctets", zeroIn(polls), &stopped)
			b.feedModel(300, model)
			stopped = true
			wantStory(t, b.feedModel(100, model), 3, `.{40}A+`)
			stopped = false
			wantStory(t, b.feedModel(150, model), 3, `.{80}\.+`)
		})
	}
}

// Each spell of traffic is too short to be a repair.
func TestTrafficThatKeepsStoppingIsNotTakenForStalePolls(t *testing.T) {
	t.Parallel()
	for _, spell := range [][2]int{{1, 1}, {3, 2}, {4, 4}, {3, 6}} {
		synctest.Test(t, func(t *testing.T) {
			stopped := false
			b, model := newBenchOn(t, "", nil), using("ifHCInOctets", refreshedEvery(1), &stopped)
			b.feedModel(100, model)
			var reports []wire.Report
			for i := range 30 {
				stopped = true
				reports = append(reports, b.feedModel(max(spell[1], 30*(1-i)), model)...)
				stopped = false
				reports = append(reports, b.feedModel(spell[0], model)...)
			}
			wantStory(t, reports, 3, `.{50}[A?]+`)
		})
	}
}

// A household that goes away sends the same samples: no traffic, on a link that is up. It is healthy, and may stay away for weeks.
func TestLimitTrafficThatIsOftenIdleStopsUnseen(t *testing.T) {
	t.Parallel()
	for _, moves := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			stopped := false
			b, model := newBenchOn(t, "", nil), using("ifHCInOctets", idleAtRandom(0.35), &stopped)
			if b.feedModel(300, model); moves {
				b = successorOf(t, b)
			}
			stopped = true
			got := story(b.feedModel(100, model), 3)
			if !strings.HasSuffix(got, "..........") {
				t.Errorf("traffic that has stopped reads %s", got)
			}
		})
	}
}

// Its link was down too briefly for a hand-over, and came back unseen.
func TestAnAnchorNeedsNoLevelOfIdleTrafficToShowARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, idle := newBenchOn(t, "", nil), using("ifHCInOctets", mostlyIdle, new(false))
		b.tell(troubleOf(l3, l3))
		b.answering(worked("ifOperStatus"), anchor.Anchor{Key: anchor.KeyOf("ifHCInOctets")}, gauge("snr_margin_db", 20.5, 0.02))
		wantStory(t, b.feedModel(120, func(line string, window int64) levels {
			all := idle(line, window)
			all["snr_margin_db"] = 20.5
			return all
		}), 3, `\?{0,80}\.+`)
	})
}

func leveled(anchors []anchor.Anchor) int {
	return len(slices.DeleteFunc(slices.Clone(anchors), func(a anchor.Anchor) bool { return a.Kind == anchor.NoLevel }))
}

func TestOnlyALevelThatMeansSomethingIsHandedOver(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		metric string
		use    func() use
		want   int
	}{
		"steady traffic":           {"ifHCInOctets", refreshedEvery(1), 1},
		"a gauge of idle traffic":  {"throughput_bps", mostlyIdle, 0},
		"a gauge that is always 0": {"throughput_bps", func() use { return func(int, *rand.Rand) float64 { return 0 } }, 1},
		"errors":                   {"ifInErrors", refreshedEvery(3), 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchOn(t, "", nil)
			b.feedModel(100, using(c.metric, c.use, new(false)))
			if got := b.offered(3); leveled(got) != c.want {
				t.Errorf("%s: it offers %+v", name, got)
			}
		})
	}
}

// It may count errors, whose level is all that shows a fault.
func TestASparseCountOfAnUnknownNameIsHandedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchOn(t, "", nil)
		b.feedModel(100, using("collisions", func() use {
			return func(_ int, random *rand.Rand) float64 { return float64(max(0, random.IntN(10)-6)) }
		}, new(false)))
		if got := b.offered(3); leveled(got) != 1 {
			t.Errorf("it offers %+v", got)
		}
	})
}

func TestIdleTrafficUnderAnUnknownNameIsHealthyAfterAMove(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		old, model := newBenchOn(t, "", nil), using("downstream", mostlyIdle, new(false))
		old.feedModel(200, model)
		b := successorOf(t, old)
		b.feedModel(60, model)
		b.tell(troubleOf(nil, nil))
		reports := b.feedModel(200, model)
		for position := range uint32(20) {
			wantStory(t, reports, position, `\.+`)
		}
	})
}
