package detect

import (
	"fmt"
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// An outage feeds each line a sign of life and one other metric, once a window. Line 0's is so many times its usual level.
type outage struct {
	*bench
	sign   string
	usual  float64
	totals map[int]float64 // nil for a gauge
}

// run counts the windows in which line 0 reads healthy, and those in which it alerts.
func (o *outage) run(windows int, up, times float64) (healthy, alerts int) {
	metric, _ := o.Metric(o.metric)
	sign, _ := o.Metric(o.sign)
	for range windows {
		for line := range o.Lines() {
			state, value := 1.0, math.Round(o.usual+math.Sqrt(o.usual)*o.random.NormFloat64()/2)
			if line == 0 {
				state, value = up, value*times
			}
			if o.totals != nil {
				o.totals[line] += value
				value = 1000 + o.totals[line]
			}
			o.Observe(line, metric, timeOf(10*o.window), value)
			o.Observe(line, sign, timeOf(10*o.window), state)
		}
		p := o.Close(int64(firstTest + o.window))[0]
		o.window++
		healthy, alerts = healthy+int(oneIf(p > alertAt)), alerts+int(oneIf(p <= alertAt))
	}
	return healthy, alerts
}

func TestTheZerosOfADeadLineAreNotItsLevels(t *testing.T) {
	for _, c := range []struct {
		metric, sign string
		usual        float64
		counter      bool
	}{
		{"rtt_ms", "probe_success", 1000, false},
		{"rtt_ms", "ifOperStatus", 1000, false},
		{"crc_errors_rate", "probe_success", 20, false},
		{"crc_errors_total", "ifOperStatus", 20, true},
		{"fec_corrected_total", "ifOperStatus", 1000, true},
	} {
		for before, dead := range map[int]int{0: 100, 100: 1000} {
			t.Run(fmt.Sprint(c.metric, "/", c.sign, "/", before), func(t *testing.T) {
				o := &outage{bench: newBench(t, 10, Config{}), sign: c.sign, usual: c.usual}
				if o.metric = c.metric; c.counter {
					o.totals = map[int]float64{}
				}
				o.run(before, 1, 1)
				if healthy, _ := o.run(dead, 0, 0); healthy > 5 {
					t.Errorf("%d windows of the outage are healthy", healthy)
				}
				o.run(2*WarmUp, 1, 1)
				if healthy, _ := o.run(100, 1, 1); healthy < 100 {
					t.Errorf("%d of 100 windows are healthy after the repair", healthy)
				}
				if _, alerts := o.run(30, 1, 100); alerts < 20 {
					t.Errorf("%d of 30 windows alert at a hundred times the level", alerts)
				}
			})
		}
	}
}

func TestALineThatComesBackFromALongOutageWithMoreErrorsAlerts(t *testing.T) {
	o := &outage{bench: newBench(t, 10, Config{}), sign: "ifOperStatus", usual: 20, totals: map[int]float64{}}
	o.metric = "crc_errors_total"
	o.run(100, 1, 1)
	o.run(1000, 0, 0)
	if healthy, _ := o.run(50, 1, 100); healthy > 5 {
		t.Errorf("%d of 50 windows are healthy", healthy)
	}
}

// Learning only its polls with errors would raise its level.
func TestALineThatOnlyIgnoresPingsKeepsItsRateOfErrors(t *testing.T) {
	b, total := newBench(t, 20, Config{}), make([]float64, 20)
	metric, _ := b.Metric("crc_errors_total")
	probe, _ := b.Metric("ping_success")
	for window := range 800 {
		for line := range total {
			total[line] += b.chance(0.2, 1)
			b.Observe(line, metric, timeOf(10*window), total[line])
			b.Observe(line, probe, timeOf(10*window), oneIf(line > 0 || window < 200))
		}
		b.Close(int64(firstTest + window))
	}
	if l := b.Baselines(0)[0]; l.Usual > 0.04 || l.Rate > 0.04 {
		t.Errorf("0.02 errors a second were learnt as %+v", l)
	}
}

// slide runs windows in which line 0 goes from one multiple of its usual level to another, by equal ratios.
func (o *outage) slide(windows int, up, from, to float64) {
	for i := range windows {
		o.run(1, up, math.Round(1000*from*math.Pow(to/from, float64(i)/float64(windows)))/1000)
	}
}

func TestALineThatOnlyIgnoresPingsFollowsItsDailyCycle(t *testing.T) {
	lengthy.Test(t)
	for _, c := range []struct {
		metric       string
		usual, times float64
	}{{"throughput_bps", 1e3, 0.5}, {"throughput_bps", 1e3, 2}, {"crc_errors_rate", 40, 15}} {
		t.Run(fmt.Sprint(c.metric, "/", c.times), func(t *testing.T) {
			o := &outage{bench: newBench(t, 10, Config{}), sign: "probe_success", usual: c.usual}
			o.metric = c.metric
			o.run(10, 1, 1)
			o.run(1, 1, 0)
			o.run(100, 1, 1)
			o.slide(4000, 0, 1, c.times)
			o.run(3, 1, c.times)
			if healthy, _ := o.run(100, 1, c.times); healthy < 100 {
				t.Errorf("%d of 100 windows are healthy once it answers", healthy)
			}
		})
	}
}

// alertsAfterStrays counts line 0's alerts after an outage in which it had 3% of its errors.
func alertsAfterStrays(t *testing.T, usual float64) (alerts int) {
	b, total := newBench(t, 20, Config{}), make([]float64, 20)
	metric, _ := b.Metric("crc_errors_total")
	probe, _ := b.Metric("ping_success")
	for window := range 1300 {
		for line := range total {
			up := oneIf(line > 0 || window < 100 || window >= 1100)
			total[line] += b.poisson(usual * max(up, 0.03))
			b.Observe(line, metric, timeOf(10*window), total[line])
			b.Observe(line, probe, timeOf(10*window), up)
		}
		if p := b.Close(int64(firstTest + window))[0]; window > 1103 && p <= alertAt {
			alerts++
		}
	}
	return alerts
}

func TestTheStrayErrorsOfADeadLineAreNotItsLevel(t *testing.T) {
	for _, usual := range []float64{6, 20, 500} {
		if alerts := alertsAfterStrays(t, usual); alerts > 0 {
			t.Errorf("%v errors a poll alert in %d windows after the repair", usual, alerts)
		}
	}
}

// A line that only ignores pings, and whose errors have become rarer, gives the same samples.
func TestADeadLinesStrayErrorsAreNotLearntIfItHadFew(t *testing.T) {
	for _, usual := range []float64{0.3, 1, 3} {
		if alerts := alertsAfterStrays(t, usual); alerts > 0 {
			t.Errorf("its usual %g errors a poll alert in %d windows after the repair", usual, alerts)
		}
	}
}
