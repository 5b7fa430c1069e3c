package window

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestTheCutoffLosesNoReportThatASlowHolderHas(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		r.at(time.Second, func() { r.locked(func() { r.slow[2] = 700 * ms }) })
		for seat := range need {
			r.post(0, seat, wire.Cutoff-hop-ms, strong(5), 2)
		}
		if got := r.result(); !slices.Equal(got.found(), []uint32{r.line(0, 5)}) || got.late.Status != wire.Published {
			t.Errorf("%+v after %v", got.late, got.final)
		}
	})
}

func TestAHolderThatStallsAtTheCutoffDefersNoList(t *testing.T) {
	for _, from := range []time.Duration{0, 9 * time.Second, wire.Cutoff} {
		scenario(t, func(t *testing.T, r *rig) {
			r.prompt(1, normal)
			r.freeze(from, 2)
			if got := r.result(); got.late.Status != wire.Published || got.final > wire.Cutoff+lastWait+500*ms {
				t.Errorf("stalled from %v: %+v after %v", from, got.late, got.final)
			}
		})
	}
}

// The committee is blind either way, and its one silent seat could not make a clear fault.
func TestOneSilentSeatOfAThinCommitteeHoldsNothing(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.Must(t, &state.Quarantine{Collectors: r.activeEpoch.Committees[0].Members[need:]})
		r.prompt(1, normal)
		for seat := range need - 1 {
			r.send(0, seat, 0, normal)
		}
		if got := r.result(); !slices.Equal(got.Blind, r.activeEpoch.Committees[0].Lines) || got.took > 500*ms {
			t.Errorf("%d blind lines after %v", len(got.Blind), got.took)
		}
	})
}

func TestCommitteesThatCannotReportAreNoSilentMajority(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		for _, committee := range r.activeEpoch.Committees[:committees-3] {
			r.Must(t, &state.Quarantine{Collectors: committee.Members})
		}
		r.prompt(committees-2, normal) // One more is dark.
		if got := r.result(); got.took > 500*ms {
			t.Errorf("it took %v", got.took)
		}
	})
}

// Line 7 has just enough verdicts, and the last of them comes a little after the rest.
func TestNoPromptVerdictIsLeftOutOfALineThatNeedsIt(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		r.send(0, 0, 25*ms, normal)
		for seat := 1; seat < seats; seat++ {
			r.send(0, seat, 0, map[bool]fdr.Report{true: normal, false: {NoData: []uint32{7}}}[seat < need])
		}
		if got := r.result(); got.BlindLines > 0 {
			t.Errorf("%+v", got)
		}
	})
}

// No report comes, so the first window waits for its cutoff.
func TestOverdueWindowsAreDeferredAtOnceHoweverManyElectionsFollow(t *testing.T) {
	lengthy.Test(t)
	for _, every := range []time.Duration{never, 2 * time.Second} {
		scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, time.Minute, func(t *testing.T, r *rig) {
			resumed := time.Now()
			for after, next := every, uint64(0); after < wire.Cutoff; after, next = after+every, next+1 {
				time.AfterFunc(after, func() { r.elect(2 + next%4) })
			}
			if took := r.closed().Add(r.result().took).Sub(resumed); took > time.Second {
				t.Errorf("with an election every %v, the first set came after %v", every, took)
			}
		})
	}
}

// Every window of the outage has its reports but the first, whose list stays open.
func TestALongBacklogIsPulledWhileItsFirstListIsOpen(t *testing.T) {
	lengthy.Test(t)
	scenarioOn(t, wire.Schedule{Window: 500 * ms}, 4*time.Minute, func(t *testing.T, r *rig) {
		resumed := time.Now()
		r.trip.Store(uint64(200 * ms))
		for r.window++; !r.closed().After(resumed); r.window++ {
			r.prompt(0, normal)
		}
		for r.window = r.Head().First + 1; !r.closed().After(resumed); r.window++ {
			r.result()
		}
		if took := time.Since(resumed); took > 2*wire.Cutoff || r.Head().LateFinal(r.Head().First) {
			t.Errorf("the other lists were final %v after the outage, and these are open: %v", took, r.Head().Open)
		}
	})
}

// The next leader has views from before it learnt of a quarantine.
func TestViewsFromAnOlderStateAreNotUsed(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.trip.Store(uint64(never))
		r.prompt(1, normal)
		for seat := range seats {
			r.send(0, seat, 0, map[bool]fdr.Report{true: strong(5), false: normal}[seat < need])
		}
		r.at(100*ms, func() { r.locked(func() { r.depose(); r.leader.Store(2); r.elections.Add(1) }) })
		r.at(200*ms, func() {
			r.Must(t, &state.Quarantine{Collectors: r.activeEpoch.Committees[0].Members[:1]})
			r.trip.Store(uint64(2 * hop))
			r.elect(2)
		})
		if got := r.result(); len(got.found()) > 0 {
			t.Errorf("%v alerted on a quarantined collector's word", got.found())
		}
	})
}

