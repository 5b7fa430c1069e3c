package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestACodeThatChangesSoonAfterItsWarmUpAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	changingAfter := func(windows int) (got string) {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 1)))
			for poll := range windows + 40 {
				b.write("gpon,line=L0 onu_state=%d", pick(poll < windows, 5, 6))
				time.Sleep(window)
			}
			got = story(b.sent(), 0)[windows:]
		})
		return got
	}
	wantLetters(t, changingAfter(100), `.{0,3}A+`)
	for windows := 20; windows < 45; windows++ {
		wantLetters(t, changingAfter(windows), `.{0,7}A+`)
	}
}
