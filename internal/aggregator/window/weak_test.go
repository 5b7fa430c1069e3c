package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// reportOf gives the first lines some p-values.
func reportOf(values ...float64) (report fdr.Report) {
	for position, p := range values {
		report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, must.Get(fdr.ParseP(p)))
	}
	return report
}

// Committees are cut off, with or without an outage, and come back seat by seat. Meanwhile leaders change, commands are
// lost, and quarantines come and go. Each has four faults: a clear one, a nearly clear one, and two that need most of its seats.
func TestNoWayOfComingBackLosesAFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	report := reportOf(1e-13, 2e-12, 1e-8, 3e-5)
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 49))
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		scenarioOn(t, tenSeconds, time.Duration(seed%2)*40*time.Second, func(t *testing.T, r *rig) {
			const windows = 16
			first, began := r.window, time.Now()
			for committee := range committees {
				back, members := make([]time.Duration, seats), r.activeEpoch.Committees[committee].Members
				if cut := 40*time.Second + upTo(90*time.Second); random.IntN(4) == 0 {
					for seat := range back {
						back[seat] = cut + upTo(30*time.Second)
					}
					if banned := members[:random.IntN(seats)]; len(banned) > 0 { // No window closes meanwhile.
						time.AfterFunc(32*time.Second, func() { r.locked(func() { r.Must(t, &state.Quarantine{Collectors: banned}) }) })
						time.AfterFunc(38*time.Second, func() { r.locked(func() { r.Must(t, &state.Release{Collectors: banned}) }) })
					}
				}
				for r.window = first; r.window < first+windows; r.window++ {
					for seat := range seats {
						r.send(committee, seat, max(0, began.Add(back[seat]).Sub(r.closed())), report)
					}
				}
			}
			for range random.IntN(4) {
				leader := uint64(1 + random.IntN(5))
				defer time.AfterFunc(upTo(3*time.Minute), func() { r.elect(leader) }).Stop()
			}
			r.locked(func() {
				r.drop = func(c state.Command) bool {
					return (c.Kind() == new(state.Extend).Kind() || c.Kind() == new(state.Conclude).Kind()) && random.IntN(4) == 0
				}
			})
			for r.window = first; r.window < first+windows; r.window++ {
				if got := r.amended(); len(got.found()) != committees*len(report.Lines) || !got.late.Complete {
					t.Fatalf("seed %d, window %d: %v", seed, r.window-first, got)
				}
			}
		})
	}
}

// A liar keeps the list open, by withholding the report on which a line hangs.
func TestALiarDelaysNoWeakFaultOfAMissedWindow(t *testing.T) {
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		r.prompt(1, weakFault())
		for seat := range seats - 1 {
			r.send(0, seat, 0, []fdr.Report{strong(7), normal}[seat/(need-1)])
		}
		time.Sleep(r.schedule.Lull() + 500*ms) // No turn begins around a close.
		if got := r.passed(); len(got.found()) != committees-1 || got.late.Final {
			t.Error(got)
		}
	})
}

// Alone, the fault of the one prompt committee is too weak.
func TestAWeakFaultAlertsOnceLateOnesHaveLoweredTheThreshold(t *testing.T) {
	t.Parallel()
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(committees-1, reportOf(1e-4))
		for i := range seats * (committees - 1) {
			r.send(i/seats, i%seats, 2*wire.Cutoff, strong(1, 2, 3, 4, 5))
		}
		if got := r.amended(); len(got.Alerts) > 0 || !slices.Contains(got.found(), r.line(committees-1, 0)) || !got.late.Complete {
			t.Error(got)
		}
	})
}

// In a storm, a collector of 0.4.0 sends nothing beyond about 30 windows after the last that it may drop.
func TestALiarCannotSilenceItsCommitteesOldCollectorsInAStorm(t *testing.T) {
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		first := r.window
		r.holdToCutoff()
		back := r.schedule.At(time.Now())
		for r.window < first+40 {
			r.window++
			r.prompt(0, normal)
		}
		for r.window = back; r.window <= first+40; r.window++ {
			r.passed()
			kept := func(committee int) int64 {
				return r.window - max(back, r.Head().FinalOnceSent(r.activeEpoch.Committees[committee].Members[0], r.window))
			}
			if kept(0) > 30 || r.window > back+1 && kept(1) > 0 {
				t.Errorf("of the reports since the outage, the liar's committee keeps %d, and another %d", kept(0), kept(1))
			}
		}
		if absent := r.activeEpoch.Committees[0].Members[seats-1]; r.Head().FinalOnceSent(absent, 0) >= first {
			t.Error("an absent collector may drop the report that is needed")
		}
	})
}
