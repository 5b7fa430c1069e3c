package detect

import (
	"math"
	"testing"
	"time"
)

// A fibre is one Huawei line, which is polled in each window.
type fibre struct {
	*bench
	octets float64
}

// poll returns the verdict of the last of some windows.
func (f *fibre) poll(windows int, up bool, cause float64) (p float64) {
	for range windows {
		light := math.Round(-2000 + 4*f.random.NormFloat64())
		if f.octets += oneIf(up) * (1e6 + 1e4*f.random.NormFloat64()); !up {
			light = math.MaxInt32
		}
		for metric, value := range map[string]float64{
			"hwGponDeviceOntControlRunStatus": 2 - oneIf(up), "hwGponDeviceOntControlLastDownCause": cause, "hwGponOntOpticalDdmRxPower": light, "ifHCInOctets": f.octets,
		} {
			f.Take(0, &Stream{Metric: metric}, Sample{Time: timeOf(10*f.window + 3), Value: value})
		}
		f.window++
		p = f.Close(int64(firstTest + f.window - 1))[0]
	}
	return p
}

func TestALineThatIsAcceptedWhileItIsCutDoesNotAlertForItsLevels(t *testing.T) {
	f := &fibre{bench: newBench(t, 1, Config{})}
	f.poll(100, true, 13)
	if p := f.poll(10, false, 2); !(p <= clearAt) {
		t.Fatalf("the cut has p = %g", p)
	}
	f.Accept(0)
	for window := range 60 {
		if p := f.poll(1, false, 2); p <= alertAt {
			t.Fatalf("%d windows after its acceptance it alerts: %v", window, f.Why(0))
		}
	}
	if p := f.poll(60, true, 2); !(p > alertAt) {
		t.Errorf("once it is in use again it has p = %g: %s", p, f.WhyBlind(0))
	}
}

func TestAGraphShowsALinesTimeDown(t *testing.T) {
	f := &fibre{bench: newBench(t, 1, Config{})}
	f.poll(100, true, 2)
	f.poll(5, false, 13)
	f.TakePoints(nil, 0)
	f.poll(5, false, 13)
	want := map[string]float64{"hwGponDeviceOntControlRunStatus": 2, "hwGponDeviceOntControlLastDownCause": 13, "ifHCInOctets": 0}
	for _, point := range f.TakePoints(nil, 0) {
		if value, has := want[point.Metric]; has && point.Value != value || !has && !math.IsNaN(point.Value) {
			t.Errorf("%s is drawn at %g", point.Metric, point.Value)
		}
	}
}

func TestACauseThatIsSentOnceCountsHoweverLateUnlessItsLineHasWorkedSince(t *testing.T) {
	for ago, off := range map[time.Duration]bool{5 * time.Minute: true, 10 * time.Minute: false} {
		b := newBench(t, 1, Config{})
		b.metric = "link_up"
		b.sighted(60, constant(1))
		b.alerting(30, constant(0))
		b.Take(0, &Stream{Metric: "Acct-Terminate-Cause"}, Sample{Time: timeOf(10 * b.window).Add(-ago), Word: "User-Request"})
		if p := b.next(constant(0))[0]; b.HungUp(0) != off || math.IsNaN(p) != off {
			t.Errorf("with a hang-up of %v ago, it has p = %g", ago, p)
		}
		b.sighted(3, constant(1))
	}
}

// Version 11 saved only the series, which do not say whether a last-down cause changed as the pings stopped.
func TestAnUpgradeInAPowerCutAlertsNoLineThatHasOnlyPingsAndALastCause(t *testing.T) {
	b := newBench(t, 1, Config{})
	b.metric = "probe_success"
	poll := func(answered, cause float64) float64 {
		b.Take(0, &Stream{Metric: "hwGponDeviceOntControlLastDownCause"}, Sample{Time: timeOf(10 * b.window), Value: cause})
		return b.next(constant(answered))[0]
	}
	for window := range 70 {
		poll(oneIf(window < 60), 2+11*oneIf(window >= 60))
	}
	b.Learn()
	b.loadDowntimes(nil)
	for window := range 30 {
		if p := poll(0, 13); !math.IsNaN(p) {
			t.Fatalf("%d windows after the upgrade, it has p = %g", window, p)
		}
	}
}
