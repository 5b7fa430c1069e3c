package anchors_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// levels gives a line's metrics in one window.
type levels func(line string, window int64) map[string]float64

// polled returns a model that polls once a window. Values that are not whole numbers get some noise.
func (c *carrier) polled(of levels) func(*detect.Detector, []string, int64, *rand.Rand) {
	return func(d *detect.Detector, lines []string, window int64, random *rand.Rand) {
		c.probe(d, lines, window, random)
		for position, line := range lines {
			for name, value := range of(line, window) {
				if value != math.Trunc(value) {
					value += 0.05 * random.NormFloat64()
				}
				if metric, tested := d.Metric(name); tested {
					d.Observe(position, metric, c.Schedule.Start(window), value)
				}
			}
		}
	}
}

// onPolled runs collectors with no config, until the cluster has the lines' anchors.
func onPolled(t *testing.T, config simcluster.Config, of levels, test func(*carrier)) {
	onCarrier(t, config, oneMetric, 1, 0, func(c *carrier) {
		c.forget(config.Lines)
		c.faulty, c.config, c.model = nil, detect.Config{}, c.polled(of)
		c.probed.Store(true)
		c.restart(c.CollectorNames()...)
		c.skip(50)
		test(c)
	})
}

// restart starts some collectors again with no baselines.
func (c *carrier) restart(names ...string) {
	for _, name := range names {
		c.stops[name]()
		c.start(name)
	}
}

// stories reads so many windows. Each line gets a letter for each: A alerts, ? is blind, and a dot reads as healthy.
func (c *carrier) stories(windows int, lines ...string) map[string]string {
	all := map[string]string{}
	for range windows {
		alerts, blind := c.next()
		for _, line := range lines {
			switch {
			case slices.Contains(alerts, line):
				all[line] += "A"
			case slices.Contains(blind, line):
				all[line] += "?"
			default:
				all[line] += "."
			}
		}
	}
	return all
}

func (c *carrier) wantStories(windows int, patterns map[string]string) {
	c.t.Helper()
	var lines []string
	for line := range patterns {
		lines = append(lines, line)
	}
	for line, story := range c.stories(windows, lines...) {
		if !regexp.MustCompile("^(" + patterns[line] + ")$").MatchString(story) {
			c.t.Errorf("%s reads %s, not %s", line, story, patterns[line])
		}
	}
}

// signals has the lines whose signal is not the usual 20.5 dB.
type signals struct{ sync.Map }

func (s *signals) levels(line string, _ int64) map[string]float64 {
	snr, _ := s.LoadOrStore(line, 20.5)
	return map[string]float64{"snr_margin_db": snr.(float64), "rtt_ms": 10.5}
}

// A young test needs 8 samples or more, by their noise, to call a fault clear. These tests allow a fault to be blind for 24 windows.
var three = simcluster.Config{Lines: 20, Collectors: 3}

func TestAFaultThatBeginsWhileALineIsRelearntAlerts(t *testing.T) {
	lengthy.Test(t)
	for _, wiped := range []int{2, 3} {
		t.Run(fmt.Sprint(wiped), func(t *testing.T) {
			var snr signals
			onPolled(t, three, snr.levels, func(c *carrier) {
				want := map[string]string{"line-19": `\.+`}
				c.restart(c.CollectorNames()[:wiped]...)
				for id := range 16 { // One falls in each window of the warm-up.
					line := fmt.Sprint("line-", id)
					snr.Store(line, 8.5)
					want[line] = `\.{0,2}\?{0,24}A+`
					c.skip(1)
				}
				c.wantStories(80, want)
				snr.Clear()
				for line := range want {
					want[line] = `.{3}\.+`
				}
				c.wantStories(40, want)
			})
		})
	}
}

func TestADelayThatRisesWhileALineIsRelearntAlerts(t *testing.T) {
	lengthy.Test(t)
	var risen atomic.Bool
	onPolled(t, three, func(line string, _ int64) map[string]float64 {
		return map[string]float64{"rtt_ms": map[bool]float64{false: 10.5, true: 200.5}[line == "line-3" && risen.Load()]}
	}, func(c *carrier) {
		c.stopAll()
		risen.Store(true)
		c.restart(c.CollectorNames()...)
		c.skip(1)
		c.wantStories(60, map[string]string{"line-3": `\?{0,24}A+`, "line-4": `\.+`})
	})
}

