package detect

import (
	"fmt"
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// households stream for 25 minutes about once in an hour and a half, and otherwise send so many bytes a second. Lines from steady on always stream.
type households struct {
	idle      float64
	zeros     float64 // share of the idle polls that have no traffic
	steady    int
	share     [30]float64 // of its traffic that each line has lost
	streaming [30]bool
	totals    [30]float64
}

func (h *households) polled(b *bench, seconds int) signal {
	b.metric = "ifHCInOctets"
	return every(seconds, func(line, _ int) float64 {
		on := &h.streaming[line]
		*on = *on != (b.random.Float64() < float64(seconds)/(4000-2500*oneIf(*on)))
		rate := h.idle
		if *on || line >= h.steady {
			rate = 5e5
		} else if h.zeros > 0 {
			rate *= math.Exp(1.2*b.random.NormFloat64()) * oneIf(b.random.Float64() >= h.zeros)
		}
		h.totals[line] += math.Round(rate * float64(seconds) * (1 - h.share[line]) * (1 + 0.05*b.random.NormFloat64()))
		return h.totals[line]
	})
}

func TestAHouseholdsSessionsAreNoFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, h := range []households{{idle: 150, steady: 30}, {idle: 150, steady: 12}, {idle: 0, steady: 30}} {
		for _, poll := range []int{10, 60} {
			t.Run(fmt.Sprint(h.idle, h.steady, poll), func(t *testing.T) {
				t.Parallel()
				h, b := h, newBench(t, 30, Config{})
				s := h.polled(b, poll)
				b.alertsOf(1000, s)
				alerts, blind := 0.0, 0.0
				for range 2000 {
					for _, p := range b.next(s) {
						alerts, blind = alerts+oneIf(p <= alertAt), blind+oneIf(math.IsNaN(p))
					}
				}
				if alerts > 0 || blind > 600 {
					t.Fatalf("of 60,000 verdicts, %v alert and %v are blind", alerts, blind)
				}
			})
		}
	}
}

func TestAHouseholdsStopAlertsAndASteadyNeighboursFallIsBlind(t *testing.T) {
	t.Parallel()
	h, b := households{idle: 150, steady: 12}, newBench(t, 30, Config{})
	s := h.polled(b, 10)
	b.alertsOf(2000, s)
	for line := range 6 {
		h.share[line] = 1
	}
	h.share[29] = 0.9
	b.alertsOf(10, s)
	for range 500 {
		for line, p := range b.next(s) {
			if (p <= alertAt) != (h.share[line] == 1) || line == 29 && !math.IsNaN(p) {
				t.Fatalf("line %d has lost %v of its traffic, and p = %v", line, h.share[line], p)
			}
		}
	}
}

func TestARepairEndsTheAlertOfAHouseholdThatIsOftenSilent(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	h, b := households{idle: 150, zeros: 0.3, steady: 30}, newBench(t, 30, Config{})
	s := h.polled(b, 10)
	b.alertsOf(1500, s)
	late := 0.0
	for range 5 {
		for line := range 6 {
			h.share[line] = 1
		}
		b.alertsOf(700, s)
		h.share = [30]float64{}
		b.alertsOf(30, s)
		for range 700 {
			for _, p := range b.next(s)[:6] {
				late += oneIf(p <= alertAt)
			}
		}
	}
	if late > 0 {
		t.Errorf("%v windows alerted over five minutes after 30 repairs", late)
	}
}

func TestAHouseholdThatIsOftenSilentDoesNotAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	h, b := households{idle: 150, zeros: 0.3, steady: 30}, newBench(t, 30, Config{})
	s, alerts := h.polled(b, 10), 0.0
	b.alertsOf(700, s)
	for range 5000 {
		for _, p := range b.next(s) {
			alerts += oneIf(p <= alertAt)
		}
	}
	if alerts > 0 {
		t.Errorf("%v of 150,000 healthy verdicts alerted", alerts)
	}
}

func TestASumOfDelaysShowsASmallRiseAndLearnsNothingFromAnOutage(t *testing.T) {
	t.Parallel()
	b, totals, delay := newBench(t, 5, Config{}), make([]float64, 5), 0.003
	b.metric = "smokeping_response_duration_seconds_sum"
	s := every(60, func(line, _ int) float64 {
		totals[line] += (0.003 + (delay-0.003)*oneIf(line == 0)) * (60 + b.random.NormFloat64())
		return totals[line]
	})
	b.quiet(600, s)
	delay = 0.015
	b.within(30, s)
	delay = 0.003
	b.alertsOf(60, s)
	delay = 0
	b.alertsOf(3*8640, s)
	delay = 0.003
	b.alertsOf(30, s)
	b.sighted(200, s)
}

