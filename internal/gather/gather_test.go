package gather

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/peer"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/state/statetest"
	"github.com/quorvet/quorvet/internal/wire"
)

// The times in these tests are synctest's, so they are exact.

func scenario(t *testing.T, play func(t *testing.T, r *rig)) {
	synctest.Test(t, func(t *testing.T) { play(t, newRig(t)) })
}

func TestPromptReportsNeedNoGraceEvenWithTwoShardsStalled(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.stalled.Store(uint64(2), time.Now())
		r.stalled.Store(uint64(3), time.Now())
		r.prompt(0)
		if set, took := r.gather(); took > 50*time.Millisecond || set.Reports != seats*committees || len(set.Blind) > 0 {
			t.Fatalf("%+v after %v", set, took)
		}
	})
}

func TestAMinorityCannotHoldAWindowPastTheGrace(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1)
		for seat := range need {
			r.send(0, seat, 0, r.owners(0))
		}
		r.send(0, need, 0, r.owners(0)[:1], 0, 1, 2) // One liar floods one owner, and two say nothing.
		if set, took := r.gather(); took > Grace+2*tick || len(set.Alerts) > 0 {
			t.Fatalf("%+v after %v", set, took)
		}
	})
}

// Seat 0 of committee 0 reports when its case says, and all others at once.
func TestTheGraceIsKeptOnlyForCollectorsThatAreUsuallyPunctual(t *testing.T) {
	const late, slow = 2 * time.Second, 300 * time.Millisecond
	scenario(t, func(t *testing.T, r *rig) {
		for i, c := range []struct {
			sent, took time.Duration
			counted    bool
		}{
			{late, Grace, false}, // No habits are known yet.
			{late, 0, false},
			{slow, 0, false}, // Too late for the set, but punctual from now on.
			{slow, slow, true},
			{late, Grace, false}, {late, Grace, false}, {late, Grace, false},
			{late, 0, false},
		} {
			r.prompt(1)
			r.send(0, 0, c.sent, r.owners(0))
			for seat := 1; seat < seats; seat++ {
				r.send(0, seat, 0, r.owners(0))
			}
			set, took := r.gather()
			if took < c.took || took > c.took+3*tick || (set.Reports == seats*committees) != c.counted {
				t.Errorf("window %d, %+v: %d reports after %v", i, c, set.Reports, took)
			}
		}
	})
}

// The four honest seats of a committee are always late, and its three liars prompt.
func TestCollectorsThatAreNeverPunctualStillRaiseTheirClearFault(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		for _, prompt := range []int{0, 0, 0, 0, need - 1, need - 1} {
			r.prompt(1)
			for seat := range seats {
				switch {
				case seat >= need:
					r.send(0, seat, 0, r.owners(0))
				case seat < prompt:
					r.send(0, seat, 0, r.owners(0), 5)
				default:
					r.send(0, seat, 9*time.Second, r.owners(0), 5)
				}
			}
			if set, took := r.gather(); len(set.Alerts) != 1 {
				t.Fatalf("%+v after %v", set, took)
			}
		}
	})
}

// Liars answer first, last or never, and tell shards different things. Honest
// reports come at any time up to the cutoff, each to any shards, of which two stall.
func TestNoScheduleHidesAClearFault(t *testing.T) {
	for seed := range uint64(60) {
		scenario(t, func(t *testing.T, r *rig) {
			random := rand.New(rand.NewPCG(seed, 0))
			others := random.Perm(4)
			sound := []uint64{leader, uint64(others[0] + 2), uint64(others[1] + 2)}
			frail := []uint64{uint64(others[2] + 2), uint64(others[3] + 2)}
			spread := []time.Duration{100 * time.Millisecond, 3 * time.Second, wire.Cutoff}[seed%3]
			when := func() time.Duration { return min(spread, time.Duration(random.Int64N(int64(spread)*9/8))) }
			for _, id := range frail {
				r.stalled.Store(id, r.closed().Add(when()))
			}
			var want []uint32
			for committee := range committees {
				fault := uint32(random.IntN(20))
				want = append(want, r.term.Committees[committee].Lines[fault])
				for i, seat := range random.Perm(seats) {
					if i < need {
						r.send(committee, seat, when(), frail[:random.IntN(3)], fault)
						r.send(committee, seat, when(), sound[random.IntN(3):][:1], fault)
						continue
					}
					for _, id := range slices.Concat(sound, frail) {
						if random.IntN(3) > 0 {
							r.send(committee, seat, when()*time.Duration(random.IntN(2)), []uint64{id}, []uint32{30, 31}[:random.IntN(3)]...)
						}
					}
				}
			}
			set, took := r.gather()
			if len(set.Alerts) != len(want) || slices.ContainsFunc(want, func(line uint32) bool { return !set.Has(line) }) {
				t.Fatalf("seed %d: got %v after %v, want %v", seed, set.Alerts, took, want)
			}
		})
	}
}

