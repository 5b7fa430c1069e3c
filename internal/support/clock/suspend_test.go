package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeGoesOnWhileEveryMachineIsSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slept, wrong time.Duration
		c := New(func() time.Time { return Wall().Add(slept + wrong) })
		c.suspended, c.slept = func() time.Duration { return slept }, 0
		share(c, 0, time.Second)

		slept += time.Hour
		expectOff(t, c, time.Hour)
		share(c, slept, time.Minute)
		expectOff(t, c, time.Hour)

		slept += time.Hour // A peer that stayed awake is heard first.
		share(c, slept, time.Second)
		c.Borrow(Wall().Add(slept), time.Now())
		expectOff(t, c, 2*time.Hour)

		wrong = day
		share(c, slept+wrong, time.Minute)
		expectOff(t, c, 2*time.Hour)
	})
}
