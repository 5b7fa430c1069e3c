package detect

import (
	"math"
	"os"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// An exported metric is one that a real exporter sends, with a healthy level, one that does no harm, and a fault's.
type exported struct {
	name                         string
	well, harmless, faulty, step float64
}

var exports = []exported{
	{"pre_fec_ber", 2.2e-8, 4.4e-8, 2e-4, 1e-10},
	{"post_fec_ber", 0, 0, 1e-6, 1e-9},
	{"bit_error_ratio", 3e-9, 1e-9, 1e-6, 2e-11},
	{"laser_rx_power_milliwatts", 0.3, 0.22, 0.14, 0.001},
	{"rx_power_uw", 300, 220, 140, 1},
	{"Device.DSL.Line.1.DownstreamNoiseMargin", 90, 130, 40, 1},
	{"Device.DSL.Line.1.DownstreamAttenuation", 250, 180, 320, 1},
	{"Device.Optical.Interface.1.OpticalSignalLevel", -21000, -17000, -26000, 20},
	{"dsl_signal_to_noise_margin_db", 9, 13, 4, 0.1},
	{"mktxp_interface_rate", 1000, 2500, 100, 0},
	{"starlink_dish_fraction_obstruction_ratio", 0.02, 0.01, 0.1, 0.0001},
	{"zxAnGponRmAniRxOptLevel", 4500, 6500, 65000, 10},
	{"zxAnPonRxOpticalPower", -23000, -20000, -80000, 0},
	{"lte_rsrp", -100, -90, -112, 0.3},
	{"dsl_up", 1, 1, 0, 0},
	{"mktxp_interface_sfp_rx_loss", 0, 0, 1, 0},
}

// at gives a level with a step or so of noise.
func (e exported) at(b *bench, level float64) float64 {
	if level == 0 {
		return 0
	}
	return level + e.step*math.Round(b.random.NormFloat64())
}

func TestAnExportersMetricAlertsForAFaultAndNotForAHarmlessChange(t *testing.T) {
	lengthy.Test(t)
	for _, e := range exports {
		t.Run(e.name, func(t *testing.T) {
			t.Parallel()
			b := newBench(t, 20, Config{})
			b.metric, b.alert = e.name, alertAt
			with := func(level float64) signal {
				return polled(func(line, _ int) float64 { return e.at(b, [2]float64{level, e.well}[min(line, 1)]) })
			}
			b.quiet(100, with(e.well))
			b.within(12, with(e.faulty))
			b.alerting(50, with(e.faulty))
			b.alertsOf(12, with(e.well))
			b.sighted(100, with(e.well))
			b.quiet(300, with(e.harmless))
			b.sighted(10, with(e.harmless))
		})
	}
}

// pollExports sends every such metric on every line. If faulty, each of the first lines has a fault in one.
func (b *bench) pollExports(faulty bool) []float64 {
	for line := range b.Lines() {
		for i, e := range exports {
			level := e.well
			if faulty && i == line {
				level = e.faulty
			}
			b.Take(line, &Stream{Metric: e.name, Labels: "job=a"}, Sample{Time: timeOf(10 * b.window), Value: e.at(b, level)})
		}
	}
	b.window++
	return b.Close(int64(firstTest + b.window - 1))
}

// That release had only guesses for these names. It saved the file after 100 polls that were well, and 30 with the faults.
func TestAMetricThatGainsAProfileKeepsItsFaultAndRaisesNone(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBench(t, 0, Config{})
	must.Do(b.Load(must.Get(os.ReadFile("testdata/66aeeab5-exporters.baselines"))))
	b.window = 130
	for poll := range 100 {
		for line, p := range b.pollExports(true) {
			if line >= len(exports) && !(p > alertAt) {
				t.Fatalf("poll %d: a healthy line has p = %g: %v %s", poll, p, b.Why(line), b.WhyBlind(line))
			} else if line < len(exports) && (p > alertAt || poll >= 5 && math.IsNaN(p)) {
				t.Errorf("poll %d: the fault in %s has p = %g", poll, exports[line].name, p)
			}
		}
	}
	for range 30 {
		b.pollExports(false)
	}
	for line, p := range b.pollExports(false) {
		if !(p > alertAt) {
			t.Errorf("after its repair, line %d has p = %g: %v %s", line, p, b.Why(line), b.WhyBlind(line))
		}
	}
}
