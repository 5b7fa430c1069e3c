package detect

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// running turns each second's increment into a 32-bit counter that is about to wrap.
func running(increment signal) signal {
	totals := map[int]float64{}
	return func(line, second int) float64 {
		totals[line] += increment(line, second)
		return math.Mod(1<<32-50_000+totals[line], 1<<32)
	}
}

// With no config, on one line alone and on many, each kind of metric is quiet
// while healthy, alerts throughout an obvious fault, and then recovers.
func TestObviousFaults(t *testing.T) {
	lengthy.Test(t)
	type story struct {
		healthy, faulty func(b *bench, second int) float64
		counter         bool
		// alone is set where one line's history is too little evidence for a clear fault.
		alone float64
		// second is set where other lines' spikes may keep a fault from being clear until its second window.
		second bool
	}
	stories := map[string]story{
		"signal collapses": {
			healthy: func(b *bench, _ int) float64 { return math.Round(200+5*b.random.NormFloat64()) / 10 },
			faulty:  func(b *bench, _ int) float64 { return math.Round(30+5*b.random.NormFloat64()) / 10 },
		},
		"delay rises among spikes": {
			second: true,
			alone:  1e-8,
			healthy: func(b *bench, _ int) float64 {
				return 20 + b.random.NormFloat64() + b.chance(0.02, 500*b.random.ExpFloat64())
			},
			faulty: func(b *bench, _ int) float64 { return 200 + 10*b.random.NormFloat64() },
		},
		"signal collapses in a short, steep cycle": {
			healthy: func(b *bench, second int) float64 {
				return 30 + math.Sin(float64(second)/500) + 0.2*b.random.NormFloat64()
			},
			faulty: func(b *bench, _ int) float64 { return 5 + 0.2*b.random.NormFloat64() },
		},
		"most probes are lost": {
			healthy: func(b *bench, _ int) float64 { return b.chance(0.02, 0.1) },
			faulty:  func(b *bench, _ int) float64 { return float64(6+b.random.IntN(4)) / 10 },
		},
		"every single probe is lost": {
			alone:   1e-8,
			healthy: func(b *bench, _ int) float64 { return b.chance(0.005, 1) },
			faulty:  func(*bench, int) float64 { return 1 },
		},
		"errors start": {
			healthy: func(*bench, int) float64 { return 0 },
			faulty:  func(b *bench, _ int) float64 { return float64(50 + b.random.IntN(20)) },
		},
		"link goes down": {
			healthy: func(*bench, int) float64 { return 1 },
			faulty:  func(*bench, int) float64 { return 0 },
		},
		"constant rate drops": {
			healthy: func(*bench, int) float64 { return 80_000 },
			faulty:  func(*bench, int) float64 { return 8_000 },
		},
		"traffic counter stops": {
			counter: true,
			healthy: func(b *bench, _ int) float64 { return math.Round(1000 * math.Exp(0.5*b.random.NormFloat64())) },
			faulty:  func(*bench, int) float64 { return 0 },
		},
		"error counter takes off": {
			counter: true,
			healthy: func(b *bench, _ int) float64 { return b.chance(0.01, 1) },
			faulty:  func(b *bench, _ int) float64 { return float64(200 + b.random.IntN(100)) },
		},
	}
	for name, story := range stories {
		for _, lines := range []int{1, 40} {
			t.Run(fmt.Sprintf("%s/%d", name, lines), func(t *testing.T) {
				b, broken := newBench(t, lines, Config{}), false
				s := signal(func(line, second int) float64 {
					if broken && line == 0 {
						return story.faulty(b, second)
					}
					return story.healthy(b, second)
				})
				if story.counter {
					s = running(s)
				}
				if lines == 1 && story.alone > 0 {
					b.alert = story.alone
				}
				b.quiet(200, s)
				for range 2 {
					broken = true
					if story.second && lines > 1 {
						b.within(2, s)
					}
					b.alerting(300, s)
					broken = false
					b.sighted(50, s)
				}
			})
		}
	}
}

