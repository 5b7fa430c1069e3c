package window

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// rush has the seats report over some time, committee by committee as in a storm. late says when any other does, or 0.
func (r *rig) rush(spread time.Duration, late func(committee, seat int) time.Duration) {
	for i := range seats * committees {
		after := late(i/seats, i%seats)
		if after == 0 {
			after = time.Duration(i/seats+1) * spread / committees
		}
		if after < never {
			r.send(i/seats, i%seats, after, strong(5))
		}
	}
}

func oneDeadInEveryOther(committee, seat int) time.Duration {
	return map[bool]time.Duration{true: never}[seat == 0 && committee%2 == 1]
}

// The last report and then its view each take a hop, and the commit two.
const path = 4*hop + 2*holderTick

func TestSeatsThatWereNotPunctualAreNotWaitedForAgain(t *testing.T) {
	const spread = 600 * ms
	scenario(t, func(t *testing.T, r *rig) {
		for window := range 3 {
			r.rush(spread, oneDeadInEveryOther)
			got := r.result()
			if len(got.Alerts) != committees || window > 0 && got.took > spread+path+10*ms {
				t.Errorf("window %d: %v", window, got)
			}
			r.window++
		}
	})
}

// Liars that were late come first this time. If reports were counted, theirs would stand in for the honest ones that decide a line.
func TestEarlyLiarsDoNotStandInForPunctualSeats(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.window++
		r.rush(60*ms, func(_, seat int) time.Duration { return map[bool]time.Duration{true: 5 * time.Second}[seat == 0] })
		r.result()
		r.window++
		for i := range seats * committees {
			committee, seat := i/seats, i%seats
			switch {
			case seat < seats-need:
				r.send(committee, seat, 0, normal)
			case seat < seats-1:
				r.send(committee, seat, 60*ms, strong(5))
			default:
				r.send(committee, seat, 75*ms, strong(5))
			}
		}
		if got := r.result(); len(got.Alerts) != committees {
			t.Error(got)
		}
	})
}

// A liar in each committee is tardy, and then comes just after the rest. Waiting for quiet would count its vote.
func TestManySeatsThatWereNotPunctualAreStillWaitedFor(t *testing.T) {
	const spread = 600 * ms
	scenario(t, func(t *testing.T, r *rig) {
		r.rush(spread, func(_, seat int) time.Duration { return map[bool]time.Duration{true: 5 * time.Second}[seat == 0] })
		r.result()
		r.window++
		for i := range seats * committees {
			committee, seat := i/seats, i%seats
			after := time.Duration(seat) * spread / seats
			if seat == 0 {
				after = spread
			}
			r.send(committee, seat, after, normal)
		}
		if got := r.result(); got.took < spread {
			t.Error(got)
		}
	})
}

func TestATrickleHoldsARushForAboutTwiceItsLength(t *testing.T) {
	var arrivals Arrivals
	start := time.Unix(1e9, 0)
	for wait := time.Duration(0); ; wait += ms {
		honest, liars := min(900, int(wait/ms)*9), min(100, max(0, int(wait/ms)-100)/2)
		if arrivals.Observe(start.Add(wait), honest+liars); arrivals.Outlasted(1000, start) {
			if wait < 195*ms || wait > 205*ms || arrivals.Ripe(1000, start) {
				t.Errorf("it stopped after %v", wait)
			}
			return
		}
	}
}

// Collectors come back over 1.5 s, but for one. The leader asks for it once.
func TestTheFirstSetAfterAnOutageWaitsForNoWaveOnceNearlyAllAreBack(t *testing.T) {
	const back = 1500 * ms
	scenario(t, func(t *testing.T, r *rig) {
		r.window += 2
		r.at(-15*time.Second, func() { r.elect(0) })
		r.at(0, func() { r.elect(2) })
		for i := range seats * committees {
			if i != 0 {
				r.send(i/seats, i%seats, time.Duration(i%seats+1)*back/seats, strong(5))
			}
		}
		if got := r.passed(); len(got.Alerts) != committees || got.took > back+path+2*answerTime {
			t.Error(got)
		}
	})
}

