package detect

import (
	"math"
	"slices"
	"testing"
)

func TestAFailedProbesDurationIsNoDelay(t *testing.T) {
	const healthyWindows = 60
	for _, end := range []func(*Detector, int64) []float64{(*Detector).Close, (*Detector).Seal} {
		b := newBench(t, 30, Config{})
		duration, _ := b.Metric(probeDuration)
		success, _ := b.Metric(probeSuccess)
		var p []float64
		for second := range 10 * (healthyWindows + 1) {
			for line := range b.Lines() {
				// For two seconds, line 0 loses its probes and line 1 answers them late.
				odd := line < 2 && second >= 10*healthyWindows+8
				b.Observe(line, duration, timeOf(second), 0.02+0.0005*b.random.ExpFloat64()+0.5*oneIf(odd))
				b.Observe(line, success, timeOf(second), oneIf(!odd || line == 1))
			}
			if second%10 == 9 {
				p = end(b.Detector, int64(firstTest+second/10))
			}
		}
		if !(p[0] > 1e-4 && p[1] < alertAt) {
			t.Errorf("two lost probes gave %g, and two slow ones %g", p[0], p[1])
		}
	}
}

// probing feeds a line the blackbox exporter's three metrics, a poll a second, and returns its p-values after a warm-up.
// Of each window's last two polls, the metric that is named late comes after the close.
func probing(t *testing.T, prefix, late string, poll func(second int) (setup, success, duration float64)) (p []float64) {
	const healthyWindows = 60
	b := newBench(t, 1, Config{})
	var held []func()
	for second := range 10 * (healthyWindows + 5) {
		setup, success, duration := 0.0001, 1.0, 0.02+0.0005*b.random.ExpFloat64()
		if second >= 10*healthyWindows {
			setup, success, duration = poll(second - 10*healthyWindows)
		}
		for _, one := range []struct {
			name  string
			value float64
		}{{probeSetup, setup}, {probeSuccess, success}, {probeDuration, duration}} {
			id, _ := b.Metric(prefix + one.name)
			if send := func() { b.Observe(0, id, timeOf(second), one.value) }; one.name == late && second%10 >= 8 {
				held = append(held, send)
			} else {
				send()
			}
		}
		if second%10 == 9 {
			p = append(p, b.Seal(int64(firstTest + second/10))[0])
			for _, send := range held {
				send()
			}
			held = nil
		}
	}
	return p[healthyWindows:]
}

func TestAProbesMetricsArePairedAcrossAClose(t *testing.T) {
	alerts := func(p float64) bool { return p <= alertAt }
	for _, prefix := range []string{"", "prometheus_"} {
		for _, late := range []string{"", probeSetup, probeSuccess, probeDuration} {
			for _, success := range []float64{0, 1} {
				p := probing(t, prefix, late, func(second int) (_, _, _ float64) {
					if second == 8 || second == 9 {
						return 0.0001, success, 1.5
					}
					return 0.0001, 1, 0.02
				})
				if slices.ContainsFunc(p, alerts) != (success == 1) || slices.ContainsFunc(p, math.IsNaN) {
					t.Errorf("with %q late, two probes of 1.5 s and success %v gave %v", prefix+late, success, p)
				}
			}
		}
	}
}

func TestAnExporterThatCannotPingMakesItsLinesBlind(t *testing.T) {
	for _, late := range []string{"", probeSetup, probeSuccess, probeDuration} {
		p := probing(t, "", late, func(int) (_, _, _ float64) { return 0, 0, 0.0004 })
		if slices.ContainsFunc(p, func(p float64) bool { return p < 0.01 }) || !math.IsNaN(p[2]) || !math.IsNaN(p[4]) {
			t.Errorf("with %q late, pings that were never sent gave %v", late, p)
		}
		if p := probing(t, "", late, func(int) (_, _, _ float64) { return 0.0001, 0, 1.5 }); !(p[1] <= clearAt) {
			t.Errorf("with %q late, lost pings gave %v", late, p)
		}
	}
}

func TestAPollersFirstTimeoutDoesNotAlert(t *testing.T) {
	t.Parallel()
	b := newBench(t, 20, Config{})
	b.metric, b.alert = "rtt_ms", alertAt
	healthy := func(int, int) float64 { return 20 + 0.3*b.random.NormFloat64() }
	b.quiet(300, polled(healthy))
	alerts := b.alertsOf(1, polled(with(constant(5000), healthy)))
	if alerts > 0 {
		t.Errorf("one timeout, given as a delay of 5 s, alerts in %d windows", alerts)
	}
	b.alerting(20, polled(with(constant(5000), healthy)))
}
