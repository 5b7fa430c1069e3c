package detect

import (
	"bytes"
	"math"
	"testing"
	"time"
)

// caches are counters that are refreshed once in so many seconds. Line 0's counts nothing while it is stopped.
type caches struct {
	every   int
	stopped bool
	totals  [20]float64
	shown   [20]float64
}

func (c *caches) polled(b *bench, seconds int) signal {
	return func(line, second int) float64 {
		c.totals[line] += math.Round(1e6+1e5*b.random.NormFloat64()) * oneIf(line > 0 || !c.stopped)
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
		if b.next(s); b.metrics[0].series[0].stalled() {
			t.Fatalf("window %d: it has stalled", b.window)
		}
	}
}

func TestACounterThatLeapsAtRandomHasNoBeat(t *testing.T) {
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
