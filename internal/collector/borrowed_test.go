package collector

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// handing adds an answer about L3's baselines to those that the cluster gives.
func (b *bench) handing(expected wire.Expected) {
	b.mu.Lock()
	defer b.mu.Unlock()
	others := b.ask
	b.ask = func(question wire.Handover) {
		if others(question); !question.Reserve && len(question.Asked) > 0 {
			answer := question.Reply()
			answer.Answers[3] = expected
			go b.onHandover(*answer)
		}
	}
}

// The old collectors were 40 ms from every line. The other lines' delays are those of L0, and of the rest.
func TestAFaultInADelayIsMeasuredFromWhereItsHeirIs(t *testing.T) {
	const alerts, recovers = `\?{0,6}A+`, `.{5}\?*\.+`
	for name, c := range map[string]struct {
		was         float64 // the fault, as they saw it
		well        bool
		first, rest float64
		delays      []float64
		want        []string
	}{
		"further":                  {230, false, 90, 90, []float64{280, 90, 280}, []string{alerts, recovers, `.{3}A+`}},
		"a small fault, further":   {85, false, 140, 140, []float64{185, 140}, []string{alerts, recovers}},
		"nearer":                   {85, false, 5, 5, []float64{50, 5}, []string{alerts, recovers}},
		"hidden by the nearness":   {70, false, 5, 5, []float64{35, 5}, []string{alerts, recovers}},
		"at mixed distances":       {85, false, 20, 190, []float64{145, 100}, []string{alerts, recovers}},
		"milder than it was":       {440, false, 50, 100, []float64{400, 100}, []string{alerts, recovers}},
		"worse, and half repaired": {230, false, 90, 90, []float64{900, 280, 90}, []string{alerts, `A+`, recovers}},
		"repaired unseen":          {230, false, 90, 90, []float64{90}, []string{`.{10}\?*\.+`}},
		"repaired, far away":       {100, false, 80, 80, []float64{80}, []string{`.{10}\?*\.+`}},
		"seen to be repaired":      {85, true, 140, 140, []float64{140}, []string{`.{10}\?*\.+`}},
		"in a good spell":          {40, false, 90, 95, []float64{280, 90}, []string{alerts, recovers}},
		"on every line":            {85, false, 85, 85, []float64{85, 40}, []string{alerts, recovers}},
		"in the same place":        {230, false, 40, 40, []float64{230, 120, 40}, []string{alerts, `A+`, recovers}},
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				rtt := wire.Baseline{Metric: "rtt_ms", Usual: 40.5, Now: 40.5, Noise: 0.02}
				for i, delay := range c.delays { // Each follows a restart.
					b, fault := newBenchKeeping(t, data, wire.Expected{Baselines: []wire.Baseline{rtt}}), rtt
					fault.Alerting, fault.Now = true, c.was+0.5
					b.tell(troubleOf(l3, nil))
					b.handing(wire.Expected{Complete: true, Well: c.well, Baselines: []wire.Baseline{fault}})
					wantStory(t, b.feedModel(60, func(line string, _ int64) levels {
						own, odd := map[string]float64{"L0": c.first, "L3": delay}[line]
						if !odd {
							own = c.rest
						}
						return levels{"rtt_ms": own + 0.5}
					}), 3, c.want[i])
					b.stop()
				}
			})
		})
	}
}

// The old collectors were 20 ms from every line. The first sample of L3 is low by chance, and nobody else can judge it.
func TestOneSampleThatFitsAReserveHoldsNoLineToAnothersDelay(t *testing.T) {
	for name, c := range map[string]struct {
		others, own float64
		want        string
	}{
		"a little further": {20.5, 24.3, `[^A]{25}\.+`},
		"all further":      {30.5, 30.5, `[^A]{25}\.+`},
		"a fault":          {20.5, 35.5, `\?+A+`},
		"a fault, further": {30.5, 90.5, `\?+A+`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBenchWith(t, "", keepingReserves(), rules{"rtt_ms": {Bad: detect.High, Tolerance: detect.Tolerance{Stated: true, Size: 2}}})
				b.tell(troubleOf(nil, l3))
				b.keeping(wire.Expected{Baselines: []wire.Baseline{{Metric: "rtt_ms", Usual: 20.5, Noise: 0.1}}})
				b.feedLevels(1, levels{"rtt_ms": c.others}, levels{"rtt_ms": 21.5})
				wantStory(t, b.feedLevels(80, levels{"rtt_ms": c.others}, levels{"rtt_ms": c.own}), 3, c.want)
			})
		})
	}
}

