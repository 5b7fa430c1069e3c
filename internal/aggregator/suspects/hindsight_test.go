package suspects_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// script plays windows in which each seat lists a range of lines at one p-value.
// It returns the window in which each collector was first named.
func (b *bench) script(windows int, p fdr.P, lists func(window, seat int) (from, to int)) map[string]int {
	b.Scorers = suspects.Scorers{}
	for seat := range uint32(b.slow) {
		b.SetPolling(seat, b.every)
	}
	return b.hear(windows, func(window, seat int) *fdr.Report {
		from, to := lists(window, seat)
		return listing(from, to, p)
	})
}

func listing(from, to int, p fdr.P) *fdr.Report {
	r := new(fdr.Report)
	for line := from; line < to; line++ {
		r.Lines, r.P = append(r.Lines, uint32(line)), append(r.P, p)
	}
	return r
}

// hear is script for any reports, and goes on from the windows so far.
func (b *bench) hear(windows int, report func(window, seat int) *fdr.Report) map[string]int {
	named := map[string]int{}
	for window := range windows {
		reports := make([]*fdr.Report, seats)
		for seat := range reports {
			reports[seat] = report(window, seat)
		}
		b.window++
		b.Observe(b.window, b.epoch, 0, reports, b.rule)
		for _, f := range b.findings() {
			if _, known := named[f.Collector]; !known {
				named[f.Collector] = window
			}
		}
	}
	return named
}

func TestPollingAllLinesFirstOrLastIsNotLying(t *testing.T) {
	lengthy.Test(t)
	const lasts = 60
	b, random := newBench(t, 0), rand.New(rand.NewPCG(2, 2))
	for _, every := range []int{6, 12, suspects.Span} {
		together, scattered := slices.Repeat([]int{every - 1}, seats), make([]int, seats)
		for seat := range scattered {
			scattered[seat] = random.IntN(every)
		}
		last := make([]int, seats)
		together[0], scattered[0], last[0] = 0, 0, every-1
		for _, phases := range [][]int{together, scattered, last} {
			for _, faulty := range []int{1, 3, 170, lines} {
				for _, p := range []fdr.P{fdr.Strong / 2, ^fdr.P(0)} {
					if named := b.script(lasts+2*suspects.Span, p, func(window, seat int) (int, int) {
						if window < phases[seat] || window >= lasts+phases[seat] {
							return 0, 0
						}
						return 0, faulty
					}); len(named) > 0 {
						t.Errorf("polls at %v, %d faults at p = %.0e: named %v", phases, faulty, p.Float(), named)
					}
				}
			}
		}
	}
}

func TestAFloodThatNobodyConfirmsIsNamedWithinASpan(t *testing.T) {
	b := newBench(t, 0)
	for name, flood := range map[string]func(window int) (from, to int){
		"steady":   func(int) (int, int) { return 0, 170 },
		"total":    func(int) (int, int) { return 0, lines },
		"moving":   func(w int) (int, int) { return 20 * w, 20*w + 20 },
		"drifting": func(w int) (int, int) { return w, w + 170 },
		"growing":  func(w int) (int, int) { return 0, 10 + 10*w },
		"in turns": func(w int) (int, int) { return 0, 170 * (1 - w%2) },
		"a burst":  func(w int) (int, int) { return 0, 170 * (1 - min(1, w/5)) },
	} {
		named := b.script(suspects.Span, fdr.Strong, func(window, seat int) (int, int) {
			if seat > 0 {
				return 0, 0
			}
			return flood(window)
		})
		if _, is := named["0"]; !is || len(named) > 1 {
			t.Errorf("%s: named %v", name, named)
		}
	}
}

func TestAFlooderStaysNamedForAsLongAsItFloods(t *testing.T) {
	b := newBench(t, 0)
	for windows := suspects.Span; windows < 3*suspects.Span; windows += 3 {
		b.script(windows, fdr.Strong, func(_, seat int) (int, int) { return 0, 170 * (1 - min(1, seat)) })
		if f := b.findings(); len(f) != 1 || f[0].Windows != suspects.Span {
			t.Fatalf("after %d windows: %+v", windows, f)
		}
	}
}

func TestAFloodOfLinesThatAreOffIsNamedAtOnce(t *testing.T) {
	b := newBench(t, 0.5)
	if b.play(5, 0, 0, attacking(liar.Flood, 1)); len(b.findings()) != 1 {
		t.Errorf("%+v", b.findings())
	}
}

// Ten liars and the first to poll are a majority, which the liars can then take away.
func TestLiarsCannotFrameThoseWhoHaveYetToPoll(t *testing.T) {
	const liars, every, lasts = 10, suspects.Span, 60
	named := newBench(t, 0).script(lasts+2*every, ^fdr.P(0), func(window, seat int) (int, int) {
		phase := min(1, seat-liars) * (every - 1)
		if seat < liars && window < 10 || seat >= liars && window >= phase && window < lasts+phase {
			return 0, 5
		}
		return 0, 0
	})
	for name := range named {
		if len(name) > 1 {
			t.Fatalf("named %v", named)
		}
	}
}

// Reports give lines by position, and retiring one moves all that follow it.
func TestRetiringLinesDoesNotMakeTheFirstToPollAFlooder(t *testing.T) {
	const retired = 5
	b := newBench(t, 0)
	b.script(8, certain, func(_, seat int) (int, int) { return 100, 104 - 4*min(1, seat) })
	committee := &b.epoch.Committees[0]
	committee.Lines = committee.Lines[retired:]
	if named := b.hear(suspects.Span, func(int, int) *fdr.Report {
		return listing(100-retired, 104-retired, certain)
	}); len(named) > 0 {
		t.Errorf("named %v", named)
	}
}

func TestAChangeOfLinesDoesNotMakeLiarsOfTheFirstAndLastToSeeARecovery(t *testing.T) {
	const retired, every = 5, 12
	for name, at := range map[string]struct{ alone, others int }{"last": {every, 0}, "first": {0, every}} {
		b := newBench(t, 0)
		b.script(2*every, certain, func(int, int) (int, int) { return 100, 104 })
		committee := &b.epoch.Committees[0]
		committee.Lines = committee.Lines[retired:]
		if named := b.hear(suspects.Span, func(window, seat int) *fdr.Report {
			if seat == 0 && window < at.alone || seat > 0 && window < at.others {
				return listing(100-retired, 104-retired, certain)
			}
			return new(fdr.Report)
		}); len(named) > 0 {
			t.Errorf("the %s: named %v", name, named)
		}
	}
}

func TestAChangeOfLinesExcusesNoFloodOfAFaultsOldPositions(t *testing.T) {
	b := newBench(t, 0)
	b.script(8, certain, func(int, int) (int, int) { return 100, 104 })
	committee := &b.epoch.Committees[0]
	committee.Lines = committee.Lines[5:]
	if named := b.hear(suspects.Span, func(_, seat int) *fdr.Report {
		return listing(100, 104-4*min(1, seat), certain)
	}); len(named) != 1 {
		t.Errorf("named %v", named)
	}
}
