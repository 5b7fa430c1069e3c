package detect

import (
	"math"
	"testing"
)

// counting is polled every minute, and from some second on every 10 s. It adds up a noisy rate.
func (b *bench) counting(quickFrom int, rate signal) signal {
	totals := make([]float64, len(b.Lines()))
	return func(line, second int) float64 {
		totals[line] += math.Round(rate(line, second) * (1 + 0.1*b.random.NormFloat64()))
		if second%60 != 0 && (second < quickFrom || second%10 != 0) {
			return noSample
		}
		return totals[line]
	}
}

func TestAFaultThatBeginsAsPollsQuickenIsNotLearnt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		metric       string
		well, faulty float64
	}{
		"a flood":        {"wan_events_total", 100, 5000},
		"a trunk's fall": {"ifHCInOctets", 1e6, 1e5},
	} {
		for _, accepted := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				const quickFrom = 6000
				b, repaired := newBench(t, 12, Config{}), false
				b.metric = c.metric
				begins := quickFrom + 10 + b.random.IntN(20)
				s := b.counting(quickFrom, func(line, second int) float64 {
					if line == 0 && second >= begins && !repaired {
						return c.faulty
					}
					return c.well
				})
				b.alertsOf(quickFrom/10+2*WarmUp, s)
				if healthy := b.healthyOf(400, s); healthy > 0 {
					t.Fatalf("the fault reads healthy in %d windows", healthy)
				}
				if repaired = !accepted; accepted && !b.Accept(0) {
					t.Error("there was nothing to accept")
				}
				b.alertsOf(2*WarmUp, s)
				b.sighted(20, s)
			})
		}
	}
}

func TestTrafficThatEbbsAsPollsQuickenIsHealthy(t *testing.T) {
	t.Parallel()
	const quickFrom = 15 * 3600
	b, totals := newBench(t, 12, Config{}), make([]float64, 12)
	b.metric = "ifHCInOctets"
	s := func(line, second int) float64 {
		if second%60 != 0 {
			return noSample
		}
		totals[line] += math.Round(6e7 * (1 + 0.04*b.random.NormFloat64()) * (1 + 0.85*math.Sin(2*math.Pi*float64(second)/86400)))
		if second%900 != 0 && second < quickFrom {
			return noSample
		}
		return totals[line]
	}
	b.alertsOf(quickFrom/10+360, s)
	for line := range b.Lines() {
		if _, own, _ := b.view(b.index[line].refs[0]); own.Reader.Earlier.Until != 0 {
			t.Errorf("line %d is held to %+v", line, own.Reader.Earlier)
		}
	}
}
