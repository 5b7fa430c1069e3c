package window

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// These tests hold that a report which was taken by the cutoff counts.

// sendAndDie sends a seat's report and its copy. The collector answers no request after that.
func (r *rig) sendAndDie(committee, seat int, after time.Duration, report fdr.Report) {
	collector, key, owners := r.activeEpoch.Committees[committee].Members[seat], reports.Key{Window: r.window, Epoch: 1}, r.owners(committee)
	r.post(committee, seat, after, report, owners[0])
	r.at(after+hop, func() { _ = r.nodes[owners[1]].Reports.TakeCopy(collector, key, wire.AppendFindings(nil, &report)) })
}

// The liars report to the first owner alone, whose view is then larger than any that the honest seats can make.
func TestADeadOwnersLargerViewHidesNoFault(t *testing.T) {
	for name, holders := range map[string]int{"one holder": 1, "two holders": 2} {
		scenario(t, func(t *testing.T, r *rig) {
			owners := r.owners(0)
			r.elect(r.Head().Owners(0)[4])
			r.prompt(1, normal)
			for seat := range need - 1 {
				r.post(0, seat, 0, strong(5), owners[0])
				r.post(0, need+seat, 0, normal, owners[0])
			}
			r.freeze(time.Second, owners[0])
			for seat := range need {
				r.post(0, seat, 2*time.Second, strong(5), owners[1+seat%holders])
			}
			if got := r.result(); !slices.Equal(lines(got.late.Alerts), []uint32{r.line(0, 5)}) {
				t.Errorf("%s: %+v", name, got.late)
			}
		})
	}
}

func TestAReportOutlivesItsCollectorAndItsFirstOwner(t *testing.T) {
	for _, lost := range []time.Duration{0, time.Second, wire.Cutoff - 100*ms} {
		scenario(t, func(t *testing.T, r *rig) {
			r.elect(r.owners(0)[2])
			r.prompt(1, normal)
			for seat := range need - 1 {
				r.sendAndDie(0, seat, 0, strong(5))
			}
			r.sendAndDie(0, need, 0, normal)
			r.freeze(lost, r.owners(0)[0])
			r.sendAndDie(0, need-1, lost+50*ms, strong(5))
			if got := r.result(); !slices.Equal(got.found(), []uint32{r.line(0, 5)}) {
				t.Errorf("lost after %v: %+v", lost, got.late)
			}
		})
	}
}

func TestCopiesAreNotMergedInACalmWindow(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		views := 0
		r.locked(func() {
			r.lose = func(_, _ uint64, n note) bool {
				if n.Delivery != nil {
					views += len(n.Delivery.Views)
				}
				return false
			}
		})
		for i := range seats * committees {
			r.sendAndDie(i/seats, i%seats, 0, normal)
		}
		r.result()
		if r.locked(func() { r.lose = nil }); views != committees {
			t.Errorf("%d views of %d committees", views, committees)
		}
	})
}

// Every report is with its three owners at the close. The leader hears no peer for a while, and then not all at once.
func TestADeafLeaderLosesNoWeakFault(t *testing.T) {
	for _, deaf := range []time.Duration{450 * ms, 3 * time.Second} {
		scenario(t, func(t *testing.T, r *rig) {
			r.locked(func() {
				r.lose = func(from, to uint64, _ note) bool {
					since := time.Since(r.closed())
					return to == 1 && since > -100*ms && since < deaf+time.Duration(from)*50*ms
				}
			})
			for i := range seats * committees {
				r.post(i/seats, i%seats, -time.Second, weakFault(), r.owners(i/seats)...)
			}
			if got := r.result(); len(got.Alerts) != committees || got.BlindLines > 0 || got.took > deaf+1500*ms {
				t.Errorf("deaf for %v: %d alerts and %d blind lines after %v", deaf, len(got.Alerts), got.BlindLines, got.took)
			}
		})
	}
}

// The new leader was cut off a moment ago. Its log's connections are back, and those that carry notes are not yet.
func TestANewLeaderWhoseNotesLagLosesNoWeakFault(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.locked(func() {
			r.lose = func(from, to uint64, _ note) bool {
				return (from == 2 || to == 2) && time.Since(r.closed()) < time.Second
			}
		})
		r.freeze(0, 1)
		r.at(0, func() { r.elect(0) })
		r.at(350*ms, func() { r.elect(2) })
		for i := range seats * committees {
			r.post(i/seats, i%seats, 0, weakFault(), r.owners(i/seats)...)
		}
		if got := r.result(); len(got.Alerts) != committees || got.BlindLines > 0 {
			t.Errorf("%d alerts and %d blind lines after %v", len(got.Alerts), got.BlindLines, got.took)
		}
	})
}

