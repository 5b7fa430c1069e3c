package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const ms = time.Millisecond

var normal = fdr.Report{}

func TestACalmWindowIsCommittedAfterFourHops(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(0, strong(3))
		got := r.result()
		if got.took > 4*hop+holderTick || len(got.Alerts) != committees || got.BlindLines > 0 || r.asks > 0 || !got.late.Complete {
			t.Fatalf("%+v, after %d requests to collectors", got, r.asks)
		}
	})
}

// Three honest seats see a fault, and one does not. The three liars could make it clear, whenever they choose.
func TestALineInDoubtHoldsNoWindow(t *testing.T) {
	for _, c := range []struct {
		sent   time.Duration
		report fdr.Report
		alerts int
	}{{never, normal, 0}, {9 * time.Second, normal, 0}, {9 * time.Second, strong(5), 1}, {wire.Cutoff - hop, strong(5), 1}} {
		scenario(t, func(t *testing.T, r *rig) {
			r.prompt(1, normal)
			for seat := range seats {
				switch {
				case seat < need-1:
					r.send(0, seat, 0, strong(5))
				case seat < need:
					r.send(0, seat, 0, normal)
				default:
					r.send(0, seat, c.sent, c.report)
				}
			}
			got, line := r.result(), []uint32{r.line(0, 5)}
			if got.took > 150*ms || len(got.Alerts) > 0 || !slices.Equal(got.undecided, line) || !slices.Equal(got.Blind, line) {
				t.Errorf("%+v: %+v", c, got)
			}
			if len(got.late.Alerts) != c.alerts || got.late.Complete != (c.sent != never) || got.final > min(c.sent, wire.Cutoff)+400*ms {
				t.Errorf("%+v: %+v after %v", c, got.late, got.final)
			}
		})
	}
}

// The silent liar keeps line 6 in doubt, and so the list open.
func TestALateAlertDoesNotWaitForItsList(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range need - 1 {
			r.send(0, seat, 0, strong(5, 6))
		}
		r.send(0, need-1, 0, normal)
		r.send(0, need, 3*time.Second, strong(5))
		got := r.result()
		if after := r.alerted[r.line(0, 5)].Sub(r.closed()); len(got.late.Alerts) != 1 || after > 3*time.Second+5*hop || got.final < wire.Cutoff {
			t.Errorf("%+v after %v, final after %v", got.late, after, got.final)
		}
	})
}

func TestASlowCommitteesWeakFaultIsALateAlert(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		weak := fdr.Report{Lines: []uint32{5}, P: []fdr.P{must.Get(fdr.ParseP(1e-7))}}
		r.prompt(2, normal)
		for seat := range seats {
			r.send(0, seat, 0, weak)
			r.send(1, seat, 3*time.Second, weak)
		}
		if got := r.result(); !slices.Equal(got.found(), slices.Sorted(slices.Values([]uint32{r.line(0, 5), r.line(1, 5)}))) || !slices.Equal(got.undecided, r.activeEpoch.Committees[1].Lines) {
			t.Errorf("%+v and %+v", got, got.late)
		}
	})
}

func TestADarkCommitteeIsNamedAndCanStillAlertLate(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range seats {
			if seat < need-1 {
				r.send(0, seat, 0, normal)
			} else {
				r.send(0, seat, 9*time.Second, strong(5))
			}
		}
		got, dark := r.result(), r.activeEpoch.Committees[0].Lines
		if got.took > 450*ms || !slices.Equal(got.Blind, dark) || !slices.Equal(got.undecided, dark) || got.DegradedLines != len(dark) {
			t.Errorf("%+v", got)
		}
		if !slices.Equal(got.found(), []uint32{r.line(0, 5)}) {
			t.Errorf("%+v", got.late)
		}
	})
}

