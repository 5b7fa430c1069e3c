package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestANewAddressVoidsASavedFaultOnlyIfThatBeganAfterTheLease(t *testing.T) {
	for leasedAfter, stands := range map[int]bool{0: false, 40: true} {
		b := newProbes(t, 2)
		b.quiet(30, constant(1))
		silent := 10 * b.window
		b.alerting(5, with(constant(0), constant(1)))
		file := saved(t, b.Detector)
		b.Detector = New(Config{}, testWindow)
		must.Do(b.Load(file))
		b.ReaddressLate(0, timeOf(silent+leasedAfter), timeOf(10*b.window))
		p := b.next(func(_, second int) float64 { // One lost probe is no fault by itself.
			if second%10 == 5 {
				return 0
			}
			return noSample
		})[0]
		if p <= b.alert != stands {
			t.Errorf("with a lease %d s into the silence, p = %g", leasedAfter, p)
		}
	}
}

func TestAnAddressThatWasHeardOfLateIsNoYoungerForThat(t *testing.T) {
	b := newProbes(t, 2)
	b.quiet(30, constant(1))
	b.ReaddressLate(0, timeOf(10*b.window-40), timeOf(10*b.window))
	b.quiet(3, constant(1))
	if _, void := b.ReaddressLate(0, timeOf(10*b.window), timeOf(10*b.window)); !void {
		t.Error("losses at an address of 70 s are not void")
	}
}

func TestAFaultAtAnAddressThatWasLeftAwaitsAProbeOfTheNewOne(t *testing.T) {
	b := newProbes(t, 2)
	b.quiet(30, constant(1))
	dead := with(constant(0), constant(1))
	b.alerting(5, dead)
	b.Vacate(0, timeOf(10*b.window-5), timeOf(10*b.window+10))
	if p := b.next(dead)[0]; !math.IsNaN(p) {
		t.Errorf("probes of the old address give p = %g", p)
	}
	b.alerting(1, dead)
}

// The line is probed every 30 s, and is repaired just after a probe.
func TestKnownIssueAnAlertOutlastsItsRepairUntilTheNextProbe(t *testing.T) {
	b := newProbes(t, 2)
	probed := func(success float64) signal {
		return func(line, second int) float64 {
			if second%30 != 5 {
				return noSample
			}
			return max(success, float64(line))
		}
	}
	b.alertsOf(150, probed(1))
	b.alertsOf(42, probed(0))
	b.alerting(1, probed(0))
	alerts := b.alertsOf(12, probed(1))
	if alerts > 2 {
		t.Errorf("%d windows alert after the repair", alerts)
	}
	knownbug.Shows(t, alerts > 0, "%d windows alert after the repair", alerts)
}
