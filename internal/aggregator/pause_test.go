package aggregator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPauseIsKnownFromItsEndUntilWhatWaitedIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pauses
		expect := func(when string, woke bool) {
			if p.JustWoke() != woke {
				t.Errorf("%s: JustWoke is %v", when, !woke)
			}
		}
		running, stop := context.WithCancel(t.Context())
		go p.watchPauses(running)
		time.Sleep(time.Minute)
		expect("running", false)
		stop()
		time.Sleep(2 * leastPause)
		expect("before the watch runs again", true)
		go p.watchPauses(t.Context())
		time.Sleep(leastPause)
		expect("just after", true)
		time.Sleep(leastPause)
		expect("later", false)
	})
}
