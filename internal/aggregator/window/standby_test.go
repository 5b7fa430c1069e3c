package window

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Most of a committee has moved to the standby. Two collectors report to the first owner, and one line needs their verdicts.
func TestAStandbyHasTheReportsThatGoToASilentOrReturnedOwner(t *testing.T) {
	for name, back := range map[string]time.Duration{"silent": never, "returned": -3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, r *rig) {
				first, standby := r.owners(0)[0], r.owners(0)[1]
				r.elect(r.owners(0)[2])
				r.window++
				r.freeze(-15*time.Second, first)
				r.at(back, func() { r.locked(func() { clear(r.frozen) }) })
				for committee := range committees {
					for seat := range seats {
						switch {
						case committee > 0:
							r.post(committee, seat, 0, normal, r.owners(committee)...)
						case seat < 2:
							r.send(0, seat, 0, normal)
						default:
							r.post(0, seat, 0, fdr.Report{NoData: []uint32{uint32(seat / 2)}}, standby)
						}
					}
				}
				r.window--
				r.prompt(0, normal)
				r.window++
				if got := r.result(); len(got.Blind) > 0 || got.took > 150*ms {
					t.Errorf("%d blind lines after %v", len(got.Blind), got.took)
				}
			})
		})
	}
}

// It has missed everybody's heartbeats, so the trouble is its own.
func TestAnAggregatorThatWasCutOffAsksForNothingAhead(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.freeze(-8*time.Second, 5)
		r.at(-4*time.Second, func() { r.locked(func() { clear(r.frozen) }) })
		time.Sleep(time.Until(r.closed()) - ms)
		r.locked(func() {
			for s, askers := range r.asked {
				if committee, _, _ := r.activeEpoch.Seat(s.collector); r.owners(committee)[0] != 5 || len(askers) > 1 {
					t.Fatalf("%v asked for a report of committee %d, whose owners are %v", askers, committee, r.owners(committee))
				}
			}
		})
	})
}

// deadOwners fails the two aggregators that are first owners of most committees, well before the rig's window.
func (r *rig) deadOwners() (hit func(committee int) bool) {
	firsts, ids := map[uint64]int{}, []uint64{1, 2, 3, 4, 5}
	for committee := range committees {
		firsts[r.owners(committee)[0]]++
	}
	slices.SortStableFunc(ids, func(a, b uint64) int { return firsts[b] - firsts[a] })
	if 2*(firsts[ids[0]]+firsts[ids[1]]) <= committees {
		r.t.Fatalf("the first owners are %v", firsts)
	}
	r.elect(ids[2])
	r.freeze(-9*time.Second, ids[:2]...)
	return func(committee int) bool { return slices.Contains(ids[:2], r.owners(committee)[0]) }
}

// The site has the first owners of most committees, and most of those committees' seats.
func TestADeadSiteWithAggregatorsHoldsNoWindow(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		hit, first := r.deadOwners(), r.window
		for ; r.window < first+5; r.window++ {
			for i := range seats * committees {
				if !hit(i/seats) || i%seats < need-1 {
					r.send(i/seats, i%seats, 0, strong(3))
				}
			}
		}
		for r.window = first + 2; r.window < first+5; r.window++ {
			if got := r.result(); got.took > 700*ms || len(got.Alerts) == 0 {
				t.Errorf("window %d had %d alerts after %v", r.window-first, len(got.Alerts), got.took)
			}
		}
	})
}

// Until the rest come, this looks just like the test before.
func TestSlowCommitteesOfDeadOwnersAreWaitedFor(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		hit, first := r.deadOwners(), r.window
		for ; r.window < first+5; r.window++ {
			for i := range seats * committees {
				r.send(i/seats, i%seats, map[bool]time.Duration{true: 300 * ms}[hit(i/seats) && i%seats >= need-1], weakFault())
			}
		}
		for r.window = first; r.window < first+5; r.window++ {
			if got := r.result(); len(got.Alerts) != committees || got.BlindLines > 0 {
				t.Errorf("window %d had %d alerts and %d blind lines after %v", r.window-first, len(got.Alerts), got.BlindLines, got.took)
			}
		}
	})
}

// Three of five aggregators are down, and only one of them votes.
func TestAStandbyAsksAheadWhileMostVotersAreUp(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		all := r.Head().Owners(0)
		r.voters.Store(&[]uint64{all[0], all[1], all[2]})
		r.elect(all[2])
		r.freeze(-9*time.Second, all[0], all[3], all[4])
		time.Sleep(time.Until(r.closed()) - ms)
		r.locked(func() {
			if askers := r.asked[sent{r.window, r.activeEpoch.Committees[0].Members[0]}]; !slices.Equal(askers, all[1:2]) {
				t.Errorf("%v asked ahead, of the owners %v", askers, all)
			}
		})
	})
}

// The first owner fails at the close. The second has just come back, so two collectors' copies still go to the third. Two liars flood line 7.
func TestASetAsksForCopiesThatAreSplitWhenTheFirstOwnerFails(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		all := r.Head().Owners(0)
		r.elect(all[4])
		r.freeze(-ms, all[0])
		for i := seats; i < seats*committees; i++ {
			r.post(i/seats, i%seats, 0, normal, r.owners(i/seats)...)
		}
		for seat, report := range []fdr.Report{strong(7), strong(7), normal, normal, normal, normal, normal} {
			collector, holder := r.activeEpoch.Committees[0].Members[seat], all[1+seat/5]
			r.at(hop, func() {
				_ = r.nodes[holder].Reports.TakeCopy(collector, keyOf(r.Head(), r.window), wire.AppendFindings(nil, &report))
			})
		}
		if got := r.result(); got.BlindLines > 0 || got.took > 600*ms {
			t.Errorf("%d blind lines after %v", got.BlindLines, got.took)
		}
	})
}
