package detect

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// caches are counters that are refreshed once in so many seconds. Line 0's counts nothing while it is stopped.
type caches struct {
	every   int
	stopped bool
	fallen  bool // to a tenth
	totals  [20]float64
	shown   [20]float64
}

func (c *caches) polled(b *bench, seconds int) signal {
	return func(line, second int) float64 {
		c.totals[line] += math.Round(1e6+1e5*b.random.NormFloat64()) * oneIf(line > 0 || !c.stopped) / (1 + 9*oneIf(line == 0 && c.fallen))
		if (second+7*line)%c.every == 0 {
			c.shown[line] = c.totals[line]
		}
		return every(seconds, constant(c.shown[line]))(line, second)
	}
}

func newCaches(t *testing.T, config Config, cache, poll int) (*bench, *caches, signal) {
	b, c := newBench(t, 20, config), &caches{every: cache}
	b.metric = "ifHCInOctets"
	s := c.polled(b, poll)
	b.quiet(400, s)
	return b, c, s
}

func TestACachedCounterThatStopsAlertsUntilItMovesAgain(t *testing.T) {
	for _, pace := range [][2]int{{15, 1}, {15, 10}, {30, 5}, {30, 10}, {60, 10}, {60, 30}} {
		cache := pace[0]
		b, c, s := newCaches(t, Config{AcceptAfter: time.Minute}, cache, pace[1])
		for range 2 {
			c.stopped = true
			b.within(2*cache, s)
			b.alerting(100, s)
			if why := b.Why(0)[0]; why.Now != 0 || math.Abs(why.Usual-1e6) > 1e5 {
				t.Errorf("%v: the reason is %+v", pace, why)
			}
			c.stopped = false
			b.alertsOf(2+cache/5+backAfter*pace[1]/10, s)
			b.sighted(20, s)
		}
	}
}

func TestACachedCountersStopOutlivesARestartAndAMove(t *testing.T) {
	b, c, s := newCaches(t, Config{}, 30, 10)
	c.stopped = true
	b.within(60, s)
	var saved bytes.Buffer
	if err := b.Save(&saved); err != nil {
		t.Fatal(err)
	}
	b.Detector = New(Config{}, testWindow)
	if err := b.Load(saved.Bytes()); err != nil {
		t.Fatal(err)
	}
	b.alerting(10, s)

	old := b.Detector
	b.Detector = New(Config{}, testWindow)
	b.SetLines(old.Lines())
	b.alertsOf(WarmUp+5, s)
	b.Inherit(0, old.Baselines(0)[0])
	b.alerting(100, s)
	c.stopped = false
	b.alertsOf(8, s)
	b.sighted(100, s)
}

func TestAStoppedCacheCanBeAccepted(t *testing.T) {
	b, c, s := newCaches(t, Config{}, 30, 10)
	c.stopped = true
	b.within(60, s)
	b.Accept(0)
	b.quiet(200, s)
}

func TestACacheThatGrowsLongerIsLearnt(t *testing.T) {
	b, c, s := newCaches(t, Config{}, 30, 10)
	c.every = 600
	b.alertsOf(600, s)
	for range 200 {
		if b.next(s)[0] <= alertAt {
			t.Fatalf("window %d: it alerts", b.window)
		}
	}
}

func TestACounterThatLeapsAtRandomHasNoBeat(t *testing.T) {
	lengthy.Test(t)
	b := newBench(t, 200, Config{})
	b.metric = "ifHCInOctets"
	b.quiet(2000, polled(running(func(line, _ int) float64 { return b.chance(0.05+0.1*float64(line%8), 1500) })))
}

func TestACacheWithSomeJitterHasABeat(t *testing.T) {
	b, stopped := newBench(t, 20, Config{}), false
	b.metric, b.alert = "ifHCInOctets", alertAt
	s := polled(running(func(line, second int) float64 {
		poll := second / 10 % 18 // It leaps after 5, 7 and 6 polls.
		return 1e6 * oneIf((poll == 0 || poll == 5 || poll == 12) && (!stopped || line > 0))
	}))
	b.quiet(400, s)
	stopped = true
	b.within(80, s)
}

// healthyAfterAFallAmidStalePolls counts those of 70 windows in which traffic at a tenth reads as healthy.
// One poll in so many is stale, on that line or on all, and the next makes up for it.
func healthyAfterAFallAmidStalePolls(t *testing.T, each int, everywhere bool) int {
	b, times, shown := newBench(t, 20, Config{}), 1.0, make([]float64, 20)
	b.metric = "ifHCInOctets"
	total := running(func(line, _ int) float64 {
		return math.Round((1e6 + 3e4*b.random.NormFloat64()) * (1 + (times-1)*oneIf(line == 0)))
	})
	s := polled(func(line, second int) float64 {
		if now := total(line, second); (second/10+line+2)%each != 0 || line > 0 && !everywhere {
			shown[line] = now
		}
		return shown[line]
	})
	b.quiet(70, s)
	times = 0.1
	healthy := b.healthyOf(70, s)
	times = 1
	b.alertsOf(10, s)
	b.quiet(50, s)
	return healthy
}