func TestTheWaitFollowsTheHonestArrivals(t *testing.T) {
	for _, c := range []struct{ first, spread time.Duration }{{0, 50 * ms}, {0, time.Second}, {300 * ms, 20 * ms}, {3 * time.Second, 2 * time.Second}} {
		scenario(t, func(t *testing.T, r *rig) {
			random := rand.New(rand.NewPCG(1, 2))
			// All six honest reports are needed for this to alert, and the liar comes first or never.
			weak := fdr.Report{Lines: []uint32{5}, P: []fdr.P{must.Get(fdr.ParseP(3e-5))}}
			for committee := range committees {
				r.send(committee, 0, time.Duration(committee%2)*never, normal)
				for seat := 1; seat < seats; seat++ {
					r.send(committee, seat, c.first+time.Duration(random.Int64N(int64(c.spread))), weak)
				}
			}
			if got := r.result(); len(got.Alerts) != committees || got.BlindLines > 0 || got.took > (c.first+c.spread)*3/2+250*ms {
				t.Errorf("%+v: %d alerts and %d blind lines after %v", c, len(got.Alerts), got.BlindLines, got.took)
			}
		})
	}
}

func TestAThirdOfTheFleetLostHoldsNoWindowAndHidesNoFault(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		random := rand.New(rand.NewPCG(3, 4))
		for committee := range committees {
			for seat := range seats {
				if random.IntN(3) > 0 {
					r.send(committee, seat, 0, strong(5))
				}
			}
		}
		got := r.result()
		for committee := range committees {
			if line := r.line(committee, 5); slices.Contains(lines(got.Alerts), line) == slices.Contains(got.undecided, line) {
				t.Errorf("line %d must either alert or be undecided", line)
			}
		}
		if got.took > 850*ms || len(got.undecided) == 0 {
			t.Errorf("%d undecided lines after %v", len(got.undecided), got.took)
		}
	})
}

func TestStandbysTakeOverFromFrozenOwners(t *testing.T) {
	for _, frozen := range [][]uint64{{2}, {2, 3}} {
		scenario(t, func(t *testing.T, r *rig) {
			r.freeze(5*ms, frozen...)
			r.prompt(0, strong(3))
			if got := r.result(); got.took > 250*ms || len(got.Alerts) != committees || got.BlindLines > 0 {
				t.Errorf("%v frozen: %+v", frozen, got)
			}
		})
	}
}

func TestANewLeaderHasEveryViewOneHopAfterItsElection(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		const elected = 400 * ms
		r.freeze(20*ms, 1, 2)
		r.at(elected, func() { r.elect(3) })
		r.prompt(0, strong(3))
		if got := r.result(); got.took > elected+3*hop+2*holderTick || len(got.Alerts) != committees || got.BlindLines > 0 {
			t.Errorf("%+v", got)
		}
	})
}

func TestANewLeaderCarriesOnWithTheLateList(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range need {
			r.send(0, seat, time.Duration(seat/(need-1))*8*time.Second, strong(5))
		}
		r.send(0, need, 0, normal)
		first := r.owners(0)[0]
		r.freeze(2*time.Second, 1, first)
		r.at(2500*ms, func() { r.elect(map[bool]uint64{true: 3, false: 2}[first == 2]) })
		if got := r.result(); !slices.Equal(lines(got.late.Alerts), []uint32{r.line(0, 5)}) || got.late.Status != wire.Published {
			t.Errorf("%+v", got.late)
		}
	})
}

func TestASlowOwnerAndLostViewsAreMadeUpFor(t *testing.T) {
	for name, spoil := range map[string]func(*rig){
		"slow": func(r *rig) { r.slow[2] = 5 * time.Second },
		"lost": func(r *rig) {
			r.lose = func(from, _ uint64, n note) bool { return from == 2 && n.Delivery != nil }
		},
		"all lost once": func(r *rig) {
			r.lose = func(from, _ uint64, n note) bool {
				return from == 2 && n.Delivery != nil && time.Since(r.closed()) < 100*ms
			}
		},
	} {
		scenario(t, func(t *testing.T, r *rig) {
			r.locked(func() { spoil(r) })
			r.prompt(0, strong(3))
			if got := r.result(); got.took > 350*ms || len(got.Alerts) != committees || got.BlindLines > 0 {
				t.Errorf("%s: %+v", name, got)
			}
		})
	}
}

