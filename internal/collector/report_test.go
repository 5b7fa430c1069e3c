package collector

import (
	"testing"
	"testing/synctest"
)

// To a collector that has been paused, the new assignment is of windows that it has yet to reach.
func TestACollectorThatIsBehindReportsUnderTheDutyOfTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.poll(warmUp)
		b.broken = "L7"
		b.poll(5 * window)
		before := b.sent()
		edited := assignment(0, names(1, 20))
		edited.Epoch, edited.FirstWindow = 2, before[len(before)-1].Window+3
		b.assign(edited)
		b.poll(2 * window)
		if got := b.wantLast([]uint32{7}, []uint32{0}); got.Epoch != 1 || len(b.sent()) != len(before)+2 {
			t.Errorf("%d more reports, and the last is %+v", len(b.sent())-len(before), got)
		}
		b.poll(window)
		b.wantLast([]uint32{6}, nil)
	})
}