func TestADeafLeaderClosesNoLateList(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range need {
			r.post(0, seat, time.Duration(seat/(need-1))*(wire.Cutoff-2*hop), strong(5), 2)
		}
		r.locked(func() {
			r.lose = func(_, to uint64, _ note) bool {
				since := time.Since(r.closed())
				return to == 1 && since > 7*time.Second && since < wire.Cutoff+lastWait+500*ms
			}
		})
		if got := r.result(); len(got.late.Alerts) != 1 {
			t.Errorf("%+v", got.late)
		}
	})
}

// Two of the three owners have no vote. The last honest report is sent to them after 9 s, and reaches a fourth aggregator 2 s later.
func TestAListWaitsForAReportWhoseOwnersAreAllSilent(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		all := r.Head().Owners(0)
		voters := all[2:]
		r.voters.Store(&voters)
		r.elect(all[4])
		r.freeze(time.Second, all[:3]...)
		r.prompt(1, normal)
		for seat := range need {
			r.post(0, seat, []time.Duration{3 * time.Second, 11 * time.Second}[seat/(need-1)], strong(5), all[3])
		}
		if got := r.result(); len(got.late.Alerts) != 1 || got.late.Status != wire.Published {
			t.Errorf("%+v", got.late)
		}
	})
}

// The owners are cut off just before the cutoff, and take the last honest report. They send its collector away an Outage later.
func TestAListWaitsForAReportThatOwnersTookAsTheyWereCutOff(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		const cut = wire.Cutoff - 200*ms
		all := r.Head().Owners(0)
		voters := all[2:]
		r.voters.Store(&voters)
		r.elect(all[4])
		r.freeze(cut, all[:3]...)
		r.prompt(1, normal)
		for seat := range need {
			r.post(0, seat, cut+Outage+700*ms, strong(5), all[3])
		}
		if got := r.result(); len(got.late.Alerts) != 1 || got.late.Status != wire.Published {
			t.Errorf("after %v: %+v", got.final, got.late)
		}
	})
}

// The first owner has just come back, and two collectors still report to the second. Without them, two liars leave line 7 in doubt.
func TestCopiesMakeWholeACommitteeThatIsSplitBetweenOwners(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range seats - 2 {
			r.sendAndDie(0, seat, 0, strong([]uint32{7}[:1-min(seat/2, 1)]...))
		}
		r.post(0, seats-2, 0, normal, r.owners(0)[1])
		r.post(0, seats-1, 0, normal, r.owners(0)[1])
		if got := r.result(); got.BlindLines > 0 || got.took > 150*ms {
			t.Errorf("%d blind lines after %v", got.BlindLines, got.took)
		}
	})
}

// loseOwners fails all three owners of committee 0, and has the other committees report. It returns an aggregator that is left.
// That takes more than five aggregators in practice, since most voters must be left.
func (r *rig) loseOwners(windows int64) uint64 {
	all := r.Head().Owners(0)
	voters := all[2:]
	r.voters.Store(&voters)
	r.elect(all[4])
	r.freeze(0, all[:3]...)
	for range windows {
		for i := seats; i < seats*committees; i++ {
			r.post(i/seats, i%seats, 0, weakFault(), all[4])
		}
		r.window++
	}
	r.window -= windows
	return all[3]
}

func TestASetWaitsForACommitteeThatLosesAllItsOwnersAtTheClose(t *testing.T) {
	const detour = 2 * time.Second
	for _, c := range []struct {
		after, spread time.Duration
		withheld      int
	}{{detour, 0, 0}, {detour, 100 * ms, 0}, {detour, 0, need - 1}} {
		scenario(t, func(t *testing.T, r *rig) {
			other := r.loseOwners(1)
			for seat := range seats - c.withheld {
				r.post(0, seat, c.after+time.Duration(seat)*c.spread, weakFault(), other)
			}
			if got := r.result(); got.BlindLines > 0 || c.withheld == 0 && len(got.Alerts) != committees || got.took > 3*time.Second {
				t.Errorf("%+v: %d alerts and %d blind lines after %v", c, len(got.Alerts), got.BlindLines, got.took)
			}
		})
	}
}

// The collectors find two different aggregators, at any time between the leader's calls.
func TestReportsThatADetourSplitsAreFetchedInTime(t *testing.T) {
	for after := 1500 * ms; after < 2500*ms; after += 200 * ms {
		scenario(t, func(t *testing.T, r *rig) {
			holders := []uint64{r.loseOwners(1), r.leader.Load()}
			for seat := range seats {
				r.post(0, seat, after, weakFault(), holders[min(seat/3, 1)])
			}
			if got := r.result(); got.BlindLines > 0 || len(got.Alerts) != committees || got.took > 3*time.Second {
				t.Errorf("with reports after %v: %v", after, got)
			}
		})
	}
}

