package detect

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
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

// successor gives the bench a new detector, which warms up on a signal and then takes the old one's baseline as its anchor.
func (b *bench) successor(s signal) {
	stored, _ := b.Survey(0)[0].Anchor()
	lines := b.Lines()
	b.Detector = New(Config{}, testWindow)
	b.SetLines(lines)
	b.quiet(WarmUp+1, s)
	b.Survey(0)[0].Remember(&stored)
}

func TestALevelThatStoodBrieflyIsNotHealthyForADayAfterAMove(t *testing.T) {
	for _, improved := range []int{10, 130} { // windows before the move; the old collector takes the new level after 100
		b := newBench(t, 20, Config{})
		b.metric = "snr_margin_db"
		poor, good := with(b.margin(3), b.margin(30)), b.margin(30)
		b.quiet(100, poor)
		b.quiet(improved, good)
		b.successor(good)
		b.quiet(30, good)
		b.sighted(2, poor)
		b.quiet(300, good)
		b.successor(good)
		b.alerting(30, poor)
	}
}

// A fault's first window had moved the level a little, which successors took for an old good one.
func TestASecondAlarmAlertsAfterAMove(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric, b.alert = "los_alarm", alertAt
	b.quiet(WarmUp+5, constant(0))
	b.remember(0.02, anchor.Above, 0.04)
	b.within(3, with(constant(1), constant(0)))
	b.alerting(30, with(constant(1), constant(0)))
}

// remember gives the first line an anchor of a gauge, with one size.
func (b *bench) remember(level float32, which int, size float32) {
	a := anchor.Anchor{Kind: anchor.Gauge, Level: level}
	a.Sizes[which] = size
	b.Survey(0)[0].Remember(&a)
}
