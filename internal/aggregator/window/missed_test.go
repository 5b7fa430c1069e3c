package window

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

var tenSeconds = wire.Schedule{Window: 10 * time.Second}

// The majority is lost just before a close. Collectors come back within 4 s of its return, and one never does.
func TestAShortOutageLosesNoFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for ends := 9 * time.Second; ends <= 16*time.Second; ends += 700 * ms {
		scenario(t, func(t *testing.T, r *rig) {
			r.at(-time.Second, func() { r.elect(0) })
			r.at(ends, func() { r.elect(2) })
			for i := 1; i < seats*committees; i++ {
				r.send(i%committees, i/committees, ends+time.Duration(i)*4*time.Second/(seats*committees), twoFaults())
			}
			if got := r.result(); len(got.found()) != 2*committees || !got.late.Complete {
				t.Errorf("if it ends after %v: %v", ends, got)
			}
		})
	}
}

// A set was committed before the outage, with a line in doubt. The report that it needs comes 40 s after.
func TestAListThatAnOutageInterruptsWaitsPastItsCutoff(t *testing.T) {
	t.Parallel()
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range seats {
			r.send(0, seat, map[bool]time.Duration{true: 48 * time.Second}[seat == 0], map[bool]fdr.Report{true: strong(7), false: normal}[seat < need])
		}
		r.at(2*time.Second, func() { r.elect(0) })
		r.at(8*time.Second, func() { r.elect(3) })
		if got := r.result(); got.Status != wire.Published || len(got.late.Alerts) != 1 || !got.late.Complete {
			t.Errorf("%v", got)
		}
	})
}

// Each committee has faults of many strengths, some of which only the ranking admits, and some of which it does not.
func TestALateRankingFindsWhatALiveOneWould(t *testing.T) {
	t.Parallel()
	var report fdr.Report
	for position, p := range []float64{1e-13, 1e-9, 1e-6, 3e-5, 1e-3, 4e-3} {
		report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, must.Get(fdr.ParseP(p)))
	}
	var live []uint32
	scenario(t, func(_ *testing.T, r *rig) {
		r.prompt(0, report)
		live = r.result().found()
	})
	if len(live) <= committees || len(live) >= committees*len(report.Lines) {
		t.Fatalf("a live window has %d alerts", len(live))
	}
	for _, newLeader := range []time.Duration{never, 50 * ms, 300 * ms, 5 * time.Second} {
		scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
			time.AfterFunc(newLeader, func() { r.elect(2) })
			for i := range seats * committees {
				r.send(i/seats, i%seats, time.Since(r.closed())+map[bool]time.Duration{true: 8 * time.Second}[i == 0], report)
			}
			if got := r.result(); !slices.Equal(got.found(), live) {
				t.Errorf("with a new leader after %v: %v, and %d live", newLeader, got, len(live))
			}
		})
	}
}

// A committee is dead, so the list stays open. The others' weak candidates are dropped meanwhile, as a weak storm's would be.
func TestWeakCandidatesThatWereDroppedArePulledAgain(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		for _, node := range r.nodes {
			node.weakBudget.Store(1)
		}
		r.prompt(1, weakFault())
		if got := r.result(); len(got.found()) != committees-1 || got.late.Complete {
			t.Errorf("%v", got)
		}
	})
}

// No holder has a majority of the committee, and its collectors cannot be asked.
func TestAMissedWindowsSplitReportsAreMerged(t *testing.T) {
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		r.prompt(1, twoFaults())
		for seat := range seats {
			r.post(0, seat, 0, twoFaults(), uint64(2+seat%3))
		}
		if got := r.result(); len(got.found()) != 2*committees || !got.late.Complete {
			t.Errorf("%v", got)
		}
	})
}

// One committee never sends its backlog, which keeps the missed lists open. A live window has a late alert.
func TestAnOpenMissedListDelaysNoLiveList(t *testing.T) {
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		first, live := r.window, r.schedule.At(time.Now())+1
		for ; r.window <= live; r.window++ {
			r.prompt(2, normal)
			for seat := range seats {
				if r.window >= live-1 {
					r.send(0, seat, 0, normal)
				}
				r.send(1, seat, map[bool]time.Duration{true: 3 * time.Second}[r.window == live], strong(3))
			}
		}
		r.window = live
		if got := r.result(); got.took > time.Second || len(got.late.Alerts) != 1 || got.late.Status != wire.Published || r.Head().LateFinal(first) {
			t.Errorf("%v, with %+v", got, r.Head().Missed)
		}
	})
}

