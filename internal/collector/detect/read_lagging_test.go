package detect

import (
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// alertsBehindAPoller counts the alerts in 300 windows of a fault that spoils half of the samples, if each comes so many seconds late.
func alertsBehindAPoller(t *testing.T, name string, well, faulty, noise float64, lag int) (alerts int) {
	const begins = 500
	b, random := newBench(t, 4, Config{}), rand.New(rand.NewPCG(31, 4))
	metric, _ := b.Metric(name)
	for window := range begins + 300 {
		for second := max(0, 10*window-lag); second < 10*window+10-lag; second++ {
			for line := range b.Lines() {
				value := well
				if spoilt := random.Float64() < 0.5; spoilt && line == 0 && second >= 10*begins {
					value = faulty
				}
				b.Observe(line, metric, timeOf(second), value+noise*random.NormFloat64())
			}
		}
		if b.Close(int64(firstTest + window))[0] <= alertAt {
			alerts++
		}
	}
	return alerts
}

func TestAFaultThatComesAndGoesAlertsAsOftenBehindALaggingPoller(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct{ well, faulty, noise float64 }{"link_up": {1, 0, 0}, "rtt_ms": {20, 120, 1}, "snr_db": {30, 18, 0.3}} {
		onTime := alertsBehindAPoller(t, name, c.well, c.faulty, c.noise, 0)
		for _, lag := range []int{3, 6, 9} {
			if got := alertsBehindAPoller(t, name, c.well, c.faulty, c.noise, lag); onTime < 150 || got < onTime*9/10 {
				t.Errorf("%s alerts in %d windows at a lag of %d s, and in %d at none", name, got, lag, onTime)
			}
		}
	}
}
