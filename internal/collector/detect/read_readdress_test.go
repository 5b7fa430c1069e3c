package detect

import (
	"math"
	"testing"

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
