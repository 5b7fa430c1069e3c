package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// weakFault alerts only if six of a committee's seven seats report it.
func weakFault() fdr.Report {
	return fdr.Report{Lines: []uint32{5}, P: []fdr.P{must.Get(fdr.ParseP(3e-5))}}
}

// The site has most seats of every committee but one. A sudden loss of so many could be a slow network, until a cutoff has passed.
func TestADeadSiteHoldsNoWindowWhateverItsSize(t *testing.T) {
	lengthy.Test(t)
	for alive, sudden := range map[int]time.Duration{3: 850 * ms, 2: 3 * time.Second, 1: wire.Cutoff + time.Second} {
		scenario(t, func(t *testing.T, r *rig) {
			first := r.window
			for ; r.window < first+5; r.window++ {
				r.prompt(committees-1, strong(3))
				for i := range alive * (committees - 1) {
					r.send(i/alive, i%alive, 0, normal)
				}
			}
			for r.window = first; r.window < first+5; r.window++ {
				limit := map[bool]time.Duration{true: sudden, false: 500 * ms}[r.window < first+2]
				if got := r.result(); got.took > limit || len(got.Alerts) != 1 {
					t.Errorf("%d seats alive: window %d had %d alerts after %v", alive, r.window-first, len(got.Alerts), got.took)
				}
			}
		})
	}
}

// Every window is as slow as the last, and the liars always come first.
func TestASlowFleetIsNeverTakenForADeadOne(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		first := r.window
		for ; r.window < first+5; r.window++ {
			for i := range seats * committees {
				if committee, seat := i/seats, i%seats; seat == 0 {
					r.send(committee, seat, 0, normal)
				} else {
					r.send(committee, seat, 6*time.Second, weakFault())
				}
			}
		}
		for r.window = first; r.window < first+5; r.window++ {
			if got := r.result(); len(got.Alerts) != committees || got.BlindLines > 0 {
				t.Errorf("window %d: %d alerts and %d blind lines", r.window-first, len(got.Alerts), got.BlindLines)
			}
		}
	})
}

// Collectors come back in waves, as their pauses between attempts end. The liars never do.
func TestALullAfterAnOutageIsNotTheEndOfTheReports(t *testing.T) {
	for _, firstWave := range []float64{0.3, 0.55, 0.75} {
		scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, 115*time.Second, func(t *testing.T, r *rig) {
			random, resumed, first := rand.New(rand.NewPCG(5, 6)), time.Now(), r.window
			back := make([]time.Time, seats*committees)
			for i := range back {
				back[i] = resumed.Add(map[bool]time.Duration{true: 500 * ms, false: 7 * time.Second}[random.Float64() < firstWave])
			}
			for ; r.closed().Before(resumed.Add(wire.Cutoff)); r.window++ {
				for i, at := range back {
					if i%seats > 0 {
						r.send(i/seats, i%seats, max(0, at.Sub(r.closed())), weakFault())
					}
				}
			}
			for r.window = first; r.closed().Before(resumed.Add(wire.Cutoff)); r.window++ {
				got := r.result()
				if !got.whole() || r.closed().After(resumed) && got.Status != wire.Published {
					t.Errorf("first wave %v, window %d: %v", firstWave, r.window-first, got)
				}
			}
		})
	}
}

// They get only the time in which any collector tries again.
func TestLiarsHoldNoBacklog(t *testing.T) {
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, 15*time.Second, func(t *testing.T, r *rig) {
		resumed := time.Now()
		for i := range seats * committees {
			r.send(i/seats, i%seats, resumed.Sub(r.closed())+time.Duration(1-min(1, i%seats))*time.Duration(i)*50*ms, normal)
		}
		if took := r.closed().Add(r.result().took).Sub(resumed); took > 500*ms {
			t.Errorf("the set came %v after the outage", took)
		}
	})
}

// A third of the fleet died in the outage.
func TestAnOutageDefersNoWindowThatCanStillBeOnTime(t *testing.T) {
	scenarioOn(t, wire.Schedule{Window: time.Second}, 8*time.Second, func(t *testing.T, r *rig) {
		resumed, first := time.Now(), r.window
		for ; r.closed().Before(resumed.Add(wire.Deadline)); r.window++ {
			for i := range seats * committees {
				if i%3 > 0 {
					r.send(i/seats, i%seats, max(0, resumed.Sub(r.closed())), normal)
				}
			}
		}
		for r.window = first; r.closed().Before(resumed.Add(wire.Deadline)); r.window++ {
			if got := r.result(); got.Status != wire.Published {
				t.Errorf("window %d took %v", r.window-first, got.took)
			}
		}
	})
}

