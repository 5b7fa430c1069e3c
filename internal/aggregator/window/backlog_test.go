package window

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// The collectors of one committee, and two of another, come back long after the rest.
func TestABacklogWaitsForItsLastCollectors(t *testing.T) {
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, time.Minute, func(t *testing.T, r *rig) {
		back := time.Since(r.closed())
		for i := range seats * committees {
			r.send(i/seats, i%seats, back+map[bool]time.Duration{true: 9 * time.Second, false: 100 * ms}[i < seats+2], weakFault())
		}
		if got := r.result(); !got.whole() {
			t.Errorf("%v", got)
		}
	})
}

// flap has the cluster work for one spell after another from now, with 5 s between them, under another leader each time.
// It returns when each begins. The last lasts.
func (r *rig) flap(spell time.Duration, spells int) (starts []time.Duration) {
	for turn := range spells {
		start := time.Since(r.closed()) + time.Duration(turn)*(spell+5*time.Second)
		if starts = append(starts, start); turn > 0 {
			r.at(start-5*time.Second, func() { r.elect(0) })
			r.at(start, func() { r.elect(uint64(turn%5 + 1)) })
		}
	}
	return starts
}

// One collector is dead, and a liar beside it leaves a line in doubt. So the list stays open, and all else is committed in the first spell.
func TestAMajorityThatComesAndGoesCommitsItsBacklog(t *testing.T) {
	lengthy.Test(t)
	for _, spell := range []time.Duration{4500 * ms, 7 * time.Second} {
		scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, time.Minute, func(t *testing.T, r *rig) {
			starts := r.flap(spell, 8)
			r.prompt(1, strong(5))
			for seat := 1; seat < seats; seat++ {
				r.send(0, seat, 0, map[bool]fdr.Report{true: strong(7), false: normal}[seat < need])
			}
			got := r.result()
			alerted := r.alerted[r.line(1, 5)].Sub(r.closed())
			if got.took > starts[0]+time.Second || alerted > starts[0]+spell || got.final > starts[7]+backlogPatience+wire.Cutoff || len(got.found()) != committees-1 || got.late.Complete {
				t.Errorf("spells of %v from %v: %v, the first after %v", spell, starts, got, alerted)
			}
		})
	}
}

// Half of the fleet is heard from at once, and the rest only in the last spell.
func TestABacklogThatHasWaitedStillLetsCollectorsComeBack(t *testing.T) {
	for name, scene := range map[string]struct {
		spell  time.Duration
		spells int
		back   func(i int) time.Duration
	}{
		"in waves":                {6 * time.Second, 2, func(i int) time.Duration { return time.Duration(i) * 8 * time.Second / (seats * committees / 2) }},
		"after spells of no use":  {2 * time.Second, 9, func(int) time.Duration { return 9 * time.Second }},
		"at their usual attempts": {9500 * ms, 2, func(int) time.Duration { return 2500 * ms }},
	} {
		scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, time.Minute, func(t *testing.T, r *rig) {
			last := r.flap(scene.spell, scene.spells)[scene.spells-1]
			r.prompt(committees/2, weakFault())
			for i := range seats * committees / 2 {
				r.send(i/seats, i%seats, last+scene.back(i), weakFault())
			}
			if got := r.result(); !got.whole() {
				t.Errorf("%s: %v", name, got)
			}
		})
	}
}

// One commit stalls past the deadline. A collector is dead, and aggregator 3 gets no requests, so each set that is gathered again takes 2 s.
func TestOneStallDoesNotDeferEveryLaterWindow(t *testing.T) {
	lengthy.Test(t)
	scenarioOn(t, wire.Schedule{Window: time.Second}, 0, func(t *testing.T, r *rig) {
		const windows = 30
		first := r.window
		r.trip.Store(uint64(17 * time.Second))
		r.at(time.Second, func() { r.trip.Store(uint64(100 * ms)) })
		r.locked(func() { r.lose = func(_, to uint64, n note) bool { return to == 3 && n.Request != nil } })
		for ; r.window < first+windows; r.window++ {
			for i := 1; i < seats*committees; i++ {
				r.send(i/seats, i%seats, 0, normal)
			}
		}
		for r.window = first + 5; r.window < first+windows; r.window++ {
			if got := r.result(); got.Status != wire.Published || r.window == first+windows-1 && got.took > time.Second {
				t.Fatalf("window %d is %v after %v", r.window-first, got.Status, got.took)
			}
		}
	})
}