// A minority claims to have no data, and the honest reports are split between two holders that cannot ask for more.
func TestSplitReportsBlindNoLine(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range seats {
			if seat < need {
				r.post(0, seat, 0, normal, uint64(2+seat%2))
			} else {
				r.post(0, seat, 0, fdr.Report{NoData: []uint32{7}}, 4)
			}
		}
		if got := r.result(); got.BlindLines > 0 || got.took > 600*ms {
			t.Errorf("%+v", got)
		}
	})
}

// Liars answer first, last or never, and tell holders different things. Honest reports
// come at any time up to the cutoff, each to any holders, of which two freeze. Notes are lost.
func TestNoScheduleHidesAClearFault(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(60) {
		scenario(t, func(t *testing.T, r *rig) {
			random := rand.New(rand.NewPCG(seed, 0))
			others := random.Perm(4)
			sound := []uint64{1, uint64(others[0] + 2), uint64(others[1] + 2)}
			frail := []uint64{uint64(others[2] + 2), uint64(others[3] + 2)}
			spread := []time.Duration{100 * ms, 3 * time.Second, wire.Cutoff - hop}[seed%3]
			when := func() time.Duration { return min(spread, time.Duration(random.Int64N(int64(spread)*9/8))) }
			for _, id := range frail {
				r.freeze(when(), id)
			}
			lossy := when() / 2
			r.locked(func() {
				r.lose = func(from, to uint64, _ note) bool {
					since := time.Since(r.closed())
					return since < lossy && (uint64(since/(20*ms))+from+to+seed)%4 == 0
				}
			})
			var want []uint32
			for committee := range committees {
				fault := uint32(random.IntN(20))
				want = append(want, r.line(committee, fault))
				for i, seat := range random.Perm(seats) {
					if i < need {
						r.post(committee, seat, when(), strong(fault), frail[:random.IntN(3)]...)
						r.post(committee, seat, when(), strong(fault), sound[random.IntN(3)])
						continue
					}
					for _, id := range slices.Concat(sound, frail) {
						if random.IntN(3) > 0 {
							r.post(committee, seat, when()*time.Duration(random.IntN(2)), strong([]uint32{30, 31}[:random.IntN(3)]...), id)
						}
					}
				}
			}
			slices.Sort(want)
			if got := r.result(); !slices.Equal(got.found(), want) || got.Status != wire.Published || got.late.Status != wire.Published {
				t.Fatalf("seed %d: got %v after %v, want %v", seed, got.found(), got.final, want)
			}
		})
	}
}

// The only holder of the last honest report is cut off before it can tell of it.
func TestAListThatMayLackReportsSaysSo(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range need {
			r.post(0, seat, time.Duration(seat/(need-1))*2*time.Second, strong(5), 2)
		}
		r.freeze(time.Second, 2)
		if got := r.result(); got.late.Complete || len(got.found()) > 0 || !slices.Contains(got.undecided, r.line(0, 5)) || got.final > wire.Cutoff+time.Second {
			t.Errorf("%+v after %v", got.late, got.final)
		}
	})
}

func TestQuarantinedReportsAreMissingAndNotAwaited(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.Must(t, &state.Quarantine{Collectors: slices.Concat(r.activeEpoch.Committees[0].Members[:need], r.activeEpoch.Committees[1].Members[:need-1])})
		r.prompt(2, normal)
		for seat := range seats {
			r.send(0, seat, 0, strong(3))
			if seat >= need-1 {
				r.send(1, seat, 0, normal)
			}
		}
		got := r.result()
		if len(got.found()) > 0 || !slices.Equal(got.Blind, r.activeEpoch.Committees[0].Lines) || len(got.undecided) > 0 || got.took > 4*hop+holderTick {
			t.Errorf("%+v", got)
		}
	})
}

