package collector

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A mixedFeed sends metrics of several kinds. Once it is faulty, L3 has lost signal, L4 has errors, L5 is down and L6 is slow.
type mixedFeed struct {
	*bench
	faulty         bool
	errors, octets [mixedLines]int
}

const mixedLines = 12

var mixedFaults = []uint32{3, 4, 5, 6}

func newMixedFeed(t *testing.T) *mixedFeed {
	return &mixedFeed{bench: newBenchWith(t, "", assignment(0, names(0, mixedLines)), nil)}
}

// run returns the reports of so many windows.
func (f *mixedFeed) run(windows int) []wire.Report {
	before := len(f.sent())
	for range 5 * windows {
		var rows strings.Builder
		for line := range f.errors {
			fault := func(of, size int) int {
				if f.faulty && line == of {
					return size
				}
				return 0
			}
			f.errors[line] += f.random.IntN(3) + fault(4, 5000)
			f.octets[line] += 100_000 + f.random.IntN(20_000)
			fmt.Fprintf(&rows, "m,line=L%d,card=a,site=x,agent=j snr=%.2f,crc_errors=%d,octets=%d,link_up=%d,rtt_ms=%.2f,heat=%.2f\n", line,
				30+0.3*f.random.NormFloat64()-float64(fault(3, 15)), f.errors[line], f.octets[line], 1-fault(5, 1),
				10+f.random.Float64()+float64(fault(6, 400)), 40+f.random.Float64())
		}
		f.write("%s", rows.String())
		time.Sleep(window / 5)
	}
	return f.sent()[before:]
}

func TestANewMetricConfigKeepsEveryFaultAndRaisesNone(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, config := range map[string]string{
		"another metric":   "metrics: {other: {bad: low}}",
		"kinds":            "metrics: {'m_{snr,rtt_ms,heat}': {kind: gauge}, 'm_{crc_errors,octets}': {kind: counter}}",
		"directions":       "metrics: {'m_{snr,rtt_ms,crc_errors}': {bad: both}, m_heat: {bad: high}, m_octets: {bad: low}}",
		"tolerances":       "metrics: {m_snr: {tolerance: 6}, m_rtt_ms: {tolerance: 50%}, m_crc_errors: {tolerance: 20}, m_heat: {tolerance: 2, allowed: 0.1%}}",
		"limits":           "metrics: {m_snr: {bad: low, limit: 6}, m_rtt_ms: {bad: high, limit: 100}, m_crc_errors: {kind: counter, bad: high, limit: 50}}",
		"measures":         "metrics: {m_snr: {measures: decibels}, m_rtt_ms: {measures: delay, scale: 0.001}, m_link_up: {healthy: [1, 5]}, m_crc_errors: {measures: failures}, m_octets: {measures: traffic}}",
		"spans":            "metrics: {'m_{crc_errors,octets}': {kind: counter, span: 30s}}",
		"ignored":          "metrics: {'m_{heat,octets}': {ignore: true}}",
		"labels":           "labels: [card]",
		"a poller's label": "labels: [agent]",
		"replicas":         "replicas: [site]",
	} {
		for way, texts := range map[string][2]string{"set": {"", config}, "removed": {config, ""}} {
			t.Run(name+" "+way, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					f := newMixedFeed(t)
					f.takeMetricConfig(texts[0])
					f.run(60)
					f.faulty = true
					f.run(10)
					f.wantLast(mixedFaults, nil)
					for _, line := range f.everyLine() {
						f.store([]uint32{line}, f.offered(line))
					}
					f.tell(troubleOf(mixedFaults, nil))

					if f.takeMetricConfig(texts[1]); f.about.Config != wire.ConfigID(texts[1]) {
						t.Fatal(f.about.ConfigError)
					}
					for i, r := range f.run(40) {
						if !slices.Equal(r.Lines, mixedFaults) || slices.Min(r.P) < fdr.Strong || len(r.NoData) > 0 {
							t.Fatalf("report %d after the change is %+v", i, r)
						}
					}
					f.wantLast(mixedFaults, nil)
					f.faulty = false
					f.run(10)
					f.wantLast(nil, nil)
				})
			})
		}
	}
}