// The set was gathered without a slow committee, and could not be committed. That committee's reports have come since.
func TestASetThatCouldNotBeCommittedTakesTheReportsThatCameMeanwhile(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.trip.Store(uint64(never))
		r.prompt(1, weakFault())
		r.at(time.Second, func() { r.elect(0) })
		r.at(time.Minute, func() { r.trip.Store(uint64(2 * hop)); r.elect(1) })
		for seat := range seats {
			r.send(0, seat, time.Minute+3*time.Second, weakFault())
		}
		if got := r.result(); !got.whole() {
			t.Errorf("%v", got)
		}
	})
}

// One collector is dead, so the window waits. Meanwhile it falls behind the horizon.
func TestAWindowThatReachesTheHorizonKeepsItsReports(t *testing.T) {
	scenarioOn(t, wire.Schedule{Window: 4 * time.Second}, 360*time.Second, func(t *testing.T, r *rig) {
		for i := 1; i < seats*committees; i++ {
			r.send(i/seats, i%seats, time.Since(r.closed()), strong(3))
		}
		if got := r.result(); !got.whole() {
			t.Errorf("%v", got)
		}
	})
}

// Line 7 alerts in one window of a backlog. In the next an honest seat has no data, and three liars say that it is well.
func TestAFaultThatIsContestedInABacklogIsBlind(t *testing.T) {
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, time.Minute, func(t *testing.T, r *rig) {
		for _, fourth := range []fdr.Report{strong(7), {NoData: []uint32{7}}} {
			r.prompt(1, normal)
			for seat, report := range []fdr.Report{strong(7), strong(7), strong(7), fourth, normal, normal, normal} {
				r.send(0, seat, 0, report)
			}
			r.window++
		}
		r.window--
		if got := r.result(); !got.AllBlind || len(got.found()) > 0 {
			t.Errorf("%v", got)
		}
	})
}

// Every clock is set 40 s ahead, and 40 s later the cluster follows. To its windows that is like waking from a suspension.
// The collectors follow 3 s after it.
func TestAJumpOfTheClustersTimeLosesNoWindow(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		const jump = 40 * time.Second
		r.ahead.Store(int64(jump))
		for time.Until(r.nodes[1].Clock.Now()) < jump/2 {
			time.Sleep(time.Second)
			r.prompt(0, normal)
			for _, node := range r.nodes {
				node.Clock.Observe(1, node.Clock.Wall(), time.Now(), 1)
				node.Uptime.Extend(time.Hour) // From a peer that has yet to jump.
			}
			r.window = r.schedule.At(time.Now())
		}
		r.window++
		for i := range seats * committees {
			r.send(i/seats, i%seats, time.Since(r.closed())+3*time.Second, strong(3))
		}
		if got := r.result(); !got.whole() {
			t.Errorf("%v", got)
		}
	})
}

// Commits stall for 40 s, with an epoch's activation among them. Collectors then hear of it, and report its windows again.
func TestAnEpochThatIsActivatedLateHasAWholeCutoff(t *testing.T) {
	activateLate(t, func(*rig) {})
}

func TestAnEpochThatIsActivatedLateHasAWholeCutoffUnderALeaderThatRestartsThen(t *testing.T) {
	activateLate(t, func(r *rig) {
		r.restart(2)
		r.elect(2)
		time.Sleep(5 * time.Second)
	})
}

func activateLate(t *testing.T, then func(*rig)) {
	scenario(t, func(t *testing.T, r *rig) {
		const stall = 40 * time.Second
		r.trip.Store(uint64(stall))
		r.prompt(0, normal)
		time.Sleep(time.Until(r.closed().Add(stall)))
		r.trip.Store(uint64(2 * hop))
		r.locked(func() { r.Must(t, statetest.ChangeLines(r.Head(), "line\nnew\n")...) })
		next := r.Head().Newest()
		r.window = next.First
		then(r)
		time.Sleep(2 * time.Second)
		for i, committee := range next.Committees {
			for _, collector := range committee.Members {
				_ = r.nodes[r.owners(i)[0]].Reports.Take(collector, keyOf(r.Head(), r.window), wire.AppendFindings(nil, new(strong(0))))
			}
		}
		if got := r.result(); len(got.found()) != 1 || !got.late.Complete {
			t.Errorf("%v", got)
		}
	})
}