// A busy shard may be slow to tell of a report that came in time, and a leader
// that works through a backlog starts on a window long after its cutoff.
func TestTheCutoffLosesNoReportThatASlowShardHolds(t *testing.T) {
	for _, c := range []struct{ reported, started time.Duration }{
		{wire.Cutoff - time.Millisecond, 0}, {0, 13 * time.Second}, {0, time.Minute},
	} {
		scenario(t, func(t *testing.T, r *rig) {
			r.slow.Store(int64(700 * time.Millisecond))
			r.prompt(1)
			for seat := range need {
				r.send(0, seat, c.reported, []uint64{2, 3, 4}, 5)
			}
			time.Sleep(time.Until(r.closed().Add(c.started)))
			if set, took := r.gather(); len(set.Alerts) != 1 || len(set.Blind) > 0 {
				t.Errorf("%+v: %d alerts and %d blind lines after %v", c, len(set.Alerts), len(set.Blind), took)
			}
		})
	}
}

func TestAShardThatStallsAtTheCutoffDoesNotDeferTheWindow(t *testing.T) {
	for _, from := range []time.Duration{0, 9 * time.Second, wire.Cutoff} {
		scenario(t, func(t *testing.T, r *rig) {
			r.prompt(1)
			r.stalled.Store(uint64(2), r.closed().Add(from))
			if _, took := r.gather(); took > wire.Cutoff+countTimeout+time.Second/2 {
				t.Errorf("stalled from %v: took %v", from, took)
			}
		})
	}
}

func TestALateLeaderDoesNotAwaitAShardThatIsKnownToBeSilent(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1)
		r.stalled.Store(uint64(2), time.Now())
		time.Sleep(time.Until(r.closed().Add(11 * time.Second)))
		_, _ = call(t.Context(), r.gatherer.Mesh, shard.CountCall, 2, shard.Count{}, 2500*time.Millisecond) // As a health check would.
		r.gatherer.Since = time.Now()
		if _, took := r.gather(); took >= 13500*time.Millisecond+countTimeout/2 {
			t.Errorf("took %v", took)
		}
	})
}

// A disk from before a restore may hold another epoch under the same number.
func TestAShardWithAnotherEpochIsIgnored(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		epoch, err := placement.Synthetic(600, seats*2, seats, placement.Key{})
		if err != nil {
			t.Fatal(err)
		}
		mesh := peer.NewMesh(5, nil)
		shard.New(statetest.New(t, r.replica.Head().Schedule, epoch, r.window).Head, time.Now).Serve(mesh)
		r.astray = mesh
		r.prompt(0)
		if set, _ := r.gather(); set.Reports != seats*committees {
			t.Fatalf("got %+v", set)
		}
	})
}

func TestACollectorThatIsSeatedAgainIsAwaited(t *testing.T) {
	term := func(number uint64, members ...uint32) *state.Term {
		return &state.Term{Epoch: &placement.Epoch{
			Number: number, Collectors: make([]placement.Collector, 4),
			Committees: []placement.Committee{{Members: members}}, Rule: evidence.Params{PerLine: 3},
		}}
	}
	roster, now := NewRoster(wire.Schedule{Window: 10 * time.Second}), time.Unix(1000, 0)
	roster.Awaited(term(1, 0, 1, 2), []uint64{0b111}, now)
	for range 40 {
		now = now.Add(10 * time.Second)
		roster.Awaited(term(2, 0, 1, 3), []uint64{0b111}, now)
	}
	if got := roster.Awaited(term(3, 0, 1, 2), nil, now); got[0] != 0b111 {
		t.Fatalf("awaited seats %03b", got[0])
	}
}