// heirOfADeadLine is a collector to which L3 moved while it was dead. The old collectors were 40 ms from every line.
type heirOfADeadLine struct {
	*bench
	data        string
	first, rest float64 // the delays of L0, and of the other healthy lines
	restartIn   int     // windows
}

func (h *heirOfADeadLine) start(t *testing.T) {
	rtt, probe := wire.Baseline{Metric: "rtt_ms", Usual: 40.5, Now: 40.5, Noise: 0.02}, []string{"probe_success"}
	h.bench = newBenchKeeping(t, h.data, wire.Expected{Baselines: []wire.Baseline{rtt}})
	rtt.Spare, rtt.Stopped = true, true
	h.tell(troubleOf(l3, nil))
	h.handing(wire.Expected{Complete: true, Worked: probe, Failing: probe, Baselines: []wire.Baseline{rtt}})
}

// want feeds L3 some levels for so many windows, and checks its story.
func (h *heirOfADeadLine) want(windows int, own levels, pattern string) {
	h.t.Helper()
	var reports []wire.Report
	for range windows {
		if h.restartIn--; h.restartIn == 0 {
			h.stop()
			h.start(h.t)
		}
		reports = append(reports, h.feedModel(1, func(line string, _ int64) levels {
			if line == "L3" {
				return own
			}
			return answeringIn(map[bool]float64{true: h.first, false: h.rest}[line == "L0"])
		})...)
	}
	wantStory(h.t, reports, 3, pattern)
}

func answeringIn(ms float64) levels { return levels{"probe_success": 1, "rtt_ms": ms + 0.5} }

func TestADeadLineThatComesBackSlowerAlertsAtAnotherDistance(t *testing.T) {
	const alerts, well = `\.?\?{0,25}A+`, `[.?]{25}\.+`
	for name, c := range map[string]struct {
		first, rest, back, repaired float64
		want                        string
	}{
		"further":                   {90, 90, 290, 90, alerts},
		"nearer":                    {10, 10, 210, 10, alerts},
		"at mixed distances":        {60, 90, 490, 105, alerts},
		"in the same place":         {40, 40, 240, 40, alerts},
		"well, further":             {90, 90, 90, 90, well},
		"well, and the furthest":    {60, 90, 115, 115, well},
		"well, and alone not moved": {10, 10, 40, 40, well},
	} {
		for _, restart := range []int{0, 2, 20, 42, 47} {
			t.Run(fmt.Sprint(name, "/", restart), func(t *testing.T) {
				h := &heirOfADeadLine{data: t.TempDir(), first: c.first, rest: c.rest, restartIn: restart}
				synctest.Test(t, func(t *testing.T) {
					h.start(t)
					h.want(40, levels{"probe_success": 0}, `[?A]+A`)
					h.want(50, answeringIn(c.back), c.want)
					h.want(40, answeringIn(c.repaired), `.{5}\?*\.+`)
				})
			})
		}
	}
}

func TestADeadLinesStandInForADelayIsNotItsDistance(t *testing.T) {
	for _, standIn := range []float64{5000, 65535} {
		t.Run(fmt.Sprint(standIn), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := &heirOfADeadLine{first: 90, rest: 90}
				h.start(t)
				h.want(40, levels{"probe_success": 0, "rtt_ms": standIn}, `[?A]+A`)
				h.want(60, answeringIn(90), `.{25}\.+`)
			})
		})
	}
}