// twoFaults is weakFault, and a clear fault on the line at position 7.
func twoFaults() fdr.Report {
	return fdr.Report{Lines: []uint32{5, 7}, P: append(weakFault().P, fdr.Strong)}
}

// sendBacklog has each seat send its reports on so many windows, oldest first, from when it is back after an outage that ends now.
func (r *rig) sendBacklog(windows int, each time.Duration, back func(committee, seat int) time.Duration) {
	for w := range windows {
		for i := range seats * committees {
			if after := back(i/seats, i%seats); after < never {
				r.send(i/seats, i%seats, max(0, time.Since(r.closed())+after+time.Duration(w)*each), twoFaults())
			}
		}
		r.window++
	}
	r.window -= int64(windows)
}

// One seat of each committee never reports.
func TestABacklogWaitsWhileCollectorsAreStillReturning(t *testing.T) {
	lengthy.Test(t)
	for name, scene := range map[string]struct {
		over, each, newLeaders time.Duration
	}{
		"over a minute":         {over: time.Minute},
		"over three":            {over: 3 * time.Minute},
		"sending slowly":        {over: 30 * time.Second, each: 8 * time.Second},
		"under several leaders": {over: time.Minute, newLeaders: 7 * time.Second},
	} {
		scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, time.Minute, func(t *testing.T, r *rig) {
			const windows = 8 // Two close after the outage.
			resumed := time.Now()
			r.sendBacklog(windows, scene.each, func(committee, seat int) time.Duration {
				if seat == 0 {
					return never
				}
				return time.Duration((seat-1)*committees+committee) * scene.over / ((seats - 1) * committees)
			})
			for turn := 1; scene.newLeaders > 0 && turn < 9; turn++ {
				time.AfterFunc(time.Duration(turn)*scene.newLeaders, func() { r.elect(uint64(turn%5 + 1)) })
			}
			for w := range windows {
				if got := r.since(resumed); len(got.found()) != 2*committees || !got.late.Complete || !r.closed().Before(resumed) && got.Status != wire.Published {
					t.Errorf("%s: window %d is %v", name, w, got)
				}
				r.window++
			}
			if took, sent := time.Since(resumed), scene.over+windows*scene.each; took > 2*sent+wire.Cutoff {
				t.Errorf("%s: the backlog was sent in %v, and took %v", name, sent, took)
			}
		})
	}
}

// A tenth of the collectors lie. They send each window's reports one by one, and begin on the next when they have none left.
func TestLiarsThatTrickleHoldNoSet(t *testing.T) {
	for _, deadSeats := range []int{0, 2} {
		for _, gap := range []time.Duration{100 * ms, time.Second, 4 * time.Second} {
			scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, 3*time.Minute, func(t *testing.T, r *rig) {
				const windows, liars = 18, seats * committees / 10
				resumed := time.Now()
				r.sendBacklog(windows, 0, func(committee, seat int) time.Duration {
					return map[bool]time.Duration{true: never}[seat == 0 && committee < liars || seat >= seats-deadSeats]
				})
				for turn := range windows * liars {
					r.send(turn%liars, 0, time.Since(r.closed())+3*time.Second+time.Duration(turn)*gap, normal)
					if turn%liars == liars-1 {
						r.window++
					}
				}
				r.window--
				if took := r.closed().Add(r.result().took).Sub(resumed); took > wire.Cutoff+time.Second {
					t.Errorf("with %d seats dead and a report every %v, the backlog took %v", deadSeats, gap, took)
				}
			})
		}
	}
}