// The leader's commits were slow when it last led. When it leads again, its first commit is a late list.
func TestASlowCommitOfAnEarlierWindowDefersNoList(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.trip.Store(uint64(7 * time.Second))
		r.prompt(0, normal)
		r.at(7500*ms, func() { r.elect(2); r.trip.Store(uint64(2 * hop)) })
		r.result()
		r.window++
		r.prompt(1, normal)
		r.at(5*time.Second, func() { r.elect(1) })
		if got := r.result(); got.late.Status != wire.Published {
			t.Errorf("%+v after %v", got.late, got.final)
		}
	})
}

// Most views have come when a collector is quarantined. The leader still awaits the last committee.
func TestAQuarantineDuringAWindowDoesNotHoldIt(t *testing.T) {
	for _, touched := range []int{1, committees} {
		scenario(t, func(t *testing.T, r *rig) {
			r.prompt(1, strong(3))
			r.at(120*ms, func() {
				for _, committee := range r.activeEpoch.Committees[committees-touched:] {
					r.locked(func() { r.Must(t, &state.Quarantine{Collectors: committee.Members[:1]}) })
				}
			})
			if got := r.result(); got.took > 500*ms || len(got.Alerts) != committees-1 {
				t.Errorf("in %d committees: %d alerts after %v", touched, len(got.Alerts), got.took)
			}
		})
	}
}

// Aggregator 2 has applied nothing since before the epoch was announced. It sends heartbeats, and can answer no last call.
func TestAFollowerThatIsAnEpochBehindIsNotWaitedFor(t *testing.T) {
	keepsItsCutoffs(t, func(*rig) {})
}

// Every aggregator is so short of processor time that its notes take 16 s. At the deadline the leader has heard the same
// as in a world with other faults, or none, so no set that it could publish is right in both.
func TestLimitStarvedAggregatorsDeferWindows(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.locked(func() {
			for id := range r.nodes {
				r.slow[id] = 16 * time.Second
			}
		})
		r.prompt(0, strong(3))
		got := r.result()
		if len(got.found()) != committees {
			t.Fatalf("%d clear faults alerted", len(got.found()))
		}
		if got.Status != wire.Deferred {
			t.Errorf("%v", got)
		}
	})
}

// Aggregator 2 hears of the epoch long after the others and the collectors, and then leads.
func TestALeaderThatHeardOfAnEpochLateKeepsItsCutoffs(t *testing.T) {
	keepsItsCutoffs(t, func(r *rig) {
		r.at(8*time.Second, func() { r.hung[2].Store(nil); r.elect(2) })
	})
}

// The same, but the others have just heard of the next epoch too, which says nothing of when they heard of this one.
func TestALeaderThatHeardOfTwoEpochsAtOnceKeepsItsCutoffs(t *testing.T) {
	keepsItsCutoffs(t, func(r *rig) {
		r.at(7*time.Second, func() { r.locked(func() { r.Must(t, statetest.ChangeLines(r.Head(), "line\nnewer\n")...) }) })
		r.at(8*time.Second, func() { r.hung[2].Store(nil); r.elect(2) })
	})
}

// keepsItsCutoffs plays the first window of an epoch that aggregator 2 has not heard of. If no report comes,
// the set waits until the cutoff, and the window is missed. If a line hangs on one report, the list waits as long.
func keepsItsCutoffs(t *testing.T, meanwhile func(*rig)) {
	for _, reported := range []bool{false, true} {
		scenario(t, func(t *testing.T, r *rig) {
			r.hung[2].Store(r.Head())
			r.prompt(0, normal)
			lines, outcome := []string{"line", "new"}, r.passed
			if reported {
				for _, id := range r.activeEpoch.Inventory.ActiveIDs() {
					lines = append(lines, r.activeEpoch.Inventory.Name(id))
				}
			}
			r.locked(func() { r.Must(t, statetest.ChangeLines(r.Head(), strings.Join(lines, "\n"))...) })
			if r.window++; reported {
				r.holdToCutoff()
				outcome = r.result
			}
			meanwhile(r)
			if got := outcome(); got.Epoch == 1 || got.Status != wire.Published || got.final > wire.Cutoff+time.Second || reported && got.late.Status != wire.Published {
				t.Errorf("reported %v: %v", reported, got)
			}
		})
	}
}