func TestADeadCommitteeWithDeadOwnersIsSoonNotWaitedFor(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.loseOwners(3)
		for _, limit := range []time.Duration{3 * time.Second, 3 * time.Second, time.Second} {
			if got := r.result(); got.took > limit || len(got.Alerts) != committees-1 || got.final > 13*time.Second {
				t.Errorf("%d alerts after %v, and final after %v", len(got.Alerts), got.took, got.final)
			}
			r.window++
		}
	})
}

// Aggregator 5 has long been cut off. The collectors may be cut off with it, and it refuses their reports.
func TestAListIsIncompleteIfACommitteeMayBeStrandedWithASilentAggregator(t *testing.T) {
	for _, heard := range []int{0, need - 1, need} {
		scenario(t, func(t *testing.T, r *rig) {
			r.freeze(-wire.Cutoff, 5)
			r.prompt(0, normal)
			r.window++
			r.prompt(1, normal)
			for seat := range heard {
				r.post(0, seat, 0, []fdr.Report{strong(7), normal}[min(seat, 1)], 1)
			}
			if got := r.result(); len(got.undecided) == 0 || got.late.Complete {
				t.Errorf("with %d seats heard: %d undecided lines, and %+v", heard, len(got.undecided), got.late)
			}
		})
	}
}

// The only undecided line becomes a late alert, and the leader that held its reports fails before the list is final.
func TestANewLeaderHasNoDoubtOfALateAlertThatIsCommitted(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		holder := r.owners(0)[0]
		r.elect(holder)
		for seat := range need {
			r.post(0, seat, time.Duration(seat/(need-1))*3*time.Second, strong(5), holder)
		}
		for seat := need; seat < seats; seat++ {
			r.post(0, seat, 0, normal, holder)
		}
		r.locked(func() {
			r.drop = func(c state.Command) bool {
				_, ok := c.(*state.Conclude)
				return ok && r.leader.Load() == holder
			}
		})
		r.freeze(4*time.Second, holder)
		r.at(4*time.Second, func() { r.elect(holder%5 + 1) })
		if got := r.result(); len(got.late.Alerts) != 1 || !got.late.Complete {
			t.Errorf("%+v", got.late)
		}
	})
}

// One collector has yet to return to its first owner. The others are one short of a majority either way.
func TestALineThatHangsOnOneReportAtAnotherOwnerIsJudged(t *testing.T) {
	for _, c := range []struct{ most, last int }{{0, 1}, {0, 2}, {0, 4}, {1, 0}, {2, 1}} {
		for alerts, deciding := range []fdr.Report{normal, strong(7)} {
			scenario(t, func(t *testing.T, r *rig) {
				r.prompt(1, normal)
				owners := r.Head().Owners(0)
				for seat := range seats - 1 {
					r.post(0, seat, 0, []fdr.Report{strong(7), normal}[min(seat/(need-1), 1)], owners[c.most])
				}
				r.post(0, seats-1, 0, deciding, owners[c.last])
				if got := r.result(); got.BlindLines > 0 || len(got.Alerts) != alerts || len(got.late.Alerts) > 0 || !got.late.Complete || got.took > 200*ms {
					t.Errorf("%+v, with %d faults: %v", c, alerts, got)
				}
			})
		}
	}
}

// Three honest seats see a fault, and one is dead. The liars send to another owner, one after another, and the line stays in doubt.
func TestLiarsThatStrayCostASetOneFetch(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range need - 1 {
			r.send(0, seat, 0, strong(7))
			r.post(0, need+seat, time.Duration(seat)*90*ms, normal, r.owners(0)[1])
		}
		if got := r.result(); got.took > 200*ms || len(got.undecided) != 1 {
			t.Error(got)
		}
	})
}

// A storm's committees report one by one, split between three holders. A repeat and a last call can each ask again.
func TestSplitReportsAreNotSentToTheLeaderOverAndOver(t *testing.T) {
	scenarioOf(t, 20_000, wire.Schedule{Window: 10 * time.Second}, 0, func(t *testing.T, r *rig) {
		sentOn := 0
		r.locked(func() {
			r.lose = func(_, _ uint64, n note) bool {
				for _, batch := range cmp.Or(n.Delivery, new(delivery)).Reports {
					sentOn += count(batch.Seats)
				}
				return false
			}
		})
		for committee, c := range r.activeEpoch.Committees {
			all := make([]uint32, len(c.Lines))
			for i := range all {
				all[i] = uint32(i)
			}
			for seat := range seats {
				r.post(committee, seat, longPatience+time.Duration(committee)*12*ms, strong(all...), uint64(2+seat%3))
			}
		}
		r.locked(func() { r.slow[2], r.slow[3], r.slow[4] = 80*ms, 80*ms, 80*ms })
		got := r.result()
		if r.locked(func() { r.lose = nil }); len(got.Alerts) != r.activeEpoch.Inventory.Len() || sentOn > 3*seats*committees {
			t.Errorf("%v, and %d reports were sent on %d times", got, seats*committees, sentOn)
		}
	})
}