// The collector is 50 ms further from every line. It is restarted after the hand-over, and before its first sample of L3.
func TestARestartEarlyInAMoveLeavesNoFaultyDelayAtItsOldDistance(t *testing.T) {
	for name, c := range map[string]struct {
		windows int
		others  levels
	}{
		"before any sample":       {3, nil},
		"after the other lines'":  {3, levels{"rtt_ms": 90.5}},
		"after their comparisons": {40, levels{"rtt_ms": 90.5}},
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				rtt, healthy := wire.Baseline{Metric: "rtt_ms", Usual: 40.5, Now: 40.5, Noise: 0.02}, levels{"rtt_ms": 90.5}
				start := func() *bench {
					b, fault := newBenchKeeping(t, data, wire.Expected{Baselines: []wire.Baseline{rtt}}), rtt
					fault.Alerting, fault.Now = true, 230.5
					b.tell(troubleOf(l3, nil))
					b.handing(wire.Expected{Complete: true, Baselines: []wire.Baseline{fault}})
					return b
				}
				b := start()
				b.feedLevels(c.windows, c.others, nil)
				b.stop()
				b = start()
				wantStory(t, b.feedLevels(40, healthy, levels{"rtt_ms": 280.5}), 3, `\?{0,6}A+`)
				wantStory(t, b.feedLevels(60, healthy, healthy), 3, `.{5}\?*\.+`)
			})
		})
	}
}

// The first lines are as far from this collector as from their old ones, and one of them is off, so its comparison never ends.
// An hour later L0 to L4 come, and are all 50 ms further away.
func TestEachMoveIsJudgedByItsOwnLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rtt, a := wire.Baseline{Metric: "rtt_ms", Usual: 40.5, Now: 40.5, Noise: 0.02}, keepingReserves()
		a.Lines = names(5, 64)
		b, fault := newBenchWith(t, "", a, nil), 190.0
		b.tell(troubleOf(nil, nil))
		b.keeping(wire.Expected{Baselines: []wire.Baseline{rtt}})
		model := func(line string, _ int64) levels {
			switch {
			case line == "L5":
				return nil
			case line == "L3":
				return levels{"rtt_ms": 90.5 + fault}
			case slices.Contains(a.Lines, line):
				return levels{"rtt_ms": 40.5}
			}
			return levels{"rtt_ms": 90.5}
		}
		b.feedModel(kindWindows+10, model)
		more := *a
		more.Lines = names(0, 64)
		b.assign(&more)
		b.tell(troubleOf(l3, nil))
		rtt.Alerting, rtt.Now = true, 230.5
		b.handing(wire.Expected{Complete: true, Baselines: []wire.Baseline{rtt}})
		wantStory(t, b.feedModel(40, model), 3, `\?{0,6}A+`)
		fault = 0
		wantStory(t, b.feedModel(60, model), 3, `.{5}\?*\.+`)
	})
}

// The later lines have not moved at all.
func TestALaterMoveSaysNothingOfADeadLinesDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &heirOfADeadLine{first: 90, rest: 90}
		h.start(t)
		h.want(kindWindows+10, levels{"probe_success": 0}, `[?A]+A`)
		more := keepingReserves()
		more.Lines = append(names(0, 4), names(20, 45)...)
		h.assign(more)
		h.rest = 40
		h.want(30, levels{"probe_success": 0}, `A+`)
		h.want(50, answeringIn(90), `[.?]{25}\.+`)
	})
}

// The heir is as far from the line as the collector that saw it die.
func TestADeadLinesDelayOfZeroIsNotLearnt(t *testing.T) {
	for _, moves := range []bool{false, true} {
		for back, want := range map[float64]string{40: `[?A]{0,25}\.+`, 300: `[.?]{0,3}A+`} {
			synctest.Test(t, func(t *testing.T) {
				b, healthy, dead := newBenchOn(t, "", nil), answeringIn(40), levels{"probe_success": 0, "rtt_ms": 0}
				b.feedLevels(60, healthy, healthy)
				if b.feedLevels(100, healthy, dead); moves {
					b = heirOf(t, b, nil)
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
