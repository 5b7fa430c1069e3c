package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestKnownIssueAHandoverOfSixDecibelsAlerts(t *testing.T) {
	t.Parallel()
	b := newBench(t, 4, Config{})
	b.metric, b.alert = "lte_rsrp", alertAt
	signal := polled(func(int, int) float64 { return -95 + 0.3*b.random.NormFloat64() })
	b.quiet(200, signal)
	alerts := b.alertsOf(60, with(polled(func(line, second int) float64 { return signal(line, second) - 6 }), signal))
	knownbug.Shows(t, alerts > 0, "on its next mast, a healthy line alerts in %d of 60 windows", alerts)
}

func TestKnownIssueAYoungBaselineLearnsAFaultNearItsTolerance(t *testing.T) {
	t.Parallel()
	learnt := 0
	for onset := 15; onset < 27; onset++ {
		b := newBench(t, 4, Config{})
		b.metric = "bonded_channels"
		three, two := polled(constant(3)), polled(constant(2))
		b.quiet(onset, three)
		b.alertsOf(50, with(two, three))
		learnt += int(oneIf(b.healthyOf(10, with(two, three)) > 0))
	}
	b := newBench(t, 4, Config{})
	b.metric = "bonded_channels"
	b.quiet(200, polled(constant(3)))
	b.within(50, with(polled(constant(2)), polled(constant(3))))
	knownbug.Shows(t, learnt > 0, "a loss of one channel in three reads healthy after %d of 12 early onsets", learnt)
}

func TestKnownIssueAFaultAtTheSameHoursEachNightIsBlindFromItsThird(t *testing.T) {
	t.Parallel()
	b := newBench(t, 1, Config{})
	b.metric, b.alert = "snr_margin_db", alertAt
	lamp := every(300, func(_, second int) float64 {
		hour := math.Mod(float64(second)/3600, 24)
		return 16 - 9*oneIf(hour >= 19 && hour < 21) + 0.1*b.random.NormFloat64()
	})
	var alerts [3]int
	for night := range alerts {
		alerts[night] = b.alertsOf(windowsADay, lamp)
	}
	if alerts[0] == 0 {
		t.Fatal("its first night does not alert")
	}
	knownbug.Shows(t, alerts[2] == 0, "its nights alert in %v windows", alerts)
}

func TestKnownIssueATrunkAmongHouseholdsThatFallsToATenthIsOnlyBlind(t *testing.T) {
	t.Parallel()
	const trunk = 29
	h, b := households{idle: 150, steady: trunk}, newBench(t, trunk+1, Config{})
	s := h.polled(b, 60)
	b.alertsOf(windowsADay/2, s)
	h.share[trunk] = 0.9
	b.alertsOf(30, s)
	blind := 0
	for range 100 {
		blind += int(oneIf(math.IsNaN(b.next(s)[trunk])))
	}
	knownbug.Shows(t, blind > 0, "it is blind in %d of 100 windows", blind)
}

func TestKnownIssueAnAlertForSmallSparseBurstsOutlastsItsRepair(t *testing.T) {
	t.Parallel()
	const begins, poll, pause = 6 * 3600, 60, 180 // seconds
	alerts := 0
	for repaired := 11 * 3600; repaired < 13*3600; repaired += 600 {
		b := newBench(t, 2, Config{})
		b.metric, b.alert = "ifInErrors", alertAt
		s := every(poll, running(func(line, second int) float64 {
			faulty := line == 0 && second >= begins && second < repaired
			return b.chance(oneIf(faulty)*poll/pause, math.Ceil(3*b.random.ExpFloat64()))
		}))
		b.alertsOf((repaired+poll)/10, s)
		alerts += b.alertsOf(120, s)
	}
	knownbug.Shows(t, alerts > 0, "after twelve repairs and a clean poll each, it alerts in %d windows", alerts)
}