// Most of one committee runs 0.4.0 in a storm: it pings, and sends no further than five windows past the last final one.
// Another has one collector left, which keeps each of those lists open. They catch up all the same.
func TestCollectorsThatWaitForTheOldestListLoseNoClearFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	scenarioOn(t, tenSeconds, 2*time.Minute, func(t *testing.T, r *rig) {
		const windows, room = 50, 5
		first, members := r.window, r.activeEpoch.Committees[1].Members
		for ; r.window < first+windows; r.window++ {
			r.prompt(2, normal)
			r.send(0, 0, 0, normal)
		}
		go func() {
			for next := first; next < first+windows && t.Context().Err() == nil; time.Sleep(time.Second) {
				for _, collector := range members {
					r.nodes[r.owners(1)[0]].Reports.Hear(collector)
				}
				for ; next <= min(r.Head().FinalFor(members[0])+room, r.schedule.LastClosed(time.Now())); next++ {
					for _, collector := range members {
						r.deliver(r.owners(1)[0], sent{next, collector}, wire.AppendFindings(nil, new(strong(3))))
					}
				}
			}
		}()
		for r.window = first; r.window < first+windows; r.window++ {
			if got := r.result(); len(got.found()) != 1 || r.window > first+30 && (len(got.Alerts) != 1 || got.late.Status != wire.Published) {
				t.Errorf("window %d: %v", r.window-first, got)
			}
		}
	})
}

// A line of a missed window hangs on one collector. The rest of its committee goes on reporting.
func TestAListWaitsUntilTheHorizonForASeatThatMayHaveItsReport(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, scene := range map[string]struct {
		comes, saysNone bool
		final           time.Duration
	}{
		"it comes":    {comes: true, final: 10 * time.Minute},
		"it never":    {final: 15 * time.Minute},
		"it has none": {saysNone: true, final: backlogPatience},
	} {
		scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
			first, outage, collector := r.window, time.Since(r.closed()), r.activeEpoch.Committees[0].Members[0]
			if scene.comes {
				r.send(0, 0, outage+10*time.Minute, strong(7))
			} else if scene.saysNone {
				time.AfterFunc(time.Second, func() { r.nodes[r.owners(0)[0]].Reports.TakeNone(collector, first) })
			}
			for ; r.window < first+100; r.window++ {
				for i := 1; i < seats*committees; i++ {
					r.send(i/seats, i%seats, 0, map[bool]fdr.Report{true: strong(7), false: normal}[r.window == first && i < need])
				}
			}
			r.window = first
			if got := r.result(); got.final-outage > 5*time.Minute || got.late.Complete {
				t.Errorf("%s: the list itself is %v", name, got)
			}
			got := r.amended()
			if took := got.final - outage; took < scene.final || took > scene.final+3*wire.Cutoff || len(got.found()) == 1 != scene.comes || got.late.Complete != scene.comes {
				t.Errorf("%s: %v", name, got)
			}
		})
	}
}

// The leader is elected again while the first window's late alerts, which fill a batch, are on their way to the log.
func TestAStormsBacklogOutlastsAnElectionOfTheSameLeader(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	scenarioOf(t, 1000+linesPerBatch/committees, tenSeconds, 45*time.Second, func(t *testing.T, r *rig) {
		var storm fdr.Report
		for position := range uint32(linesPerBatch/committees + 100) {
			storm.Lines, storm.P = append(storm.Lines, position), append(storm.P, fdr.Strong)
		}
		r.prompt(0, storm)
		must.Get(r.Await(t.Context(), func(h *state.Head) bool { return len(h.Missed) > 0 }))
		r.trip.Store(uint64(never))
		time.Sleep(5 * time.Second)
		r.trip.Store(uint64(2 * hop))
		r.elect(1)
		time.Sleep(wire.Cutoff)
		if found := len(must.Get(r.Late(r.window)).Alerts); found != committees*len(storm.Lines) {
			t.Errorf("%d late alerts", found)
		}
	})
}

// Reporters send the newest first, and then the others one at a time. Three of committee 0 hide, and are quick, as is one honest seat.
func TestWeakFaultsWaitForReportersThatAreSlowWithTheirBacklog(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	weak := fdr.Report{Lines: []uint32{5}, P: []fdr.P{must.Get(fdr.ParseP(1e-8))}}
	for _, each := range []time.Duration{300 * ms, 3 * time.Second} {
		scenarioOn(t, tenSeconds, 5*time.Minute, func(t *testing.T, r *rig) {
			first, resumed := r.window, time.Now()
			for ; r.window < first+45; r.window++ {
				r.prompt(1, normal)
				for seat := range seats {
					after := max(0, resumed.Sub(r.closed()))
					if seat > 3 && r.window < first+29 {
						after += time.Duration(r.window-first) * each
					}
					r.post(0, seat, after, map[bool]fdr.Report{true: normal, false: weak}[seat < 3], r.owners(0)...)
				}
			}
			for r.window = first; r.window < first+40; r.window++ {
				if got := r.result(); len(got.found()) != 1 {
					t.Errorf("with a report every %v, window %d is %v", each, r.window-first, got)
				}
			}
		})
	}
}