// Aggregator 2 has every report of one committee. Its heartbeats come, and its answers take 7 s.
func TestABacklogWaitsForAHolderThatIsSlowToMergeIt(t *testing.T) {
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, time.Minute, func(t *testing.T, r *rig) {
		busyUntil := time.Now().Add(wire.Cutoff + 7*time.Second)
		r.locked(func() {
			r.lose = func(from, _ uint64, n note) bool {
				return from == 2 && n.Delivery != nil && time.Now().Before(busyUntil)
			}
		})
		r.prompt(1, weakFault())
		for seat := range seats {
			r.post(0, seat, 0, weakFault(), 2)
		}
		if got := r.result(); !got.whole() {
			t.Errorf("%v", got)
		}
	})
}

// A bare majority of one committee sees a fault. One of them is on a slow link, and gains a little on its backlog with each report.
func TestALateListWaitsForALoneCollectorThatIsCatchingUp(t *testing.T) {
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, 2*time.Minute, func(t *testing.T, r *rig) {
		const windows = 16
		resumed := time.Now()
		for w := range time.Duration(windows) {
			r.prompt(1, normal)
			for seat := range need {
				r.send(0, seat, time.Duration(seat/(need-1))*(time.Since(r.closed())+w*4*time.Second), strong(5))
			}
			r.window++
		}
		r.window -= windows
		for w := range windows {
			if got := r.since(resumed); len(got.found()) != 1 || w == 0 && got.took > 2*time.Minute+time.Second {
				t.Errorf("window %d has the alerts %v, and its set took %v", w, got.found(), got.took)
			}
			r.window++
		}
	})
}

// A line of the first window hangs on a liar's report. It withholds that, and gains on the later windows for as long as they last.
func TestALiarThatKeepsGainingHoldsOnlyALateListAndNotForGood(t *testing.T) {
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, 10*time.Minute, func(t *testing.T, r *rig) {
		resumed, first := time.Now(), r.window
		for w := range time.Duration(100) {
			for i := 1; i < seats*committees; i++ {
				r.send(i/seats, i%seats, 0, map[bool]fdr.Report{true: strong(5), false: normal}[w == 0 && i < need])
			}
			if w > 0 {
				r.send(0, 0, time.Since(r.closed())+w*4*time.Second, normal)
			}
			r.window++
		}
		r.window = first
		got, outage := r.result(), resumed.Sub(r.closed())
		if got.took-outage > wire.Cutoff+time.Second || got.final-outage > 5*time.Minute {
			t.Errorf("the set came %v after the outage, and the list %v", got.took-outage, got.final-outage)
		}
	})
}

// One committee's links time out while they carry its backlog, and for 15 s the next ones bring nothing new.
func TestALullOnSlowLinksDoesNotEndABacklog(t *testing.T) {
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, 2*time.Minute, func(t *testing.T, r *rig) {
		const windows = 12
		resumed := time.Now()
		for w := range time.Duration(windows) {
			r.prompt(1, normal)
			for seat := range seats {
				r.send(0, seat, time.Since(r.closed())+w*2*time.Second+w/6*13*time.Second, strong(5))
			}
			r.window++
		}
		r.window -= windows
		for w := range windows {
			if got := r.since(resumed); len(got.found()) != 1 {
				t.Errorf("window %d: %v", w, got)
			}
			r.window++
		}
	})
}

// sendStorm has the last committee report all its lines in so many windows, which fills its allowances at its first owner.
func (r *rig) sendStorm(windows int) {
	var storm fdr.Report
	for position := range uint32(len(r.activeEpoch.Committees[committees-1].Lines)) {
		storm.Lines, storm.P = append(storm.Lines, position), append(storm.P, fdr.Strong)
	}
	for range windows {
		r.prompt(committees-1, storm)
		r.window++
	}
	r.window -= int64(windows)
}

// A line of the first window hangs on seat 0, which works through the later windows, and reports that one last.
// A liar could do the same, so no set may wait for it.
func TestALoneCollectorThatIsCatchingUpInAStormIsWaitedFor(t *testing.T) {
	lengthy.Test(t)
	const lines, windows = 3500, 40
	scenarioOf(t, lines, wire.Schedule{Window: 10 * time.Second}, windows*10*time.Second, func(t *testing.T, r *rig) {
		resumed, first := time.Now(), r.window
		r.sendStorm(windows)
		for w := range time.Duration(windows) {
			for i := 1; i < seats*(committees-1); i++ {
				r.send(i/seats, i%seats, 0, map[bool]fdr.Report{true: strong(5), false: normal}[w == 0 && i < need])
			}
			r.send(0, 0, time.Since(r.closed())+(w+windows-1)%windows*4*time.Second, map[bool]fdr.Report{true: strong(5), false: normal}[w == 0])
			r.window++
		}
		r.window = first
		got := r.result()
		if took := r.closed().Add(got.took).Sub(resumed); took > time.Second || !slices.Contains(got.found(), r.line(0, 5)) {
			t.Errorf("%v", got)
		}
	})
}