// An owner has just come back. A bare majority of one committee has moved to it, with a liar among them, and the standby is further away.
func TestAnOwnersReturnLeavesNoCommitteeUndecided(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		flood, owners := fdr.Report{}, r.owners(0)
		for position := range uint32(50) {
			flood.Lines, flood.P = append(flood.Lines, position), append(flood.P, fdr.Strong)
		}
		standby := owners[slices.IndexFunc(owners[1:], func(id uint64) bool { return id != 1 })+1]
		r.locked(func() { r.slow[standby] = 30 * ms })
		r.prompt(1, normal)
		r.send(0, 0, 0, flood)
		for seat := 1; seat < seats; seat++ {
			r.post(0, seat, 0, normal, map[bool]uint64{true: owners[0], false: standby}[seat < need])
		}
		if got := r.result(); got.BlindLines > 0 || got.took > 600*ms {
			t.Errorf("%d blind lines after %v", got.BlindLines, got.took)
		}
	})
}

// Three collectors have lost their baselines, so every line needs all four of the others. One of those is held up a little.
func TestAViewThatIsBlindForWantOfOneReportWaitsAMoment(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		var blank fdr.Report
		for position := range uint32(50) {
			blank.NoData = append(blank.NoData, position)
		}
		r.prompt(1, normal)
		r.send(0, 0, 120*ms, normal)
		for seat := 1; seat < seats; seat++ {
			r.send(0, seat, 0, map[bool]fdr.Report{true: normal, false: blank}[seat < need])
		}
		if got := r.result(); got.BlindLines > 0 || got.took > 250*ms {
			t.Errorf("%d blind lines after %v", got.BlindLines, got.took)
		}
	})
}

// Three seats of every committee are a second late in one window, and 0.2 s late from then on. No line is ever in doubt.
func TestCollectorsThatMissedOneSetAreStillWaitedFor(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		first := r.window
		for ; r.window < first+4; r.window++ {
			slow := map[bool]time.Duration{true: time.Second, false: 200 * ms}[r.window == first]
			for i := range seats * committees {
				r.send(i/seats, i%seats, map[bool]time.Duration{true: slow}[i%seats < 3], weakFault())
			}
		}
		for r.window = first + 1; r.window < first+4; r.window++ {
			if got := r.result(); len(got.Alerts) != committees || got.DegradedLines > 0 {
				t.Errorf("window %d had %d alerts and %d degraded lines after %v", r.window-first, len(got.Alerts), got.DegradedLines, got.took)
			}
		}
	})
}

// Aggregator 2 has restarted. It sends heartbeats, and knows no leader until the window is decided.
func TestAnAggregatorThatKnowsNoLeaderAnswersTheLastCall(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.doubt.Store(&[2]time.Time{r.closed().Add(-300 * ms), r.closed().Add(2500 * ms)})
		for i := seats; i < seats*committees; i++ {
			r.post(i/seats, i%seats, 0, normal, 1)
		}
		if got := r.result(); got.took > 600*ms {
			t.Errorf("beside a dead committee, the set took %v", got.took)
		}
	})
}

// Only the committees of one first owner are alive.
func TestOwnersWhoseCommitteesAreAllDeadAreSoonNotWaitedFor(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		first, alive := r.window, 0
		for ; r.window < first+5; r.window++ {
			alive = 0
			for i := range seats * committees {
				if r.owners(i / seats)[0] == r.owners(0)[0] {
					r.send(i/seats, i%seats, 0, strong(3))
					alive++
				}
			}
		}
		for r.window = first + 2; r.window < first+5; r.window++ {
			if got := r.result(); got.took > 700*ms || len(got.Alerts) != alive/seats {
				t.Errorf("window %d had %d alerts after %v", r.window-first, len(got.Alerts), got.took)
			}
		}
	})
}

// Until the rest come, this looks just like the next test.
func TestOneQuickCommitteeDoesNotEndTheWaitForASlowFleet(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(committees-1, strong(3))
		for i := range seats * (committees - 1) {
			r.send(i/seats, i%seats, 9*time.Second, weakFault())
		}
		if got := r.result(); len(got.Alerts) != committees || got.BlindLines > 0 {
			t.Errorf("%d alerts and %d blind lines after %v", len(got.Alerts), got.BlindLines, got.took)
		}
	})
}

// So few reports could be the liars' alone, ahead of a slow network's honest ones.
func TestLimitTheSuddenSilenceOfNearlyAllCollectorsHoldsAWindowToItsCutoff(t *testing.T) {
	lengthy.Test(t)
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(committees-1, strong(3))
		got := r.result()
		if len(got.Alerts) != 1 || got.Status != wire.Published {
			t.Fatalf("%+v", got.Record)
		}
		if got.took < wire.Cutoff || got.took > wire.Cutoff+time.Second {
			t.Errorf("%v", got)
		}
	})
}
