package detect

import (
	"math"
	"os"
	"slices"
	"testing"
)

// Each file was saved by the release that it is named after, with 20 lines and no config, after 130 windows.
// In the last 10, line 0 lost 5 dB, line 1 stopped answering, line 2 had 300 errors a second, and the link of line 3 was down.
func TestFaultsKeepAlertingThroughAnUpgrade(t *testing.T) {
	for _, release := range []string{"341c992", "4fb5333"} {
		for _, downtime := range []int{0, 100} {
			data, err := os.ReadFile("testdata/" + release + ".baselines")
			if err != nil {
				t.Fatal(err)
			}
			b := newBench(t, 0, Config{})
			if err := b.Load(data); err != nil || len(b.Survey(0)) == 0 || len(b.Lines()) != 20 {
				t.Fatal(release, err, b.Lines())
			}
			if err := b.Load(saved(t, b.Detector)); err != nil {
				t.Fatal(err)
			}
			b.window, b.metric = 130+downtime, "snr_margin_db"
			errors := make([]float64, 20)
			for window := range 60 {
				faults := 4 * int(oneIf(window < 30))
				p := b.next(func(line, second int) float64 {
					faulty := func(which int) float64 { return oneIf(line == which && line < faults) }
					errors[line] += float64(b.random.IntN(3)) + 300*faulty(2)
					for name, v := range map[string]float64{"probe_success": 1 - faulty(1), "crc_errors_total": errors[line], "ifOperStatus": 1 + faulty(3)} {
						id, _ := b.Metric(name)
						b.Observe(line, id, timeOf(second), v)
					}
					return 20 - 5*faulty(0) + 0.2*b.random.NormFloat64()
				})
				if !(slices.Max(append([]float64{0}, p[:faults]...)) <= clearAt) || !(slices.Min(p[faults:]) > suspectAt) {
					t.Fatalf("%s, after %d windows down, window %d: got %v, want %d faults", release, downtime, window, p, faults)
				}
			}
		}
	}
}

// The release 4fb5333 called four times the usual corrected errors a fault. An heir is handed such a fault as an upgrade is.
func TestAFaultOfCorrectedErrorsLastsUntilTheyAreUnderFourTimesTheUsual(t *testing.T) {
	b, times := newBench(t, 20, Config{}), 1.0
	b.metric = "fec_corrected_total"
	s := running(func(line, _ int) float64 {
		return math.Round((1000 + 20*b.random.NormFloat64()) * (1 + (times-1)*oneIf(line == 0)))
	})
	b.quiet(100, s)
	times = 6
	b.quiet(1, s)
	b.Inherit(0, Baseline{Metric: b.metric, Usual: 1000, Noise: 20, Now: 6000, Alerting: true, Reading: asCounter})
	b.alerting(100, s)
	times = 2
	b.alertsOf(1, s)
	b.sighted(100, s)
}