func TestNoSetWaitsForAMissedWindowThatIsSlowToStep(t *testing.T) {
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		r.slowList.Store(r.window)
		r.window = r.schedule.At(time.Now()) - 2
		for range 2 {
			r.prompt(0, normal)
			r.window++
		}
		r.at(-3*time.Second, func() { r.elect(2) })
		r.prompt(0, strong(5))
		if got := r.passed(); got.took > path {
			t.Error(got)
		}
		r.slowList.Store(0)
	})
}

func TestSeatsThatHaveNoReportAreAskedOnceMoreAndNotInEveryTurn(t *testing.T) {
	r := newShelfRig(t, 1)
	missed, resumed := newTally(r.Head(), keyOf(r.Head(), r.first), 1), time.Now()
	missed.reopenUnranked()
	missed.missedAt, missed.committees[0].none = resumed, 0b011
	for waited, want := range map[time.Duration]uint64{time.Second: 0b100, backlogPatience: 0b111} {
		m := moment{now: resumed.Add(waited), silent: func(uint64) bool { return false }}
		if got := missed.beginTurn(m, &backlog{silences: silences{Resumed: resumed}}).Wants[0].Ask; got != want {
			t.Errorf("after %v it asks %03b", waited, got)
		}
	}
}

// Each committee lacks one seat for good, which could make a weak line a candidate. The second owner has all the others.
func TestASetMakesNoLastCallForAFailedOwnersSeatsThatWereNotPunctual(t *testing.T) {
	weak := fdr.Report{Lines: []uint32{9}, P: []fdr.P{must.Get(fdr.ParseP(1e-5))}}
	scenario(t, func(t *testing.T, r *rig) {
		failing := r.owners(0)[0]
		r.elect(r.owners(0)[1])
		for window := range 3 {
			for i := range seats * committees {
				committee, seat, report := i/seats, i%seats, map[bool]fdr.Report{true: weak}[i%seats < need]
				if seat == 0 {
					continue
				}
				r.send(committee, seat, 0, report)
				key, collector := reports.Key{Window: r.window, Epoch: 1}, r.activeEpoch.Committees[committee].Members[seat]
				r.at(hop, func() {
					_ = r.nodes[r.owners(committee)[1]].Reports.TakeCopy(collector, key, wire.AppendFindings(nil, &report))
				})
			}
			if window == 2 {
				r.freeze(0, failing)
			}
			if got := r.passed(); got.BlindLines > 0 || got.took > soonestCall+2*hop {
				t.Errorf("window %d: %v", window, got)
			}
			r.window++
		}
	})
}

func TestANewLeaderMakesItsLastCallOnceEveryCommitteeHasAView(t *testing.T) {
	const elected = 600 * time.Millisecond
	scenario(t, func(t *testing.T, r *rig) {
		failing := r.owners(0)[0]
		r.elect(failing)
		for i := range seats * committees {
			committee, seat, report := i/seats, i%seats, map[bool]fdr.Report{true: strong(9)}[i%seats < need-1]
			if seat == seats-1 { // It never reports, so line 9 is undecided.
				continue
			}
			r.send(committee, seat, 0, report)
			key, collector := reports.Key{Window: r.window, Epoch: 1}, r.activeEpoch.Committees[committee].Members[seat]
			r.at(hop, func() {
				_ = r.nodes[r.owners(committee)[1]].Reports.TakeCopy(collector, key, wire.AppendFindings(nil, &report))
			})
		}
		r.freeze(0, failing)
		r.at(elected, func() { r.elect(r.owners(0)[1]) })
		if got := r.passed(); len(got.undecided) != committees || got.took > elected+answerTime+8*hop {
			t.Error(got)
		}
	})
}
