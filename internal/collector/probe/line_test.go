package probe

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAnswerFromAnotherAddressDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 3)
		w.change(func() { w.from = netip.MustParseAddr("10.0.0.1") })
		time.Sleep(timeout)
		if got := w.watch(10 * time.Second); len(got.lost) != 2 || len(got.answered) != 1 {
			t.Errorf("lost %v, answered %v", got.lost, got.answered)
		}
	})
}

func TestLossesAtALinesOldAddressAreVoid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2)
		w.change(func() { w.dead = func(to netip.AddrPort) bool { return to.Addr().String() == "10.0.0.2" } })
		time.Sleep(5 * time.Second)
		w.change(func() { w.addresses, w.changed = []string{"10.0.0.1", "10.0.0.9"}, true })
		time.Sleep(longestRound)
		if got := w.watch(10 * time.Second); len(got.lost) > 0 || got.answered["10.0.0.2"] < 7 {
			t.Errorf("lost %v, answered %v", got.lost, got.answered)
		}
	})
}

func TestEachSeatsTipsAreHeededOnlySoOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldAt(t, 1, 0, roundTrip, func(w *world) { w.seats, w.limit = 21, 100 })
		turn := 21 * probeGap
		extra := func(seats ...int) int {
			w.change(func() {
				for _, seat := range seats {
					w.tips = append(w.tips, Tip{Line: "10.0.0.1", Seat: seat}, Tip{Line: "unknown", Seat: seat})
				}
			})
			return sum(w.watch(turn).answered) - 1
		}
		first, again, nobody, other := extra(5), extra(5), extra(-1, 0, 21), extra(6)
		time.Sleep(TipEvery(21))
		// A turn may be one of the probes that a tip asks for.
		if later := extra(5); min(first, other, later) < afterTip-1 || max(first, other, later) > afterTip || again != 0 || nobody != 0 {
			t.Errorf("a tip brings %d probes, its repeat %d, those of no other member %d, another's %d, and a later one %d", first, again, nobody, other, later)
		}
	})
}

func TestANewcomerLeavesAStrictModemToItsPresentMembers(t *testing.T) {
	for limit, want := range map[float64]int{1: 2, 5: 10} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorldAt(t, 1, 0, roundTrip, func(w *world) { w.seats, w.limit, w.coming = 21, limit, true })
			if got := sum(w.watch(10 * 21 * probeGap).answered); got != want {
				t.Errorf("with a limit of %g, %d probes in ten turns", limit, got)
			}
		})
	}
}

func TestTheFloorIgnoresASwellAndFollowsARiseThatLasts(t *testing.T) {
	const usual, raised, swell = 20 * time.Millisecond, 900 * time.Millisecond, 90 * time.Second
	var f floor
	for second := range 600 {
		delay, want := usual, usual
		if second >= 100 && second < 189 || second >= 300 && second < 500 {
			delay = raised
		}
		if second >= 390 && second < 500 {
			want = raised
		}
		if got, young := f.add(time.Duration(second)*time.Second, delay, swell); got != want || young != (second < 90) {
			t.Fatalf("after %d s the floor is %v, and young is %v", second, got, young)
		}
	}
}

func TestLinesThatLeaveDuringTheirTrainsLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldAt(t, 1000, 0, roundTrip, func(w *world) { w.seats = 3 })
		time.Sleep(20 * time.Second)
		w.aim("10.9.0.1")
		time.Sleep(2 * time.Minute)
		w.change(func() {
			if got := w.to[netip.MustParseAddrPort("10.9.0.1:0")]; got < 3*trainRate {
				t.Errorf("a new line got %d pings", got)
			}
		})
	})
}

func TestFrequentChangesOfTheLinesPutOffNoFirstTrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldAt(t, 10, 0, roundTrip, func(w *world) { w.seats = 21 })
		for range 120 {
			time.Sleep(time.Second / 2)
			w.change(func() { w.changed = true })
		}
		w.change(func() {
			if got := sum(w.to); got < 10*7*trainRate {
				t.Errorf("ten new lines got %d pings in a minute", got)
			}
		})
	})
}