// Three seats of each committee of seven lie. Each sends one report on the first window, and they take turns.
func TestManyLiarsHoldNoSetAfterAnOutage(t *testing.T) {
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, time.Minute, func(t *testing.T, r *rig) {
		resumed := time.Now()
		r.sendBacklog(1, 0, func(committee, seat int) time.Duration {
			if seat >= seats-need {
				return 0
			}
			return time.Duration(1+seat*committees+committee) * 2500 * ms
		})
		first := r.window
		r.window = r.schedule.At(resumed)
		for i := range seats * committees {
			if i%seats >= seats-need {
				r.send(i/seats, i%seats, 0, strong(3))
			}
		}
		if got := r.result(); got.took > time.Second || len(got.Alerts) != committees {
			t.Errorf("the first live window is %v", got)
		}
		r.window = first
		if took := r.closed().Add(r.result().took).Sub(resumed); took > time.Second {
			t.Errorf("the first set came %v after the outage", took)
		}
	})
}

// lostToTheLastCollector has over an eighth of the fleet return in 14 s. The last collector, which a clear fault needs,
// returns after 24 s and sends a report every 0.4 s. It returns how many of five windows lose that fault.
func lostToTheLastCollector(t *testing.T, meanwhile func(r *rig)) (lost int) {
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, time.Minute, func(_ *testing.T, r *rig) {
		const windows = 5
		meanwhile(r)
		for w := range time.Duration(windows) {
			for i := range seats * committees {
				committee, seat := i/seats, i%seats
				var back time.Duration
				if i == 0 {
					back = 24*time.Second + w*400*ms
				} else if committee > 0 && seat == 0 {
					back = 7 * time.Second
				} else if committee > 14 && seat == 1 {
					back = 14 * time.Second
				}
				r.send(committee, seat, time.Since(r.closed())+back, map[bool]fdr.Report{true: strong(5), false: normal}[i < need])
			}
			r.window++
		}
		r.window -= windows
		for range windows {
			if len(r.result().found()) == 0 {
				lost++
			}
			r.window++
		}
	})
	return lost
}

func TestABacklogWaitsForTheRestOfItsLastCollectorsReports(t *testing.T) {
	if lost := lostToTheLastCollector(t, func(*rig) {}); lost > 0 {
		t.Errorf("%d windows lost their clear fault", lost)
	}
}

func TestANewLeaderGoesOnWaitingForABacklogsLastCollector(t *testing.T) {
	lengthy.Test(t)
	for after := 11 * time.Second; after < 26*time.Second; after += 2 * time.Second {
		if lost := lostToTheLastCollector(t, func(r *rig) { time.AfterFunc(after, func() { r.elect(2) }) }); lost > 0 {
			t.Errorf("with a new leader after %v, %d windows lost their clear fault", after, lost)
		}
	}
}

// Most of the fleet takes a minute to send what it kept. All of it reports the first window after the outage at once.
func TestAWindowJustAfterAnOutageDoesNotWaitForASlowBacklog(t *testing.T) {
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, 25*time.Second, func(t *testing.T, r *rig) {
		const missed = 3
		r.sendBacklog(missed, 0, func(committee, seat int) time.Duration {
			return time.Duration(seat*committees+committee) * time.Minute / (seats * committees)
		})
		r.window += missed
		r.prompt(0, weakFault())
		if got := r.result(); len(got.Alerts) != committees || got.took > time.Second {
			t.Errorf("it is %v", got)
		}
		for r.window -= missed; r.window < r.Head().First+2; r.window++ {
			if got := r.result(); len(got.found()) != 2*committees {
				t.Errorf("a missed window is %v", got)
			}
		}
	})
}