// Some collectors have long been dead, and a tenth fall silent in the outage.
func TestLiarsAndTheDeadHoldNoWindowThatClosesAfterAnOutage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, dead := range []int{15, 40} {
		for _, ends := range []time.Duration{53 * time.Second, 59 * time.Second} {
			scenario(t, func(t *testing.T, r *rig) {
				const liars = seats * committees / 10
				first := r.window
				for ; r.window < first+12; r.window++ {
					for i := dead; i < seats*committees; i++ {
						if i >= dead+liars || r.window < first+3 {
							r.send(i%committees, i/committees, 0, normal)
						}
					}
				}
				r.window = first + 3
				r.at(-time.Second, func() { r.elect(0) })
				r.at(ends, func() { r.elect(2) })
				r.window = first + 9
				if got := r.result(); got.took > 3*time.Second {
					t.Errorf("with %d dead, after an outage of %v: %v", dead, ends, got)
				}
			})
		}
	}
}

// Four fifths of the fleet are back at once. The rest are whole committees, which take the 2 s between their attempts.
func TestAShortOutageWaitsForEveryCollectorsNextAttempt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for ends := 4 * time.Second; ends <= 15*time.Second; ends += time.Second {
		scenario(t, func(t *testing.T, r *rig) {
			r.at(-time.Second, func() { r.elect(0) })
			r.at(ends, func() { r.elect(2) })
			for i := range seats * committees {
				r.send(i/seats, i%seats, ends+map[bool]time.Duration{true: 2 * time.Second}[i/seats < 3], twoFaults())
			}
			if got := r.result(); len(got.found()) != 2*committees {
				t.Errorf("if it ends after %v: %v", ends, got)
			}
		})
	}
}

// A list from before the outage is slow to be marked as missed. The rig fails the test if a later list tries to end before that.
func TestAMissedListDoesNotEndBeforeAnEarlierLiveOne(t *testing.T) {
	t.Parallel()
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		r.at(2*time.Second, func() { r.elect(0) })
		r.at(time.Minute, func() { r.elect(2) })
		marked := r.closed().Add(time.Minute + 5*time.Second)
		r.locked(func() {
			r.drop = func(c state.Command) bool { _, miss := c.(*state.Miss); return miss && time.Now().Before(marked) }
		})
		r.window++
		r.prompt(0, strong(3))
		if got := r.result(); !got.whole() {
			t.Errorf("%v", got)
		}
	})
}

// Two seats of each committee are still linked to its second owner. The first has enough for a view, but not for the weak fault.
func TestJustAfterAnOutageASetFetchesTheReportsThatWentElsewhere(t *testing.T) {
	t.Parallel()
	scenario(t, func(t *testing.T, r *rig) {
		r.at(-9*time.Second, func() { r.elect(0) })
		r.at(-time.Second, func() { r.elect(2) })
		for i := range seats * committees {
			r.post(i/seats, i%seats, 0, weakFault(), r.owners(i / seats)[min(1, i%seats/5)])
		}
		if got := r.result(); len(got.Alerts) != committees || got.took > time.Second {
			t.Errorf("%v", got)
		}
	})
}

// A silent seat keeps line 7 in doubt. Collectors drop their reports a minute after the horizon.
func TestAListThatIsHeldToTheHorizonKeepsItsWeakFaultsUnderANewLeader(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	scenarioOn(t, wire.Schedule{Window: 3 * time.Second}, 20*time.Second, func(t *testing.T, r *rig) {
		first, horizon := r.window, time.Duration(r.schedule.Horizon())*r.schedule.Window
		r.nodes[2].weakBudget.Store(0)
		r.prompt(1, weakFault())
		for seat := range seats - 1 {
			r.send(0, seat, 0, []fdr.Report{strong(7), normal}[seat/(need-1)])
		}
		r.at(horizon+time.Second, func() { r.elect(2) })
		r.at(horizon+time.Minute, func() { r.locked(func() { clear(r.reports) }) })
		for r.window++; r.window < first+r.schedule.Horizon()+25; r.window++ {
			r.prompt(0, normal)
		}
		r.window = first
		if got := r.amended(); len(got.found()) != committees-1 || got.final < horizon || got.final > horizon+time.Minute {
			t.Error(got)
		}
	})
}

// Each committee has a weak fault in each window. One comes back only minutes after the others, and in two parts.
func TestABacklogBeyondTheHorizonWaitsAHorizonFromTheOutagesEnd(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const windows = 110
	scenarioOn(t, tenSeconds, windows*tenSeconds.Window, func(t *testing.T, r *rig) {
		first, resumed := r.window, time.Now()
		for ; r.window < first+windows+40; r.window++ {
			r.prompt(1, weakFault())
			for seat := range seats {
				r.send(0, seat, max(0, resumed.Add(time.Duration(2+3*(seat/need))*time.Minute).Sub(r.closed())), weakFault())
			}
		}
		defer time.AfterFunc(time.Minute, func() { r.elect(2) }).Stop()
		for r.window = first; r.window < first+windows; r.window++ {
			if got := r.amended(); len(got.found()) != committees || !got.late.Complete || r.window < first+windows-2 && !got.whole() { // The last two are published before their reports come.
				t.Errorf("window %d: %v", r.window-first, got)
			}
		}
	})
}
