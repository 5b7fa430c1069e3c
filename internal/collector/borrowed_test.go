package collector

import (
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
