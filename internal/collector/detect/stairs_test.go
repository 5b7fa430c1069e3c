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

func TestACachedSignalsFirstDipIsNotTakenForSteps(t *testing.T) {
	t.Parallel()
	for _, refresh := range []int{900, 1200, 1800} {
		b := newBench(t, 12, Config{})
		b.metric = "dsl_snr"
		cache := make([]float64, 12)
		b.quiet(30*360, every(60, func(line, second int) float64 {
			if hour := float64(second) / 3600; second%refresh == 0 {
				cache[line] = 20 - 9*(ramp(hour, 10, 14)-ramp(hour, 19, 23)) + 0.1*b.random.NormFloat64()
			}
			return cache[line]
		}))
	}
}

func TestADecayThatEasesAndStaysAlertsAgain(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(78, 5))
	for range 4 {
		b, regained := newBench(t, 12, Config{}), 2+4*random.Float64()
		b.metric, b.alert = "rx_power_dbm", alertAt
		s := every(300, func(line, second int) float64 {
			hour := float64(second) / 3600
			return -12 - (16*ramp(hour, 30, 33)-regained*ramp(hour, 34, 36))*oneIf(line == 0) + 0.08*b.random.NormFloat64()
		})
		b.alertsOf(38*360, s)
		b.alerting(12*360, s)
	}
}