func TestADarkCommitteeIsBlindAndSoonNotAwaited(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		var waits []time.Duration
		for range 4 {
			r.prompt(1)
			set, took := r.gather()
			if !slices.Equal(set.Blind, r.term.Committees[0].Lines) || set.Degraded != len(set.Blind) {
				t.Fatalf("got %+v", set)
			}
			waits = append(waits, took)
		}
		if waits[0] < wire.Cutoff || waits[0] > wire.Cutoff+time.Second || waits[3] > Grace+2*tick {
			t.Fatalf("waited %v", waits)
		}

		// One window with a sign of life, and it is awaited again.
		r.prompt(0)
		r.gather()
		r.prompt(1)
		for seat := range need {
			r.send(0, seat, 9*time.Second, r.owners(0), 5)
		}
		if set, _ := r.gather(); len(set.Alerts) != 1 {
			t.Fatalf("got %+v", set)
		}
	})
}

func TestQuarantinedReportsAreMissingAndNotAwaited(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.replica.Must(t, &state.Quarantine{Collectors: r.term.Committees[0].Members[:need]})
		r.prompt(1)
		for seat := range seats {
			r.send(0, seat, 0, r.owners(0), 3)
		}
		if set, took := r.gather(); len(set.Alerts) > 0 || !slices.Equal(set.Blind, r.term.Committees[0].Lines) || took > Grace+2*tick {
			t.Fatalf("%+v after %v", set, took)
		}
	})
}

func TestANewLeaderWaitsAsLongAsTheDeadlineAllows(t *testing.T) {
	closed := time.Unix(1000, 0)
	for elected, want := range map[time.Duration]time.Duration{
		-time.Hour: wire.Cutoff, 500 * time.Millisecond: 10500 * time.Millisecond, time.Second: 11 * time.Second, 9 * time.Second: 11 * time.Second,
		13 * time.Second: 13*time.Second + dwell, time.Minute: time.Minute + dwell,
	} {
		if got := LimitsFor(closed, closed.Add(-time.Hour), closed.Add(elected), closed.Add(max(0, elected))).Cutoff.Sub(closed); got != want {
			t.Errorf("elected at %v: cutoff at %v, want %v", elected, got, want)
		}
	}
}

func TestAnOutageGivesOneCutoffHoweverManyElectionsFollow(t *testing.T) {
	closed := time.Unix(1000, 0)
	for resumed, want := range map[time.Duration]time.Duration{
		time.Second: 11 * time.Second, 4 * time.Second: 14 * time.Second, 6 * time.Second: 16 * time.Second, 7 * time.Second: 17 * time.Second,
		12 * time.Second: 22 * time.Second, time.Minute: time.Minute + wire.Cutoff,
	} {
		for elected := resumed; elected < want-dwell; elected += 2 * time.Second {
			if got := LimitsFor(closed, closed.Add(resumed), closed.Add(elected), closed.Add(elected)).Cutoff.Sub(closed); got != want {
				t.Errorf("resumed at %v, elected at %v: cutoff at %v, want %v", resumed, elected, got, want)
			}
		}
	}
}

func TestAStreakOutlastsElectionsAndRestartsButNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var old, restarted Streak
		for range 10 {
			old.Extend(0)
			time.Sleep(2 * time.Second)
		}
		restarted.Extend(old.Extend(0))
		if got := restarted.Extend(time.Second); got != 20*time.Second {
			t.Errorf("after elections and a restart: %v", got)
		}
		time.Sleep(lapse + 1)
		if got := restarted.Extend(old.Extend(0)); got != 0 {
			t.Errorf("after an outage: %v", got)
		}
	})
}

// A minority claims to have no data, and the honest reports are split between two owners.
func TestSplitReportsBlindNoLine(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1)
		blank := wire.AppendFindings(nil, &evidence.Report{NoData: []uint32{7}})
		for seat, member := range r.term.Committees[0].Members {
			if seat < need {
				r.send(0, seat, 0, []uint64{uint64(2 + seat%2)})
				continue
			}
			for _, id := range []uint64{2, 3} {
				_ = r.shards[id].Take(member, shard.Key{Window: r.window, Epoch: 1}, blank)
			}
		}
		if set, took := r.gather(); len(set.Blind) > 0 || took > Grace+stall {
			t.Fatalf("%+v after %v", set, took)
		}
	})
}

