package detect

import (
	"bytes"
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A trunk that has been steady for a day is no household, however it falls and comes back.
func TestATrunkAmongHouseholdsIsNotHealthyInAnyOfItsFalls(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		steady int       // windows
		lost   []float64 // shares of its traffic, one after another
	}{
		"twice to a tenth":             {2 * windowsADay, []float64{0.9, 0, 0.9}},
		"twice to its keepalives":      {2 * windowsADay, []float64{0.9997, 0, 0.9997}},
		"a repair in part":             {2 * windowsADay, []float64{0.9, 0.6, 0.9}},
		"twice to a tenth, on day one": {windowsADay / 2, []float64{0.9, 0, 0.9}},
	} {
		h, b := households{idle: 150, steady: 29}, newBench(t, 30, Config{})
		s := h.polled(b, 60)
		b.alertsOf(c.steady, s)
		for stage, lost := range c.lost {
			h.share[29] = lost
			b.alertsOf(30, s)
			for window := range 300 {
				if p := b.next(s)[29]; (p > alertAt) != (lost == 0) {
					t.Errorf("%s: p = %g in window %d of stage %d", name, p, window, stage)
					break
				}
			}
		}
	}
}

func TestAFloodOfPacketsThatAreNoUseAlerts(t *testing.T) {
	t.Parallel()
	for name, alerts := range map[string]bool{
		"rx_broadcast_packets": true, "etherStatsBroadcastPkts": true, "bcast_pkts": true, "packets_broadcast": true, "rtp_late_packets": true,
		"template_packets": false, "broadcast_video_bytes": false,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, times := newBench(t, 4, Config{}), 1.0
			b.metric = name
			s := polled(running(func(int, int) float64 { return math.Round(times * b.noisy(0, 0)) }))
			b.quiet(200, s)
			times = 100
			b.alertsOf(5, s)
			if alerts {
				b.alerting(50, s)
			} else {
				b.sighted(50, s)
			}
		})
	}
}

// Baselines that were saved while a rise was a fault are loaded in the same way after an upgrade.
func TestARiseOfTrafficStopsAlertingOnceItIsNoFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, changed := range []float64{1.5, 3, 50, 0.1} {
		b, times := newBench(t, 20, Config{Metrics: map[string]MetricConfig{"ifHCInOctets": {Bad: Both}}}), 1.0
		b.metric = "ifHCInOctets"
		s := polled(running(func(line, _ int) float64 { return math.Round(1e4 * b.noisy(0, 0) * (1 + (times-1)*oneIf(line == 0))) }))
		b.quiet(500, s)
		times = changed
		b.within(10, s)
		b.alerting(50, s)

		var saved bytes.Buffer
		must.Do(b.Save(&saved))
		b.Detector = New(Config{}, testWindow)
		must.Do(b.Load(saved.Bytes()))
		if changed < 1 {
			b.alerting(300, s)
		} else {
			b.sighted(300, s)
		}
		times = 1
		b.alertsOf(2, s)
		b.sighted(300, s)
	}
}

// The baseline follows a surge of under five times, and must not take the climb for noise.
func TestAFallToHalfSoonAfterASmallSurgeIsNotHealthy(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	h, b := households{idle: 150, steady: 29}, newBench(t, 30, Config{})
	s := h.polled(b, 60)
	b.alertsOf(windowsADay, s)
	h.share[29] = -2
	b.alertsOf(1440, s)
	h.share[29] = 0
	b.alertsOf(360, s)
	h.share[29] = 0.5
	b.alertsOf(30, s)
	healthy := 0.0
	for range 600 {
		healthy += oneIf(b.next(s)[29] > alertAt)
	}
	if healthy > 0 {
		t.Errorf("%v of 600 windows are healthy at half the traffic", healthy)
	}
}