// Three liars say that all is well. Three honest seats see line 7 dead, and the fourth has no verdict. The line has never alerted.
func TestAContestedLineIsBlindEvenIfItHasNoActiveFault(t *testing.T) {
	for name, abstain := range map[string]func(r *rig){
		"no data": func(r *rig) { r.send(0, need-1, 0, fdr.Report{NoData: []uint32{7}}) },
		"quarantined": func(r *rig) {
			r.Must(r.t, &state.Quarantine{Collectors: r.activeEpoch.Committees[0].Members[need-1 : need]})
		},
	} {
		scenario(t, func(t *testing.T, r *rig) {
			abstain(r)
			r.prompt(1, normal)
			for seat := range need - 1 {
				r.send(0, seat, 0, strong(7))
				r.send(0, need+seat, 0, normal)
			}
			if got := r.result(); !slices.Equal(got.Blind, []uint32{r.line(0, 7)}) || got.DegradedLines != 1 {
				t.Errorf("%s: %+v", name, got.Record)
			}
		})
	}
}

// One seat calls a line faulty, three have no data and three pass it. It is both contested and short of a third.
func TestAContestedLineIsBlindAndDegradedOnceWhetherOrNotItHasAnActiveFault(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		for seat := range seats {
			r.send(0, seat, 0, strong(7))
		}
		r.prompt(1, normal)
		if got := r.result(); len(got.Alerts) != 1 {
			t.Fatalf("%+v", got.Record)
		}
		r.window++
		for i := range seats * committees {
			r.send(i/seats, i%seats, 0, []fdr.Report{strong(7), {NoData: []uint32{7}}, normal}[(i%seats+2)/3])
		}
		if got := r.result(); got.BlindLines != committees || got.DegradedLines != committees || !slices.Contains(got.Blind, r.line(0, 7)) {
			t.Errorf("%+v", got.Record)
		}
	})
}

func TestLiarsBlindNoLineOnWhichEveryHonestSeatHasAVerdict(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		// Each of 27 lines gets another mix of the three things that three liars can say.
		for seat := range seats {
			var lie fdr.Report
			for position := range uint32(27) {
				switch say := position / []uint32{1, 3, 9}[seat%3] % 3; {
				case seat >= need-1:
				case say == 1:
					lie.Lines, lie.P = append(lie.Lines, position), append(lie.P, fdr.Strong)
				case say == 2:
					lie.NoData = append(lie.NoData, position)
				}
			}
			r.send(0, seat, 0, lie)
		}
		r.prompt(1, normal)
		if got := r.result(); got.BlindLines > 0 || len(got.found()) > 0 {
			t.Errorf("%+v", got.Record)
		}
	})
}

// Line 7 of one committee is contested and lacks one verdict. Lines 8 and 9 of another lack three, and are not blind.
func TestDegradedLinesAreTheBlindOnesAndThoseThatLackAThird(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(2, normal)
		for seat := range seats {
			r.send(0, seat, 0, []fdr.Report{strong(7), normal, {NoData: []uint32{7}}}[seat/3])
			r.send(1, seat, 0, map[bool]fdr.Report{true: normal, false: {NoData: []uint32{8, 9}}}[seat < need])
		}
		if got := r.result(); got.BlindLines != 1 || got.DegradedLines != 3 {
			t.Errorf("%+v", got.Record)
		}
	})
}

func TestPublishedMeansReadableByTheDeadline(t *testing.T) {
	for trip, want := range map[time.Duration]wire.Label{7 * time.Second: wire.Published, 8 * time.Second: wire.Deferred} {
		scenario(t, func(t *testing.T, r *rig) {
			r.trip.Store(uint64(trip))
			r.prompt(0, normal)
			if got := r.result(); got.Status != want || (got.final <= wire.Deadline) != (want == wire.Published) {
				t.Errorf("commits of %v: %v, and readable after %v", trip, got.Status, got.final)
			}
		})
	}
}

