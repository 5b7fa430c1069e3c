package suspects_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/world"
)

const certain = ^fdr.P(0)

// polled returns the moment of a seat's last poll. The seats are spread evenly, or all but the first poll together.
func polled(now, seat, every int, together bool) int {
	phase := seat * every / seats
	if together {
		phase = min(1, seat) * every / 2
	}
	return now - (now+every-phase)%every
}

func TestAFaultBetweenPollsNamesNobody(t *testing.T) {
	b := newBench(t, 0)
	for _, every := range []int{6, 30, 90} {
		b.slow, b.every = seats, every
		for _, lasts := range []int{1, every / 3, 2 * every / 3, 2 * every} {
			for _, start := range []int{every, every + every/2} {
				for _, together := range []bool{false, true} {
					if named := b.script(start+lasts+every+2*suspects.Span, certain, func(window, seat int) (int, int) {
						if at := polled(window, seat, every, together); at < start || at >= start+lasts {
							return 0, 0
						}
						return 0, 170
					}); len(named) > 0 {
						t.Errorf("a poll every %d windows, a fault for %d from %d: named %v", every, lasts, start, named)
					}
				}
			}
		}
	}
}

func TestAFaultThatFlapsBetweenPollsNamesNobody(t *testing.T) {
	const every, windows = 6, 3000
	b, random := newBench(t, 0), rand.New(rand.NewPCG(3, 3))
	b.slow, b.every = seats, every
	for _, duty := range []float64{0.1, 0.5, 0.8} {
		faulty := map[int]int{}
		for window := range windows {
			if random.Float64() < duty {
				faulty[window] = 10
			}
		}
		if named := b.script(windows, certain, func(window, seat int) (int, int) {
			return 0, faulty[polled(window, seat, every, false)]
		}); len(named) > 0 {
			t.Errorf("faulty %g of the time: named %v", duty, named)
		}
	}
}

func TestAmongSlowPollersALieIsNamedInEightPolls(t *testing.T) {
	const every = 12
	b := newBench(t, 0)
	b.slow, b.every = seats, every
	for name, lists := range map[string]func(window, seat int) (from, to int){
		"a steady flood": func(_, seat int) (int, int) { return 0, 170 * (1 - min(1, seat)) },
		"a moving flood": func(w, seat int) (int, int) { return 20 * w, 20*w + 20*(1-min(1, seat)) },
		"hiding":         func(_, seat int) (int, int) { return 0, 3 * min(1, seat) },
	} {
		if named := b.script(10*every, certain, lists); len(named) != 1 || named["0"] != 8*every-1 {
			t.Errorf("%s: named %v", name, named)
		}
	}
}

func TestLiarsGainNoTimeByClaimingToPollSeldom(t *testing.T) {
	b := newBench(t, 0)
	b.slow, b.every = 10, 1000
	if named := b.script(suspects.Span, certain, func(w, seat int) (int, int) { return 0, min(3, 1+w/4) * min(1, seat/10) }); len(named) != 10 {
		t.Errorf("named %v", named)
	}
}

func TestFaultsShorterThanAWindowNameNobody(t *testing.T) {
	for name, sees := range map[string]func(window, seat int) (from, to int){
		"one misses a new fault in every window": func(w, seat int) (int, int) { return w, w + min(1, seat) },
		"one alone sees some in every third":     func(w, seat int) (int, int) { return w, w + 3*(1-min(1, seat+w%3)) },
		"a bare majority sees one flap 5 times":  func(w, seat int) (int, int) { return 0, 10 * (1 - min(1, seat/11+w/5)) },
	} {
		if named := newBench(t, 0).script(3*suspects.Span, certain, sees); len(named) > 0 {
			t.Errorf("%s: named %v", name, named)
		}
	}
}

func TestACollectorThatListsNothingIsNamedOnceItMissesAFault(t *testing.T) {
	b := newBench(t, 0)
	if b.play(suspects.Span, 0, 0, attacking(liar.Hide, 1)); len(b.findings()) > 0 {
		t.Fatalf("with nothing to hide: %+v", b.findings())
	}
	b.play(1, 1, world.ClearShift, attacking(liar.Hide, 1))
	if b.play(1, 0, 0, attacking(liar.Hide, 1)); len(b.findings()) != 1 {
		t.Errorf("%+v", b.findings())
	}
}

func TestPeersThatOnlyLackDataDoNotMakeAQuietCollectorAHider(t *testing.T) {
	if named := newBench(t, 0).hear(2*suspects.Span, func(window, seat int) *fdr.Report {
		r := new(fdr.Report)
		if window == suspects.Span && seat > 0 { // A brief fault, which the first seat misses.
			r = listing(0, 1, certain)
		}
		r.NoData = []uint32{uint32(100 + 2*seat), uint32(101 + 2*seat)}
		return r
	}); len(named) > 0 {
		t.Errorf("named %v", named)
	}
}

func TestASeatThatWasNeverHeardDoesNotBackLiarsWhoClaimToPollOften(t *testing.T) {
	const every, dead, first = 12, 10, seats - 1 // The seats before the dead one lie.
	b := newBench(t, 0)
	for seat := uint32(dead + 1); seat < seats; seat++ {
		b.SetPolling(seat, every)
	}
	named := b.hear(2*suspects.Span, func(window, seat int) *fdr.Report {
		switch {
		case seat == dead:
			return nil
		case seat == first && window < every: // It alone has polled during a fault.
			return listing(0, 170, certain)
		}
		return new(fdr.Report)
	})
	if delete(named, "10"); len(named) > 0 {
		t.Errorf("named %v", named)
	}
}

func TestALateReportDoesNotBackLiarsWhoClaimToPollSeldom(t *testing.T) {
	const liars = 10
	b := newBench(t, 0)
	for seat := range uint32(seats) {
		if b.SetPolling(seat, 0); seat < liars {
			b.SetPolling(seat, 1000)
		}
	}
	if named := b.hear(suspects.Span, func(window, seat int) *fdr.Report {
		switch seat {
		case liars + window%(seats-liars):
			return nil
		case 0:
			return listing(0, 170, certain)
		}
		return new(fdr.Report)
	}); len(named) != 1 {
		t.Errorf("named %v", named)
	}
}