func TestAFallOfTrafficAmidStalePollsAlerts(t *testing.T) {
	for _, each := range []int{5, 10} {
		if healthy := healthyAfterAFallAmidStalePolls(t, each, false); healthy > 10 {
			t.Errorf("with one stale poll in %d, %d of 70 windows are healthy", each, healthy)
		}
	}
	if healthy := healthyAfterAFallAmidStalePolls(t, 10, true); healthy > 20 {
		t.Errorf("with stale polls on every line, %d of 70 windows are healthy", healthy)
	}
}

func TestAFallOfTrafficAmidManyStalePollsAlerts(t *testing.T) {
	if healthy := healthyAfterAFallAmidStalePolls(t, 3, true); healthy > 10 {
		t.Errorf("%d of 70 windows are healthy after the traffic fell to a tenth", healthy)
	}
}

func TestAFallOfACachedCounterAlertsHoweverItIsPolled(t *testing.T) {
	for _, pace := range [][2]int{{3, 1}, {11, 10}, {12, 10}, {15, 10}, {25, 10}, {35, 10}, {30, 5}, {60, 10}, {45, 30}} {
		t.Run(fmt.Sprint(pace), func(t *testing.T) {
			b, c, s := newCaches(t, Config{}, pace[0], pace[1])
			c.fallen = true
			b.within(30, s)
			b.alerting(100, s)
			c.fallen = false
			b.alertsOf(30, s)
			b.sighted(100, s)
		})
	}
}

func TestOnlyARiseThatMakesUpForStalePollsIsSpreadOverThem(t *testing.T) {
	for name, c := range map[string]struct {
		rises []float64
		last  float64
	}{
		"one stale poll":     {[]float64{1000, 1000, 1000, 0, 2000}, 1000},
		"two":                {[]float64{1000, 1000, 1000, 0, 0, 3000}, 1000},
		"an outage":          {[]float64{1000, 1000, 1000, 0, 0, 1000}, 1000},
		"a slow cache":       {[]float64{0, 0, 3000, 0, 0, 3000, 0, 0, 3000, 0, 0}, 1000},
		"a count of the few": {[]float64{2, 2, 2, 0, 4}, 4},
	} {
		var s span
		rate := 0.0
		for _, rise := range c.rises {
			got, ended := s.take(rise, 1e9, pace{poll: 1e9})
			if !ended && rise > 0 && name != "a slow cache" { // One more poll completes the span.
				got, ended = s.take(1000, 1e9, pace{poll: 1e9})
			}
			if ended {
				rate = got.perSecond
			}
		}
		if rate != c.last {
			t.Errorf("%s: the last rate is %g, want %g", name, rate, c.last)
		}
	}
}

// Each one passed for a fault that comes and goes, so the line's successors were blind in those polls for good.
func TestAStalePollIsNoDepartureFromAnInheritedBaseline(t *testing.T) {
	b, total, shown, stopped := newBench(t, 1, Config{}), 1e9, 0.0, false
	b.metric = "ifHCInOctets"
	s := polled(func(_, second int) float64 {
		if total += 1e6 * oneIf(!stopped); second/10%4 != 2 {
			shown = total
		}
		return shown
	})
	b.next(s)
	b.Inherit(0, Baseline{Metric: b.metric, Usual: 1e5, Noise: 3e3, Reading: asCounter})
	b.quiet(5, s)
	b.sighted(60, s)
	stopped = true
	b.within(30, s)
}

// The files were saved by 0.4.0 after 470 windows, with four lines. Line 0's counter had stopped.
func TestACachedCountersStopOutlivesAnUpgrade(t *testing.T) {
	for cache, poll := range map[int]int{30: 10, 5: 1} {
		b, c := newBench(t, 0, Config{}), &caches{every: cache, stopped: true}
		if err := b.Load(must.Get(os.ReadFile(fmt.Sprintf("testdata/0.4.0-cache-%ds.baselines", cache)))); err != nil {
			t.Fatal(err)
		}
		b.window, b.metric = 470, "ifHCInOctets"
		for line, s := range b.metrics[0].series.all {
			c.shown[line] = s.Reader.LastValue
			c.totals[line] = c.shown[line] + 1e6*float64((4699+7*line)%cache)*oneIf(line > 0)
		}
		s := c.polled(b, poll)
		for window := range 100 {
			if p := b.next(s); !(p[0] <= clearAt && slices.Min(p[1:]) > suspectAt) {
				t.Fatalf("a cache of %d s, window %d: got %v", cache, window, p)
			}
		}
		c.stopped = false
		b.alertsOf(10, s)
		b.sighted(100, s)
	}
}

func TestAStatedSpanEvensOutACounter(t *testing.T) {
	b, times := newBench(t, 20, Config{Others: MetricConfig{Kind: Counter, Bad: Low, Tolerance: Tolerance{Stated: true, Size: 20, Percent: true}, Span: time.Minute}}), 1.0
	s := running(func(line, _ int) float64 { return b.poisson(10 * (1 + (times-1)*oneIf(line == 0))) })
	b.quiet(400, s)
	times = 0.6
	b.within(30, s)
	b.alerting(100, s)
}

func TestACounterThatRestartsBetweenAnyTwoPollsIsTested(t *testing.T) {
	b, errors := newBench(t, 20, Config{}), 30.0
	b.metric = "xdsl2PMChCurr15MCodingViolations"
	s := every(900, func(line, _ int) float64 { return b.poisson(30 + (errors-30)*oneIf(line == 0)) })
	b.quiet(90*40, s)
	b.sighted(90, s)
	errors = 1800
	b.within(90*4, s)
}
