package detect

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "of the property tests")
	seedCount = flag.Uint64("seeds", 40, "that each property test tries")
)

// A subject is a metric, and its levels on a line.
type subject struct {
	metric, config string
	// Worse is past the faulty level, and better past the healthy one.
	healthy, faulty, worse, better, noise float64
	counter                               bool
	// limited says that its fault is found with no baseline, so a move has nothing to hand over.
	limited bool
}

var subjects = []subject{
	{metric: "snr_margin_db", healthy: 20, faulty: 16, worse: 1, better: 25, noise: 0.2},
	{metric: "snr_margin_db", config: "metrics: {snr_margin_db: {bad: low, tolerance: 3, limit: 3}}", healthy: 30, faulty: 25, worse: 5, better: 36, noise: 0.3},
	{metric: "rx_power_dbm", healthy: -18, faulty: -25, worse: -40, better: -14, noise: 0.1},
	{metric: "attainable_kbps", healthy: 80_000, faulty: 60_000, worse: 0, better: 84_000, noise: 300},
	{metric: "probe_duration_seconds", healthy: 0.01, faulty: 0.05, worse: 0.9, better: 0.004, noise: 0.0003},
	{metric: "crc_errors_total", healthy: 20, faulty: 400, worse: 20_000, better: 3, noise: 1, counter: true},
	{metric: "ifInOctets", healthy: 1e5, faulty: 5e4, worse: 0, better: 1.05e5, noise: 1000, counter: true},
	{metric: "snr_margin_db", config: "{accept_after: 5m, metrics: {snr_margin_db: {bad: low, limit: 3}}}", healthy: 20, faulty: 2, worse: -5, better: 25, noise: 0.1, limited: true},
	{metric: "ifOperStatus", config: "accept_after: 5m", healthy: 1, faulty: 2, worse: 7, better: 1, limited: true},
	{metric: "ping_up", config: "accept_after: 5m", healthy: 1, faulty: 0, worse: 0, better: 1, limited: true},
}

// An ordeal puts line 0 of a few through all that may happen to it and its collector. Each line has a second metric, which is always well.
type ordeal struct {
	*bench
	subject
	poll     int       // seconds
	levels   []float64 // by line
	totals   []float64
	silent   bool
	answered bool
	// check is given each of line 0's verdicts.
	check func(p float64)
	story []string
}

const ordealLines = 20

func newOrdeal(t *testing.T, seed uint64) *ordeal {
	s := subjects[seed%uint64(len(subjects))]
	config, err := ParseConfig([]byte(s.config))
	if err != nil {
		t.Fatal(err)
	}
	o := &ordeal{bench: newBench(t, ordealLines, config), subject: s, totals: make([]float64, ordealLines), check: func(float64) {}}
	o.random = rand.New(rand.NewPCG(seed, 25))
	o.poll, o.bench.metric = []int{2, 5, 10, 30}[o.random.IntN(4)], s.metric
	for range ordealLines {
		o.levels = append(o.levels, s.healthy)
	}
	o.polls(60 + o.random.IntN(60))
	return o
}

func (o *ordeal) sample(line, second int) float64 {
	v := o.levels[line]
	if v != 0 && v != noLight {
		v += o.noise * o.random.NormFloat64()
	}
	if o.counter {
		o.totals[line] += math.Round(max(v, 0))
		v = o.totals[line]
	}
	if second%o.poll > 0 || o.silent && line == 0 {
		return noSample
	}
	other, _ := o.Metric("supply_volts")
	o.Observe(line, other, timeOf(second), 12+0.01*o.random.NormFloat64())
	// Line 0 has a wrong address, so its probe is there only once that is corrected, or to be unanswered just before.
	if probe, _ := o.Metric("modem_reachable"); o.answered {
		o.Observe(line, probe, timeOf(second), 1)
	}
	return v
}

// polls runs so many windows that have a poll, and returns line 0's last verdict.
func (o *ordeal) polls(count int) (p float64) {
	for range count * max(1, o.poll/10) {
		p = o.next(o.sample)[0]
		o.check(p)
	}
	return p
}

func (o *ordeal) at(level float64, polls int) {
	before := o.levels[0]
	o.levels[0] = level
	o.polls(polls)
	o.levels[0] = before
}

func (o *ordeal) gap(windows int) {
	o.silent = true
	o.polls(windows)
	o.silent = false
}

