package detect

import (
	"testing"
	"time"
)

func TestInheritingABaselineKeepsAnAlertForLoss(t *testing.T) {
	const name = "percent_packet_loss"
	plain, heir := New(Config{}, time.Second), New(Config{}, time.Second)
	inherited := false
	for window := int64(1000); window < 1200; window++ {
		var p []float64
		for _, d := range []*Detector{plain, heir} {
			if window == 1000 {
				d.AddLine("L")
				d.InheritWorked(0, name)
			}
			if metric, _ := d.Metric(name); window%3 == 0 {
				d.Observe(0, metric, time.Unix(window, 0), 80)
			}
			p = append(p, d.Close(window)[0])
		}
		if p[0] <= alertAt && !(p[1] <= 10*alertAt) {
			t.Fatalf("window %d gives %v, and %v after inheriting", window, p[0], p[1])
		}
		inherited = inherited || p[1] <= alertAt && heir.Inherit(0, Baseline{Metric: name, Reading: asGauge})
	}
	if !inherited {
		t.Error("it never alerted")
	}
}
