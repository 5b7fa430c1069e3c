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

// Seat 0 can reach three lines that no other can. Every 12 windows a line fails for a moment, and all report that.
func TestStandingFaultsDoNotCountAgainAfterANewOneIsReported(t *testing.T) {
	for name, edits := range map[string]bool{"on one list": false, "while lines are retired": true} {
		b := newBench(t, 0)
		for round := range 8 {
			if committee := &b.epoch.Committees[0]; edits && round%4 == 3 {
				committee.Lines = committee.Lines[:len(committee.Lines)-1]
			}
			named := b.hear(12, func(window, seat int) *fdr.Report {
				report, blip := listing(0, 3*min(1, seat), certain), listing(10+round, 10+round, certain)
				if window == 1 {
					blip = listing(10+round, 11+round, certain)
				}
				return &fdr.Report{Lines: append(report.Lines, blip.Lines...), P: append(report.P, blip.P...)}
			})
			if len(named) > 0 {
				t.Fatalf("%s: named %v in round %d", name, named, round)
			}
		}
	}
}

// In an outage of 100 lines, seat 0 reports only the first. Long after the repair three of the others fail in turn, and it hides them.
func TestAReportAnswersForOtherFaultsOnlyUntilTheirRepair(t *testing.T) {
	b := newBench(t, 0)
	named := b.hear(4*suspects.Span, func(window, seat int) *fdr.Report {
		if window >= 3 {
			return listing(0, 0, certain)
		}
		return listing(0, 1+99*min(1, seat), certain)
	})
	if len(named) > 0 {
		t.Fatalf("named %v for the outage", named)
	}
	named = b.hear(4*suspects.Span, func(window, seat int) *fdr.Report {
		line := 10 + window/suspects.Span
		return listing(line, line+min(1, seat), certain)
	})
	if _, is := named["0"]; !is || len(named) > 1 {
		t.Errorf("named %v, want only the hider", named)
	}
}
