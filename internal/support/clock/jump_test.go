package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

const day = 24 * time.Hour

// share has three voters' clocks be off by the same amount for a while.
func share(c *Clock, off, lasting time.Duration) {
	for range lasting / time.Second {
		time.Sleep(time.Second)
		for voter := range uint64(3) {
			c.Observe(voter, Wall().Add(off), time.Now(), 3)
		}
	}
}

func expectOff(t *testing.T, c *Clock, want time.Duration) {
	t.Helper()
	if got := c.Now().Sub(Wall()); !c.Known() || got != want {
		t.Errorf("the time is off by %v (known: %v), want %v", got, c.Known(), want)
	}
}

func TestASharedJumpIsBelievedOnlyOnceItHasLasted(t *testing.T) {
	for off, doubted := range map[time.Duration]time.Duration{
		day: 10 * time.Minute, time.Minute: time.Minute, -time.Minute: time.Minute, 3 * time.Second: 3 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			c := New(nil)
			share(c, 0, time.Second)
			for range 3 { // Brief errors do not add up.
				share(c, off, doubted-time.Second)
				expectOff(t, c, 0)
				share(c, 0, time.Second)
			}
			share(c, off, doubted+time.Second)
			expectOff(t, c, off)
		})
	}
}

func TestTimeNeverGoesFarBackButFollowsTheClocksRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(nil)
		share(c, day, time.Second)
		share(c, 0, time.Hour)
		share(c, time.Second/2, time.Second)
		expectOff(t, c, day+time.Second/2)
		if c.Disputed() != -day {
			t.Errorf("the clocks are said to be %v ahead", c.Disputed())
		}
	})
}

// A machine that was suspended has lost time by its monotonic clock.
func TestAPeerThatAgreesWithTheClocksEndsTheDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(nil)
		share(c, 0, time.Second)
		share(c, day, time.Second)
		c.Borrow(Wall(), time.Now())
		c.Borrow(Wall().Add(time.Hour), time.Now())
		expectOff(t, c, 0)
		c.Borrow(Wall().Add(day), time.Now())
		expectOff(t, c, day)
	})
}

func TestAStartIsCheckedAgainstTheLog(t *testing.T) {
	for name, test := range map[string]struct{ outage, off, lasting, want time.Duration }{
		"a short outage":           {time.Minute, 0, time.Second, 0},
		"a long outage":            {day, 0, 21 * time.Second, 0},
		"briefly ahead":            {time.Minute, day, 15 * time.Second, 0},
		"briefly behind":           {time.Minute, -day, 15 * time.Second, 0},
		"a log that has run ahead": {-day, 0, 21 * time.Second, day - 21*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, logged := New(nil), Wall().Add(-test.outage)
				c.Logged = func() (time.Time, bool) { return logged, true }
				share(c, test.off, test.lasting)
				if test.off != 0 {
					share(c, 0, time.Second)
				}
				expectOff(t, c, test.want)
			})
		})
	}
}

func TestAReplicaThatHasNotCaughtUpTakesOnlyAPeersTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(nil)
		c.Logged = func() (time.Time, bool) { return time.Time{}, false }
		share(c, day, time.Minute)
		c.Borrow(Wall(), time.Now())
		share(c, day, time.Minute)
		expectOff(t, c, 0)
	})
}

// No window may be decided twice, so only longer windows could bring the two together.
func TestKnownIssueAClusterThatFollowedWrongClocksStaysAheadOnceTheyAreCorrected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(nil)
		if share(c, 15*time.Minute, time.Second); c.Lead() != 0 {
			t.Errorf("it leads by %v before the correction", c.Lead())
		}
		if share(c, 0, time.Second); c.Lead().Round(time.Second) != 15*time.Minute {
			t.Errorf("it says that it leads by %v", c.Lead())
		}
		share(c, 0, 3*time.Hour)
		knownbug.Shows(t, c.Disputed() != 0, "the clocks are still %v behind the cluster", -c.Disputed())
	})
}
