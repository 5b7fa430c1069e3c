package collector

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/anchor"
)

// A powerCut is met by a collector that has its lines' anchors, and no baselines. The first lines are off, and L3 comes back with less light.
type powerCut struct {
	lines int
	// The collector has had the lines for before windows when it begins, and it lasts for so many.
	before, lasts int
	// dark is the light of an off line, or nil if that is left out of the poll.
	dark                          levels
	evacuated, restarts, isPinged bool
	// newsLag is for how many windows after their return the cluster's news is still of their time off.
	newsLag int
}

const (
	phaseMetric, lightMetric = "zxAnGponSrvOnuPhaseStatus", "rx_power_dbm"
	workingPhase, offPhase   = 4, 5
)

func (c powerCut) anchors() []anchor.Anchor {
	stored := []anchor.Anchor{worked(phaseMetric), gauge(lightMetric, -20.5, 0.02)}
	if c.isPinged {
		stored = append(stored, worked("probe_success"))
	}
	if c.evacuated {
		return evacuated(stored...)
	}
	return stored
}

// poll returns a model in which the power is on or off, and L3 has some light while it is on.
func (c powerCut) poll(isOn bool, light float64) func(string, int64) levels {
	return func(line string, _ int64) levels {
		number, _ := strconv.Atoi(line[1:])
		row, answers := levels{phaseMetric: workingPhase, lightMetric: pick(line == "L3", light, -20.5)}, 1.0
		if !isOn && number < c.lines {
			row, answers = levels{phaseMetric: offPhase}, 0
			maps.Copy(row, c.dark)
		}
		if c.isPinged {
			row["probe_success"] = answers
		}
		return row
	}
}

// The cluster's news has an off line as neither faulty nor blind, just as it has one that the others see well.
func TestAPowerCutVouchesForNoLine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 78))
		c := powerCut{
			lines: pick(random.IntN(2) == 0, 5, 16), before: random.IntN(2) * random.IntN(6), lasts: 40 + random.IntN(40), newsLag: random.IntN(4),
			dark:      []levels{nil, {lightMetric: -40}, {lightMetric: 0}}[random.IntN(3)],
			evacuated: random.IntN(2) == 0, restarts: random.IntN(3) == 0, isPinged: random.IntN(2) == 0,
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			t.Logf("%+v", c)
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				b := newBenchKeeping(t, data, c.anchors()...)
				b.feedModel(c.before, c.poll(true, -20.5))
				b.feedModel(c.lasts, c.poll(false, -20.5))
				if c.restarts {
					b.stop()
					b = newBenchKeeping(t, data, c.anchors()...)
					b.feedModel(c.lasts, c.poll(false, -20.5))
				}
				back := b.feedModel(c.newsLag, c.poll(true, -28.5))
				b.tell(troubleOf(nil, l3))
				back = slices.Concat(back, b.feedModel(50, c.poll(true, -28.5)))
				wantStory(t, back, 3, pick(c.evacuated, `\?+A*`, `\?{0,6}\.?[?A]{0,4}A+`))
				wantStory(t, back, 2, pick(c.evacuated, `\?{0,25}\.+`, `\?{0,4}\.+`))
			})
		})
	}
}

// The others know that the lines are off. This collector's poller has yet to bring their states.
func TestDarkLightsAreNoSignOfOtherUnits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := powerCut{lines: 16}
		b := newBenchKeeping(t, "", c.anchors()...)
		b.feedLevels(60, levels{lightMetric: -40}, levels{lightMetric: -40})
		b.tell(troubleOf(nil, l3))
		wantStory(t, b.feedModel(50, c.poll(true, -28.5)), 3, `[?A]+A`)
	})
}

// Its level is left out of the polls while it is off. That is no sign that the line has lost the series for good.
func TestASeriesThatStopsWithItsLinesPowerKeepsItsAnchor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBenchOn(t, "", nil)
		b.feedLevels(40, nil, levels{phaseMetric: workingPhase, "level": 20.5})
		b.feedLevels(20, nil, levels{phaseMetric: offPhase})
		offered := b.offered(3)
		at := slices.IndexFunc(offered, func(a anchor.Anchor) bool { return a.Metric == "level" })
		if at < 0 || offered[at].Has(anchor.Stopped) {
			t.Errorf("a series that stopped with its line's power is offered as one that it can do without: %+v", offered)
		}
	})
}