// No report comes, so the backlog waits a whole cutoff from the outage's end.
func TestABacklogDefersNoWindowThatClosesAfterTheOutage(t *testing.T) {
	lengthy.Test(t)
	scenarioOn(t, wire.Schedule{Window: 500 * ms}, 30*time.Second, func(t *testing.T, r *rig) {
		resumed := time.Now()
		r.trip.Store(uint64(200 * ms))
		for r.closed().Before(resumed.Add(40 * time.Second)) {
			got := r.passed()
			if got.Status == wire.Published && got.took > wire.Deadline || r.closed().After(resumed) && got.Status != wire.Published {
				t.Errorf("a window that closed at %v took %v, and is %v", r.closed().Sub(resumed), got.took, got.Status)
			}
			r.window++
		}
	})
}

// Collectors take five seconds to come back, and then send four minutes of reports.
func TestALongBacklogLosesNoReport(t *testing.T) {
	lengthy.Test(t)
	scenarioOn(t, wire.Schedule{Window: 2 * time.Second}, 4*time.Minute, func(t *testing.T, r *rig) {
		resumed, first := time.Now(), r.window
		for ; r.closed().Before(resumed); r.window++ {
			for i := range seats * committees {
				back := resumed.Add(time.Duration(i) * 5 * time.Second / (seats * committees))
				r.send(i%committees, i/committees, back.Sub(r.closed()), strong(3))
			}
		}
		for r.window = first; r.closed().Before(resumed); r.window++ {
			if got := r.result(); !got.whole() {
				t.Errorf("window %d: %v", r.window-first, got)
			}
		}
		if took := time.Since(resumed); took > 7*time.Second {
			t.Errorf("the backlog took %v", took)
		}
	})
}

func TestWindowsBeyondTheHorizonAreDeferredAtOnce(t *testing.T) {
	lengthy.Test(t)
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, 48*time.Hour, func(t *testing.T, r *rig) {
		time.Sleep(wire.Deadline)
		if behind := r.schedule.LastClosed(time.Now()) - r.Head().Last; behind > 2 || !must.Get(r.Record(r.window)).AllBlind {
			t.Errorf("%d windows behind", behind)
		}
	})
}

func TestAnAggregatorKnowsThatItIsCutOff(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.freeze(0, 5)
		time.Sleep(time.Until(r.closed().Add(Outage - 1500*ms)))
		early := r.nodes[5].CutOff()
		time.Sleep(2500 * ms)
		if early || !r.nodes[5].CutOff() || r.nodes[4].CutOff() || r.nodes[1].CutOff() {
			t.Errorf("cut off early %v, and then %v; the others %v and %v", early, r.nodes[5].CutOff(), r.nodes[4].CutOff(), r.nodes[1].CutOff())
		}
		r.locked(func() { clear(r.frozen) })
		if time.Sleep(idleBeat + hop + 1); r.nodes[5].CutOff() {
			t.Error("still cut off")
		}
	})
}

func TestUptimeOutlastsElectionsAndRestartsButNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var old, restarted QuorumUptime
		for range 10 {
			old.Extend(0)
			time.Sleep(2 * time.Second)
		}
		restarted.Extend(old.Extend(0))
		if got := restarted.Extend(time.Second); got != 20*time.Second {
			t.Errorf("after elections and a restart: %v", got)
		}
		time.Sleep(Outage + 1)
		if got := restarted.Extend(old.Extend(0)); got != 0 {
			t.Errorf("after an outage: %v", got)
		}
	})
}

func TestAPeersUptimeIsNotCarriedAcrossAPause(t *testing.T) {
	for pause, want := range map[time.Duration]time.Duration{0: time.Hour, time.Minute: 0} {
		synctest.Test(t, func(t *testing.T) {
			var u QuorumUptime
			expires := time.Now().Add(time.Second)
			time.Sleep(pause)
			if u.Adopt(time.Hour, expires); u.Extend(0) != want {
				t.Errorf("after a pause of %v: %v", pause, u.Extend(0))
			}
		})
	}
}
