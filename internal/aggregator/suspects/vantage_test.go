package suspects_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/fdr"
)

func TestThoseWhoCanReachALineThatMostCannotAreNotHiders(t *testing.T) {
	for name, sees := range map[string]func(window, seat int) (from, to int){
		"a bare majority loses a line":                               func(_, seat int) (int, int) { return 0, min(1, seat/10) },
		"all but one lose two lines":                                 func(_, seat int) (int, int) { return 0, 2 * min(1, seat) },
		"a bare majority loses a node":                               func(w, seat int) (int, int) { return 0, min(170, 100*w) * min(1, seat/10) },
		"it loses a line time and again":                             func(w, seat int) (int, int) { return 0, min(1, seat/10) * (w / 20 % 2) },
		"all but one lose ever more lines, and all see a real fault": func(w, seat int) (int, int) { return 0, 1 + w/10*min(1, seat) },
	} {
		for _, every := range []int{1, 3} {
			b := newBench(t, 0)
			b.slow, b.every = seats, every
			if named := b.script(5*suspects.Span, certain, sees); len(named) > 0 {
				t.Errorf("%s, with a poll every %d windows: named %v", name, every, named)
			}
		}
	}
}

func TestPassingThreeSeparateFaultsAndReportingNoneIsHiding(t *testing.T) {
	named := newBench(t, 0).hear(2*suspects.Span, func(window, seat int) *fdr.Report {
		return listing(window/15, window/15+min(1, seat/10), certain)
	})
	if len(named) != 10 || named["0"] != 30 {
		t.Errorf("named %v", named)
	}
}

func TestFloodersCannotFrameThoseWhoDoNotShareOnePollersTrouble(t *testing.T) {
	named := newBench(t, 0).hear(2*suspects.Span, func(window, seat int) *fdr.Report {
		if seat < seats/2 {
			return listing(0, lines, certain)
		}
		return listing(window/15, window/15+seat/(seats-1), certain)
	})
	if len(named) != seats/2 {
		t.Errorf("named %v, want only the %d flooders", named, seats/2)
	}
}
