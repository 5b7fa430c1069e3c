package detect

import (
	"fmt"
	"math"
	"testing"
)

// pollBeside closes a window in which every line's link is up, and some have another metric.
func (b *bench) pollBeside(metric string, value signal) []float64 {
	link, _ := b.Metric("link_up")
	for line := range b.Lines() {
		b.Observe(line, link, timeOf(10*b.window), 1)
	}
	b.metric = metric
	return b.next(every(10, value))
}

func (b *bench) wantHealthyBeside(windows int, metric string, value signal) {
	b.t.Helper()
	for range windows {
		for line, p := range b.pollBeside(metric, value) {
			if !(p > suspectAt) {
				b.t.Fatalf("window %d: line %d has p = %g", b.window, line, p)
			}
		}
	}
}

func TestAnUptimeBlindsNoNewLine(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"onu_uptime_seconds", "sysUpTime", "UpTime", "beats"} {
		b := newBench(t, 48, Config{})
		b.wantHealthyBeside(3*WarmUp, name, func(line, second int) float64 { return float64(4000 + 91731*line + second) })
	}
}

func TestANewLinesLightMayBePolledMoreSlowlyThanOthers(t *testing.T) {
	t.Parallel()
	for _, poll := range []int{60, 300, 900} {
		t.Run(fmt.Sprint(poll), func(t *testing.T) {
			b := newBench(t, 8, Config{})
			b.wantHealthyBeside(60+3*poll/10, "rx_power_dbm", func(line, second int) float64 {
				if line == 0 && (second < 600 || (second-600)%poll != 0) {
					return noSample
				}
				return -20 + 0.05*b.random.NormFloat64()
			})
		})
	}
}

func TestALightThatIsPolledOnlyOnceIsMissedInTime(t *testing.T) {
	t.Parallel()
	b, p := newBench(t, 8, Config{}), 0.0
	for range 140 {
		p = b.pollBeside("rx_power_dbm", with(every(math.MaxInt32, constant(-20)), constant(-20)))[0]
	}
	if !math.IsNaN(p) {
		t.Errorf("p = %g", p)
	}
}

func TestAnUndeclaredGaugeThatComesAndGoesBlindsNoLine(t *testing.T) {
	t.Parallel()
	b := newBench(t, 40, Config{})
	inCall := func(line, second int) float64 {
		if (second+30*line)%1200 >= 400 {
			return noSample
		}
		return 4 + 0.01*b.random.NormFloat64()
	}
	for range 30 {
		b.pollBeside("call_quality", inCall)
	}
	b.wantHealthyBeside(400, "call_quality", inCall)
}

func TestAGaugeThatComesAndGoesOnAFewLinesBlindsThemOnlyOnce(t *testing.T) {
	t.Parallel()
	for _, callers := range []int{2, 3, 6} {
		b := newBench(t, 20, Config{})
		inCall := func(line, second int) float64 {
			if line >= callers || (second+500*line)%1500 >= 1000 {
				return noSample
			}
			return 4 + 0.01*b.random.NormFloat64()
		}
		for range 160 {
			b.pollBeside("call_quality", inCall)
		}
		b.wantHealthyBeside(600, "call_quality", inCall)
	}
}