func TestAFaultThatANewMetricConfigAllowsEndsUntilThatIsUndone(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, change := range map[string]struct {
		from, to string
		faults   [2][]uint32
	}{
		"a tolerance":    {"", "metrics: {m_snr: {tolerance: 20}}", [2][]uint32{mixedFaults, {4, 5, 6}}},
		"a wrong kind":   {"", "metrics: {m_crc_errors: {kind: gauge, bad: low}}", [2][]uint32{mixedFaults, {3, 5, 6}}},
		"a rate":         {"", "metrics: {m_crc_errors: {tolerance: 10000}}", [2][]uint32{mixedFaults, {3, 5, 6}}},
		"a direction":    {"", "metrics: {m_rtt_ms: {bad: low}}", [2][]uint32{mixedFaults, {3, 4, 5}}},
		"a healthy code": {"", "metrics: {m_link_up: {healthy: [1, 0]}}", [2][]uint32{mixedFaults, {3, 4, 6}}},
		"no limit":       {"metrics: {m_heat: {bad: high, limit: 40.5}}", "", [2][]uint32{nil, mixedFaults}},
		"a wider limit":  {"metrics: {m_heat: {bad: high, limit: 30}}", "metrics: {m_heat: {bad: high, limit: 50}}", [2][]uint32{nil, mixedFaults}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newMixedFeed(t)
				if change.faults[0] == nil {
					change.faults[0] = f.everyLine()
				}
				f.run(60)
				f.faulty = true
				for step, text := range []string{change.from, change.to, change.from} {
					f.takeMetricConfig(text)
					f.run(30)
					f.wantLast(change.faults[step%2], nil)
				}
			})
		})
	}
}

func TestUndoingAMetricConfigBringsBackNoFaultThatHasEnded(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	repair := func(f *mixedFeed) { f.faulty = false }
	accept := func(f *mixedFeed) {
		accepted := assignment(0, f.polled)
		accepted.Accepted = []wire.Acceptance{{Serial: 5, Lines: names(3, 7)}}
		f.assign(accepted)
	}
	for config, end := range map[string]func(*mixedFeed){
		"others: {tolerance: 10000}":                              repair,
		"metrics: {'m_{snr,crc_errors,link_up}': {ignore: true}}": repair,
		"metrics: {m_crc_errors: {kind: gauge, bad: low}}":        repair,
		"others: {tolerance: 20%}":                                accept,
		"metrics: {m_snr: {ignore: true}}":                        accept,
		"metrics: {m_crc_errors: {kind: gauge}}":                  accept,
	} {
		t.Run(config, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newMixedFeed(t)
				f.run(60)
				f.faulty = true
				f.run(10)
				f.takeMetricConfig(config)
				f.run(20)
				end(f)
				f.run(40)
				f.takeMetricConfig("")
				for i, r := range f.run(30) {
					if len(r.Lines) > 0 {
						t.Fatalf("report %d after the change is %+v", i, r)
					}
				}
			})
		})
	}
}

func TestAFaultThatWasIgnoredForAWhileIsNotLearntAsNormal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newMixedFeed(t)
		f.run(60)
		f.faulty = true
		f.run(10)
		f.answering(f.offered(3)...)
		f.tell(troubleOf(mixedFaults, nil))
		f.takeMetricConfig("metrics: {m_snr: {ignore: true}}")
		f.run(40)
		f.wantLast(mixedFaults[1:], nil)
		f.tell(troubleOf(mixedFaults[1:], nil))
		f.run(2)
		f.takeMetricConfig("")
		f.run(40)
		f.wantLast(mixedFaults, nil)
	})
}

func TestAConfigThatCannotBeReadLeavesTheLastInUse(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		const good = "ping_limit: 5"
		b := newBench(t, data, assignment(0, names(0, 20)))
		host := &probeHost{Collector: b.Collector, prober: new(probe.Prober)}
		b.takeMetricConfig(good)
		b.takeMetricConfig("of_a_later_version: 1")
		if host.Targets(); host.prober.Probing.PingLimit != 5 || b.about.Config != wire.ConfigID(good) || !strings.Contains(b.about.ConfigError, "line 1") {
			t.Errorf("it probes by %+v, and says %+v", host.prober.Probing, b.about)
		}
		b.stop()
		if again := newBench(t, data, assignment(0, names(0, 20))); again.probing.Load().PingLimit != 5 {
			t.Error("a restart with no cluster lost the config")
		}
	})
}

func TestACollectorGivesTheCommonestReasonsForItsBlindLines(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.polled = names(0, 18)
		b.poll(warmUp)
		b.polled = names(0, 15)
		b.poll(10 * window)
		b.stop()
		if got := fmt.Sprint(b.about.Blind); got != "[{3 dsl_snr: it has stopped} {2 no sample has come, or only ignored ones} {0 }]" {
			t.Errorf("it says %s", got)
		}
	})
}

// BenchmarkANewMetricConfig changes one of five metrics on 3,500 lines.
func BenchmarkANewMetricConfig(b *testing.B) {
	c := must.Get(New(Config{Window: window}))
	c.detector.SetLines(names(0, 3500))
	for number := range int64(30) {
		for _, name := range []string{"a", "b", "c", "d", "e"} {
			metric, _ := c.detector.Metric(name)
			for line := range 3500 {
				c.detector.Observe(line, metric, time.Unix(10*number+11, 0), float64(30+number%3))
			}
		}
		c.detector.Seal(number + 1)
	}
	for i := 0; b.Loop(); i++ {
		c.takeMetricConfig(fmt.Sprintf("metrics: {a: {tolerance: %d}}", i))
	}
}