// A trunk goes on alerting if it has no households beside it, and stays blind if it falls less far than to keepalives.
func TestASecondSessionShowsAHouseholdWhoseFirstWasLong(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		households, first int
		lost              float64
		alerts, healthy   int
	}{
		"a household":    {29, 700, 0.9997, 0, 50},
		"a smaller fall": {29, 700, 0.99, 0, 0},
		"a later fall":   {29, 1500, 0.9997, 0, 50},
		"only trunks":    {0, 700, 0.9997, 50, 0},
	} {
		h, b, alerts, healthy := households{idle: 150, steady: c.households}, newBench(t, 30, Config{}), 0, 0
		s := h.polled(b, 10)
		for _, session := range []int{c.first, 200, 200} {
			h.share[29] = 0
			b.alertsOf(session, s)
			h.share[29] = c.lost
			b.alertsOf(50, s)
		}
		for range 50 {
			p := b.next(s)[29]
			alerts, healthy = alerts+int(oneIf(p <= alertAt)), healthy+int(oneIf(p > alertAt))
		}
		if alerts != c.alerts || healthy != c.healthy {
			t.Errorf("%s: of 50 windows, %d alert and %d are healthy, want %d and %d", name, alerts, healthy, c.alerts, c.healthy)
		}
	}
}

func TestAHouseholdThatStreamsThroughItsFirstHoursIsBlindUntilItsNextSession(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, first := range []int{400, 1300} { // windows
		h, b := households{idle: 150, steady: 29}, newBench(t, 30, Config{})
		s := h.polled(b, 10)
		b.alertsOf(first, s)
		h.share[29] = 0.9 // The session ends between two polls.
		for window := range 2000 {
			p := b.next(s)[29]
			if p <= alertAt || window == 3 && !math.IsNaN(p) || window > 1900 && math.IsNaN(p) {
				t.Fatalf("%d windows after a session of %d, p = %v", window, first, p)
			}
			h.steady, h.share[29] = 30, 0
		}
	}
}

// A trunk that collapses gives the same samples, so among households the line is blind.
func TestTheEndOfAHouseholdsFirstLongDownloadIsBlind(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, first := range []int{1500, 9000} {
		for _, lost := range []float64{0.5, 0.9, 0.9997} {
			h, b := households{idle: 150, steady: 29}, newBench(t, 30, Config{})
			s := h.polled(b, 10)
			b.alertsOf(first, s)
			h.share[29] = lost
			for window := range 200 {
				if p := b.next(s)[29]; p <= alertAt || window >= 10 && !math.IsNaN(p) {
					t.Fatalf("%d windows after a fall by %v that followed %d, p = %g", window, lost, first, p)
				}
			}
		}
	}
}

func TestATrunkThatSurgedAmongHouseholdsIsBlindAfterAFall(t *testing.T) {
	t.Parallel()
	h, b := households{idle: 150, steady: 29}, newBench(t, 30, Config{})
	s := h.polled(b, 10)
	for _, lost := range []float64{0, -999, 0, 0.9} {
		h.share[29] = lost
		b.alertsOf(399, s)
		if p := b.next(s)[29]; math.IsNaN(p) != (lost > 0) || p <= alertAt {
			t.Errorf("p = %g at %v times the traffic", p, 1-lost)
		}
	}
}

func TestASurgeOfTrafficIsNoFaultAndNorIsItsEnd(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, surge := range []float64{1.5, 3, 8, 1000} {
		for _, windows := range []int{3, 100, 1000} {
			b, times := surging(t)
			b.sighted(windows, times(surge))
			b.sighted(100, times(1))
			b.alertsOf(10, times(0.1))
			if healthy := b.healthyOf(50, times(0.1)); healthy > 0 {
				t.Errorf("after a surge to %v times for %d windows, a tenth of the traffic is healthy in %d", surge, windows, healthy)
			}
			b.within(20, times(0))
		}
	}
}

// Between slow polls a day's cycle is noise as large as the level, which hid any fall but a stop.
func TestADeepFallOfATrunkIsNotHealthyAtSlowPolls(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, poll := range []int{300, 900} {
		b, share := newBench(t, 4, Config{}), 1.0
		b.metric = "ifHCInOctets"
		s := every(poll, running(func(_, second int) float64 {
			return math.Round(1e7 * share * b.noisy(0, 0) * (1 + 0.4*math.Sin(2*math.Pi*float64(second)/86400)))
		}))
		b.quiet(2*windowsADay, s)
		share = 0.1
		b.alertsOf(3*poll/10, s)
		if healthy := b.healthyOf(2000, s); healthy > 0 {
			t.Errorf("at a poll every %d s, a tenth of the traffic is healthy in %d windows", poll, healthy)
		}
		share = 1
		b.alertsOf(3*poll/10, s)
		b.sighted(2000, s)
	}
}
