package detect

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestASignalThatDimsInStepsOnItsFirstDayAlerts(t *testing.T) {
	t.Parallel()
	for _, hours := range []float64{0.5, 1, 2} {
		b := newBench(t, 12, Config{})
		b.metric, b.alert = "rx_power_dbm", alertAt
		s := every(300, func(line, second int) float64 {
			steps := min(max(math.Ceil((float64(second)/3600-4)/hours), 0), 6)
			return -20 - 1.5*steps*oneIf(line == 0) + 0.05*b.random.NormFloat64()
		})
		b.alertsOf(int(360*(4+6*hours)), s)
		b.alerting(360, s)
	}
}

// The margin dips by 14 dB every night, and by nearly 4 between two polls.
func TestADeepDipIsLearntFromPollsOfAQuarterOfAnHour(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(78, 4))
	for range 4 {
		b, deepestAt := newBench(t, 12, Config{}), 21+random.Float64()
		b.metric = "snr_margin_db"
		s := every(900, func(line, second int) float64 {
			dip := 14 * math.Exp(-math.Pow((math.Mod(float64(second)/3600, 24)-deepestAt)/0.75, 2))
			return 16 - dip*oneIf(line == 0) + 0.3*b.random.NormFloat64()
		})
		b.alertsOf(30*360, s)
		b.quiet(windowsADay, s)
	}
}