func TestAnAcceptedLevelOutlivesTheLossOfEveryBaseline(t *testing.T) {
	lengthy.Test(t)
	var snr signals
	onPolled(t, three, snr.levels, func(c *carrier) {
		snr.Store("line-3", 8.5)
		c.wantStories(10, map[string]string{"line-3": `\.{0,3}A+`})
		must.Do(c.operator.Accept(c.t.Context(), client.Acceptance{Lines: []string{"line-3"}}))
		c.skip(3)
		c.restart(c.CollectorNames()...)
		c.wantStories(60, map[string]string{"line-3": `[.?]{36}\.+`})
	})
}

// Neither fault lasts long enough to be explained, and both have relapsed.
func TestAFaultWhoseBaselinesAreLostIsJudgedByItsAnchor(t *testing.T) {
	lengthy.Test(t)
	var snr signals
	var shorter atomic.Bool
	onPolled(t, three, func(line string, window int64) map[string]float64 {
		all := snr.levels(line, window)
		if shorter.Load() && line == "line-1" {
			all["rtt_ms"] = 5.5
		}
		return all
	}, func(c *carrier) {
		snr.Store("line-9", 8.5) // A healthy line has the faults' level.
		c.skip(10)
		must.Do(c.operator.Accept(c.t.Context(), client.Acceptance{Lines: []string{"line-9"}}))
		c.skip(40)
		for _, level := range []float64{8.5, 20.5, 8.5} {
			snr.Store("line-1", level)
			snr.Store("line-2", level)
			c.skip(2)
		}
		snr.Delete("line-2")
		c.restart(c.CollectorNames()...)
		c.skip(1)
		c.wantStories(60, map[string]string{"line-1": `\?{0,24}A+`, "line-2": `\?+\.+`})
		shorter.Store(true)
		c.wantStories(60, map[string]string{"line-1": `A+`, "line-2": `\.+`})
	})
}

// The old collectors are some way apart.
func TestADelayIsRepairedAfterAMoveFromCollectorsAtManyDistances(t *testing.T) {
	lengthy.Test(t)
	for name, story := range map[string]struct {
		apart, heirs float64
		metric       string
	}{"far apart": {10, 290.5, "rtt_ms"}, "near": {2, 70.5, "rtt_ms"}, "beside another fault": {2, 40.5, "snr_margin_db"}} {
		t.Run(name, func(t *testing.T) {
			var faulty atomic.Bool
			from := func(distance float64) levels {
				return func(line string, _ int64) map[string]float64 {
					all := map[string]float64{"rtt_ms": distance, "snr_margin_db": 20.5}
					if line == "line-3" && faulty.Load() {
						all[story.metric] += map[string]float64{"rtt_ms": 900, "snr_margin_db": -12}[story.metric]
					}
					return all
				}
			}
			onCarrier(t, three, oneMetric, 1, 0, func(c *carrier) {
				c.forget(three.Lines)
				c.faulty, c.config = nil, detect.Config{}
				var change client.ChangeRequest
				for i, name := range c.CollectorNames() {
					c.model = c.polled(from(10.5 + story.apart*float64(i)))
					c.restart(name)
					change.Enrol = append(change.Enrol, client.Enrolment{Name: name + "b", Replaces: name})
				}
				c.skip(50)
				faulty.Store(true)
				c.skip(10)
				c.faulty, c.model = []string{"line-3"}, c.polled(from(story.heirs))
				c.change(change, 300)
				faulty.Store(false)
				c.wantStories(40, map[string]string{"line-3": `.{8}\.+`, "line-4": `\.+`})
			})
		})
	}
}