// Line 7 has just enough verdicts. One of them is from a collector that is not
// known to be punctual, or is held by a shard that is slow to tell of it.
func TestNoTimelyVerdictIsLeftOutOfALineThatNeedsIt(t *testing.T) {
	for _, c := range []struct{ sent, slow, started time.Duration }{{sent: 200 * time.Millisecond}, {slow: 900 * time.Millisecond, started: 3 * time.Second}} {
		scenario(t, func(t *testing.T, r *rig) {
			for _, last := range []bool{false, true} {
				r.prompt(1)
				r.oneVerdictShort()
				if last {
					r.send(0, 0, c.sent, []uint64{2})
					r.slow.Store(int64(c.slow))
					for committee := 1; committee < committees; committee++ {
						for seat := range seats {
							r.send(committee, seat, 0, []uint64{leader})
						}
					}
					time.Sleep(time.Until(r.closed().Add(c.started)))
				}
				if set, took := r.gather(); last == (len(set.Blind) > 0) {
					t.Errorf("%+v, with the verdict %v: %+v after %v", c, last, set, took)
				}
			}
		})
	}
}

func TestAWindowThatWaitsForItsCutoffEndsSoonAfterIt(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1)
		if _, took := r.gather(); took < wire.Cutoff || took > wire.Cutoff+350*time.Millisecond {
			t.Errorf("took %v", took)
		}
	})
}

// The committee is blind either way, but the one silent seat could not make a clear fault.
func TestOneSilentSeatOfAThinCommitteeCannotHoldAWindow(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.replica.Must(t, &state.Quarantine{Collectors: r.term.Committees[0].Members[need:]})
		r.prompt(1)
		for seat := range need - 1 {
			r.send(0, seat, 0, r.owners(0))
		}
		if set, took := r.gather(); !slices.Equal(set.Blind, r.term.Committees[0].Lines) || took > Grace+2*tick {
			t.Fatalf("%d blind lines after %v", len(set.Blind), took)
		}
	})
}

func TestSplitReportsOfCollectorsThatHaveSinceGoneAreCollected(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		tally := NewTally(r.replica.Head(), r.term, leader, Limits{})
		tally.Await(make([]uint64, committees))
		for id, seats := range map[uint64]uint64{2: 0b0011, 3: 0b1100} {
			held := make([]uint64, committees)
			held[0] = seats
			tally.Counted(id, held, time.Time{})
		}
		now := time.Time{}.Add(time.Second)
		for _, order := range tally.Orders(now) {
			var view shard.View
			view.Seats, view.Blind, view.BlindVerdicts = tally.held[order.Shard][0], []uint32{0}, 2
			tally.Merged(order, []shard.View{view})
		}
		orders := tally.Orders(now.Add(stall))
		if _, done := tally.Done(now.Add(stall)); done || !slices.ContainsFunc(orders, func(o Order) bool { return o.Lend }) {
			t.Fatalf("done is %v, after the orders %+v", done, orders)
		}
	})
}

// The only holder of a committee's reports has told of them, and is cut off until just after the cutoff.
func TestAnOverdueWindowWaitsALittleForAHolderThatHasGoneSilent(t *testing.T) {
	for _, back := range []time.Duration{wire.Cutoff + overtime - time.Second, time.Hour} {
		scenario(t, func(t *testing.T, r *rig) {
			r.prompt(1)
			for seat := range need {
				r.send(0, seat, 0, []uint64{5}, 5)
			}
			time.Sleep(time.Until(r.closed().Add(time.Minute)))
			resumed, mesh := time.Now(), peer.NewMesh(5, nil)
			r.shards[5].Serve(mesh)
			r.astray = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if since := time.Since(resumed); since > 0 && since < back {
					http.Error(w, "cut off", http.StatusServiceUnavailable)
					return
				}
				mesh.ServeHTTP(w, request)
			})
			set, err := r.gatherer.Gather(t.Context(), r.replica.Head(), r.window)
			if err != nil || (len(set.Alerts) == 1) != (back < time.Hour) || time.Since(resumed) > wire.Cutoff+overtime+longestRest {
				t.Errorf("back after %v: %d alerts after %v, %v", back, len(set.Alerts), time.Since(resumed), err)
			}
		})
	}
}
