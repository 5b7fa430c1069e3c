package detect

import (
	"fmt"
	"testing"
)

// A relay hands a collector that restarts the last minute's samples at once. So does a poller with a backlog.
func TestALinkThatIsDownAndUpInOneBatchAlertsOnlyOnce(t *testing.T) {
	const up, down, gap = 1, 2, 6 // The gap is in windows.
	for _, c := range []struct {
		ago          [2]int // seconds before the window's end
		first, last  float64
		alertsInARow int
	}{
		{[2]int{30, 25}, down, up, 1}, {[2]int{8, 3}, down, up, 1},
		{[2]int{30, 25}, up, down, gap}, {[2]int{8, 3}, down, down, gap},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			b := newBench(t, 1, Config{})
			b.metric = "ifOperStatus"
			for range 20 * gap {
				b.next(func(_, second int) float64 {
					if second%(10*gap) != 10 {
						return noSample
					}
					return up
				})
			}
			metric, _ := b.Metric(b.metric)
			b.Observe(0, metric, timeOf(10*b.window+10-c.ago[0]), c.first)
			b.Observe(0, metric, timeOf(10*b.window+10-c.ago[1]), c.last)
			for window := range gap {
				p := b.next(constant(noSample))[0]
				if alerts := p > 0 && p <= clearAt; alerts != (window < c.alertsInARow) {
					t.Errorf("%d windows later, p is %g", window, p)
				}
			}
		})
	}
}