func (o *ordeal) restart() {
	data, downtime := saved(o.t.(*testing.T), o.Detector), o.random.IntN(60)
	o.Detector = New(o.Detector.config, testWindow)
	if err := o.Load(data); err != nil {
		o.t.Fatal(err)
	}
	for second := range 10 * downtime {
		for line := range o.totals {
			o.totals[line] += math.Round(o.levels[line]) + float64(second%2)
		}
	}
	o.window += downtime
}

// move gives the lines to a new collector, which has warmed up beside the old one.
func (o *ordeal) move() {
	if o.limited {
		return
	}
	old, check := o.Detector, o.check
	o.Detector, o.check = New(old.config, testWindow), func(float64) {}
	o.SetLines(old.Lines())
	o.polls(WarmUp + 15)
	for _, b := range old.Baselines(0) {
		o.Inherit(0, b)
	}
	o.polls(1)
	o.check = check
}

func (o *ordeal) flapNeighbours() {
	for range 4 {
		for _, level := range []float64{o.faulty, o.healthy} {
			for line := 1; line <= 3*ordealLines/5; line++ {
				o.levels[line] = level
			}
			o.polls(8)
		}
	}
}

func (o *ordeal) firstAnswer() {
	if probe, _ := o.Metric("modem_reachable"); !o.answered {
		o.Observe(0, probe, timeOf(10*o.window), 0)
		o.check(o.next(o.sample)[0])
		o.answered = true
	}
}

// undergo runs random events, and calls after when each is over. Swing is a level that line 0 may have for a while.
func (o *ordeal) undergo(swing float64, after func()) {
	events := []struct {
		name string
		run  func()
	}{
		{"gap", func() { o.gap(1 + o.random.IntN(80)) }},
		{"swing", func() { o.at(swing, 1+o.random.IntN(12)) }},
		{"gap and swing", func() { o.gap(30); o.at(swing, 1+o.random.IntN(12)) }},
		{"restart", o.restart},
		{"move", o.move},
		{"flapping neighbours", o.flapNeighbours},
		{"first answer", o.firstAnswer},
		{"slower polls", func() { o.poll = max(o.poll, 10) }},
	}
	for range 8 {
		event := events[o.random.IntN(len(events))]
		o.story = append(o.story, event.name)
		event.run()
		after()
	}
}

func (o *ordeal) fail(format string, args ...any) {
	o.t.Helper()
	o.t.Fatalf("%s, polled every %d s, after %q, window %d: %s", o.subject.metric, o.poll, o.story, o.window, fmt.Sprintf(format, args...))
}

// breakDown starts the fault, and waits for its alert.
func (o *ordeal) breakDown() {
	if o.random.IntN(2) == 0 {
		o.gap(40)
	}
	o.levels[0] = o.faulty
	if p := o.polls(20); !(p <= alertAt) {
		o.fail("the fault has p = %g", p)
	}
}

func eachSeed(t *testing.T, run func(o *ordeal)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) {
			t.Parallel()
			run(newOrdeal(t, *firstSeed+seed))
		})
	}
}

// settlesIn is how many polls a line may be blind for after an event.
const settlesIn = 4

func TestALastingFaultNeverReadsHealthy(t *testing.T) {
	lengthy.Test(t)
	eachSeed(t, func(o *ordeal) {
		o.breakDown()
		o.check = func(p float64) {
			if p > 10*alertAt { // The line's other tests count against it.
				o.fail("p = %g", p)
			}
		}
		o.undergo(o.worse, func() {
			if p := o.polls(settlesIn); math.IsNaN(p) {
				o.fail("it is still blind")
			}
		})
	})
}

func TestAHealthyOrRepairedLineReadsHealthy(t *testing.T) {
	lengthy.Test(t)
	eachSeed(t, func(o *ordeal) {
		if o.random.IntN(2) == 0 {
			o.breakDown()
			o.undergo(o.worse, func() { o.polls(settlesIn) })
			o.levels[0], o.story = o.healthy, append(o.story, "repair")
			o.polls(settlesIn)
		}
		o.check = func(p float64) {
			if p <= alertAt {
				o.fail("p = %g because of %+v", p, o.Why(0))
			}
		}
		o.undergo(o.better, func() {
			if p := o.polls(settlesIn); !(p > suspectAt) {
				o.fail("p = %g", p)
			}
		})
	})
}
