package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestATieGoesToTheEarlierClockThatTheLogAllows(t *testing.T) {
	for _, off := range []time.Duration{2 * time.Second, 24 * time.Hour, -10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			c, stopped := New(nil), Wall().Add(-time.Minute)
			c.Logged = func() (time.Time, bool) { return stopped, true }
			for began := time.Now(); time.Since(began) <= fresh; time.Sleep(time.Second) {
				if c.Known() {
					t.Fatalf("off by %v: a third voter had no time to answer", off)
				}
				c.Observe(1, Wall(), time.Now(), 3)
				c.Observe(2, Wall().Add(off), time.Now(), 3)
				c.BreakTie()
			}
			if !c.Known() || !c.Now().Equal(Wall()) || c.Tied() != off.Abs() {
				t.Errorf("off by %v: known is %v, the error is %v and the tie %v", off, c.Known(), c.Now().Sub(Wall()), c.Tied())
			}
		})
	}
}

func TestWrongClocksOfAMinorityMoveNoKnownTimeWhoeverIsUnheard(t *testing.T) {
	for _, off := range []time.Duration{-30 * time.Second, 30 * time.Second} {
		for _, heard := range []uint64{3, 4} {
			synctest.Test(t, func(t *testing.T) {
				c := New(nil)
				share(c, 0, time.Second)
				for range 60 {
					time.Sleep(time.Second)
					for voter := range heard {
						c.Observe(voter, Wall().Add(map[bool]time.Duration{true: off}[voter < 2]), time.Now(), 5)
					}
				}
				expectOff(t, c, 0)
			})
		}
	}
}