func TestHarmlessOddities(t *testing.T) {
	for name, s := range map[string]signal{
		"a constant moves one step":   func(_, second int) float64 { return 12 + 0.1*float64(second/1000) },
		"an integer moves one step":   func(_, second int) float64 { return 6 - float64(second/1000) },
		"a first error":               func(_, second int) float64 { return float64(second / 1000 * (1 - min(1, second%1000))) },
		"a smooth gauge turns down":   func(_, second int) float64 { return math.Round(1e4 + 1e3*math.Sin(float64(second)/1500)) },
		"a counter is reset":          func(_, second int) float64 { return float64(second%777*50 + second%3) },
		"one huge spike in a reading": func(_, second int) float64 { return 5 + float64(second%2) + 1e9*float64(1-min(1, second%1003)) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 1, Config{})
			b.quiet(WarmUp+1, s)
			b.quiet(350, s)
			b.sighted(50, s)
		})
	}
}

func TestAStormOnAConstantGaugeIsNotTakenForACounter(t *testing.T) {
	b := newBench(t, 50, Config{})
	b.quiet(100, constant(0))
	b.alerting(20, constant(100))
}

func TestAnIdleErrorCounterIsKnownByItsNameOrItsPeers(t *testing.T) {
	burst := func(_, second int) float64 { return 50 * float64(min(second/1000, 1)) }
	named := newBench(t, 1, Config{})
	named.metric = "ifInErrors"
	named.quiet(200, burst)
	newBench(t, 3, Config{}).quiet(200, with(burst, func(_, second int) float64 { return float64(second / 50) }))
}

func TestOnlyTheBadDirectionAlerts(t *testing.T) {
	b := newBench(t, 20, Config{Others: MetricConfig{Bad: Low}})
	b.quiet(150, b.noisy)
	b.quiet(100, with(plus(b.noisy, 50), b.noisy))
	b.quiet(10, b.noisy) // The end of an improvement is no fault.
	b.alerting(3, with(plus(b.noisy, -50), b.noisy))
}

func TestALineRecoversAfterDriftingThroughALongFault(t *testing.T) {
	b := newBench(t, 20, Config{})
	drifting := func(line, second int) float64 { return b.noisy(line, second) + float64(second)/1000 }
	b.quiet(150, drifting)
	b.alerting(2000, with(plus(drifting, 60), drifting))
	b.sighted(100, drifting)
}

func TestFaultsDoNotMakeThePoolDeaf(t *testing.T) {
	b := newBench(t, 200, Config{})
	b.quiet(150, b.noisy)
	for round := range 60 { // Ever larger faults, from too small to notice.
		for range 5 {
			b.next(func(line, second int) float64 {
				if line == round+1 {
					return b.noisy(line, second) + 1 + float64(round)/2
				}
				return b.noisy(line, second)
			})
		}
	}
	b.next(plus(b.noisy, 40)) // A storm of one window.
	b.quiet(3, b.noisy)
	b.alerting(1, with(plus(b.noisy, 12), b.noisy))
}

func TestAcceptMakesAChangeTheBaseline(t *testing.T) {
	b := newBench(t, 20, Config{})
	changed := with(plus(b.noisy, 30), b.noisy)
	b.quiet(150, b.noisy)
	b.alerting(30, changed)
	b.Accept(0)
	b.blind(WarmUp, changed)
	b.sighted(100, changed)
	b.alerting(1, with(plus(b.noisy, 60), b.noisy))
}

func TestAcceptAfter(t *testing.T) {
	b := newBench(t, 20, Config{AcceptAfter: 5 * time.Minute})
	changed := with(plus(b.noisy, 30), b.noisy)
	b.quiet(150, b.noisy)
	b.alerting(30, changed)
	b.blind(WarmUp, changed)
	b.sighted(50, changed)
}
