package window

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALeadersOwnPauseIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := progress{waiting: 1, stuckAt: time.Now(), committed: time.Now()}
		for beat, slept := range []time.Duration{time.Minute, idleBeat, idleBeat} {
			time.Sleep(slept)
			if p.wait(idleBeat); p.stall().IsZero() != (beat < 2) {
				t.Errorf("heartbeat %d tells of a stall since %v", beat, p.stall())
			}
		}
	})
}
