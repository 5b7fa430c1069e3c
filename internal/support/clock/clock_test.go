package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOneWrongClockNeverMovesTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, voters := range []int{3, 5} {
			for answering := 1; answering <= voters; answering++ {
				for wrong := range answering {
					for _, skew := range []time.Duration{-time.Hour, time.Hour} {
						c := New(nil)
						for voter := range answering {
							wall := Wall()
							if voter == wrong {
								wall = wall.Add(skew)
							}
							if c.Observe(uint64(voter), wall, time.Now(), voters); !c.Now().Equal(Wall()) {
								t.Fatalf("%d of %d voters, clock %d off by %v: the time moved", answering, voters, wrong, skew)
							}
						}
						if c.Known() != (answering >= 3) {
							t.Fatalf("%d of %d voters: known is %v", answering, voters, c.Known())
						}
					}
				}
			}
		}
	})
}

func TestTheMajorityOverrulesThisMachineAndTimeGoesOnWithoutIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(nil)
		c.Observe(1, Wall(), time.Now(), 3)
		c.Observe(2, Wall().Add(-time.Hour), time.Now(), 3)
		c.Observe(3, Wall().Add(-time.Hour), time.Now(), 3)
		time.Sleep(time.Minute)
		c.Observe(1, Wall(), time.Now(), 3)
		c.Borrow(Wall(), time.Now())
		if got := Wall().Sub(c.Now()); got != time.Hour {
			t.Fatalf("the cluster is %v behind this machine, want an hour", got)
		}
	})
}

// When a partition heals, the questions that it held are all answered late.
func TestADelayInOneDirectionDoesNotMoveTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(nil)
		for _, held := range []time.Duration{0, 900 * time.Millisecond} {
			asked := time.Now()
			time.Sleep(held)
			for voter := range uint64(3) {
				c.Observe(voter, Wall(), asked, 3)
			}
			if off := c.Now().Sub(Wall()); !c.Known() || off != 0 {
				t.Fatalf("questions held for %v moved the time by %v", held, off)
			}
		}
	})
}

// A first question waits for a handshake, so it is answered at the end of its trip.
func TestASlowFirstAnswerDoesNotSetTheTimeAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := time.Now()
		observer, borrower := New(nil), New(nil)
		time.Sleep(900 * time.Millisecond)
		for voter := range uint64(3) {
			observer.Observe(voter, Wall(), asked, 3)
		}
		borrower.Borrow(observer.Now(), asked)
		for _, c := range []*Clock{observer, borrower} {
			if off := c.Now().Sub(Wall()); !c.Known() || off != 0 {
				t.Fatalf("the time is off by %v", off)
			}
		}
	})
}

func TestClocksThatAreWrongInTurnDoNotOutvote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(nil)
		for voter := range uint64(3) {
			c.Observe(voter, Wall(), time.Now(), 3)
		}
		c.Observe(0, Wall().Add(time.Hour), time.Now(), 3)
		asked := time.Now()
		time.Sleep(2 * tolerance)
		c.Observe(0, Wall(), asked, 3)
		c.Observe(1, Wall().Add(time.Hour), time.Now(), 3)
		if off := c.Now().Sub(Wall()); off != 0 {
			t.Fatalf("the time moved by %v", off)
		}
	})
}