// onApart runs collectors that are 10, 12 and 14 ms from the lines, until the cluster has the anchors. slower has what some lines add to that.
func onApart(t *testing.T, slower *sync.Map, test func(c *carrier, wipe func())) {
	onCarrier(t, three, oneMetric, 1, 0, func(c *carrier) {
		wipe := func() {
			for i, name := range c.CollectorNames() {
				c.model = c.polled(func(line string, _ int64) map[string]float64 {
					more, _ := slower.LoadOrStore(line, 0.0)
					return map[string]float64{"snr_margin_db": 20.5, "rtt_ms": 10.5 + 2*float64(i) + more.(float64)}
				})
				c.restart(name)
			}
		}
		c.forget(three.Lines)
		c.faulty, c.config = nil, detect.Config{}
		wipe()
		c.skip(50)
		test(c, wipe)
	})
}

// Two lines have faults in their delays, and one is repaired unseen.
func TestLinesAreWellAfterLostDisksThoughTheirCollectorsAreAFewMillisecondsApart(t *testing.T) {
	lengthy.Test(t)
	var slower sync.Map
	onApart(t, &slower, func(c *carrier, wipe func()) {
		slower.Store("line-1", 100.0)
		slower.Store("line-2", 100.0)
		c.skip(20)
		slower.Delete("line-1")
		wipe()
		c.skip(1)
		c.wantStories(70, map[string]string{"line-1": `\?+\.+`, "line-2": `\?{0,24}A+`, "line-5": `\?*\.+`})
	})
}

// The first line's fault comes and goes, and the next two are within the allowance for distance.
func TestCollectorsThatDifferOnADelaySeeItsRepairAfterLostDisks(t *testing.T) {
	lengthy.Test(t)
	var slower sync.Map
	onApart(t, &slower, func(c *carrier, wipe func()) {
		slower.Store("line-2", 40.0)
		slower.Store("line-3", 40.0)
		c.skip(40)
		for _, more := range []float64{200, 0, 200} {
			slower.Store("line-1", more)
			c.skip(2)
		}
		slower.Delete("line-1")
		slower.Delete("line-2")
		slower.Store("line-4", 200.0) // These two begin unseen.
		slower.Store("line-6", 20.0)
		wipe()
		c.skip(1)
		const recovers, alerts = `\?+\.+`, `\?{0,24}A+`
		c.wantStories(70, map[string]string{"line-1": recovers, "line-2": recovers, "line-3": alerts, "line-4": alerts, "line-6": alerts, "line-5": `\?*\.+`})
		slower.Clear()
		c.wantStories(20, map[string]string{"line-3": `.{8}\.+`, "line-4": `.{8}\.+`, "line-6": `.{8}\.+`})
	})
}

// An undeclared metric may depend on who measures it, so only the collectors that measured its anchor can tell a fault.
func TestAnUndeclaredMetricThatChangesUnseenAlertsUnlessItsCollectorsAreNew(t *testing.T) {
	lengthy.Test(t)
	var hot sync.Map
	onPolled(t, three, func(line string, _ int64) map[string]float64 {
		level, _ := hot.LoadOrStore(line, 20.5)
		return map[string]float64{"temperature": level.(float64)}
	}, func(c *carrier) {
		loseDisks := func(line string, collectors []string) {
			c.stopAll()
			hot.Store(line, 900.5)
			c.restart(collectors...)
			c.wantStories(20, map[string]string{line: `\?{0,14}A+`, "line-9": `[?.]+`}) // While its noise only rises, it may be a counter.
			hot.Delete(line)
			c.wantStories(40, map[string]string{line: `A{0,3}\?*\.+`})
		}
		old := c.CollectorNames()
		loseDisks("line-1", old)

		c.stopAll()
		hot.Store("line-2", 900.5)
		began := c.window
		c.begin(client.ChangeRequest{Force: true, WarmUpMS: 10_000, Enrol: []client.Enrolment{{Name: "a", Replaces: old[0]}, {Name: "b", Replaces: old[1]}, {Name: "c", Replaces: old[2]}}})
		for !must.Get(c.operator.Progress(c.t.Context())).Done && !c.t.Failed() && c.window < began+400 {
			c.wantStories(10, map[string]string{"line-2": `\?+`})
		}
		c.wantStories(80, map[string]string{"line-2": `\?+`, "line-3": `\?*\.+`})
		loseDisks("line-3", []string{"a", "b", "c"})
		c.wantStories(3, map[string]string{"line-2": `\?+`})
	})
}
