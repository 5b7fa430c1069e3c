package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// The margin dips by 4 dB each night. At noon of its third day it begins to lose 8 dB in an hour.
func TestKnownIssueAQuickDecayReadsHealthyWithinTheDepthOfANightlyDip(t *testing.T) {
	t.Parallel()
	const begins = 60
	b := newBench(t, 12, Config{})
	b.metric, b.alert = "snr_margin_db", alertAt
	s := every(300, func(line, second int) float64 {
		hour := float64(second) / 3600
		dip := 4 * math.Exp(-math.Pow((math.Mod(hour, 24)-21)/1.5, 2))
		return 16 - dip - 8*ramp(hour, begins, begins+1)*oneIf(line == 0) + 0.3*b.random.NormFloat64()
	})
	b.alertsOf(360*begins+120, s) // It has then lost over its tolerance.
	healthy := b.healthyOf(240, s)
	if later := b.healthyOf(360, s); later > 0 {
		t.Errorf("8 dB down, it reads healthy in %d windows", later)
	}
	knownbug.Shows(t, healthy > 0, "past its tolerance, it reads healthy in %d windows", healthy)
}

func TestKnownIssueAFloodOfRetransmissionsPassesForADownload(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric = "tcp_retransmitted_bytes"
	s := b.counting(0, func(line, second int) float64 { return 1e3 + 1e6*oneIf(line == 0 && second >= 6000) })
	b.alertsOf(660, s)
	healthy := b.healthyOf(360, s)
	knownbug.Shows(t, healthy > 0, "a flood on one of twelve steady lines reads healthy in %d windows", healthy)
}

// A healthy line does that once in a thousand repairs, at the most loss that is allowed. To wait in blindness paged a port that relapsed.
func TestKnownIssueTwoLostPollsInARowSoonAfterAnOutageAlert(t *testing.T) {
	t.Parallel()
	b, up, lost := newProbes(t, 4), every(60, constant(1)), every(60, with(constant(0), constant(1)))
	b.alertsOf(6*30, up)
	b.alertsOf(6*12, lost)
	b.alertsOf(6*10, up)
	b.alertsOf(6, lost)
	p := b.next(lost)[0]
	knownbug.Shows(t, p < 1e-5, "the second loss gives p = %g", p)
}

func TestKnownIssueThreeLostPollsSoonAfterPartialLossAlert(t *testing.T) {
	t.Parallel()
	up, lost, alerts := every(60, constant(1)), every(60, with(constant(0), constant(1))), 0
	for answered := 12; answered < 60; answered += 3 {
		b := newProbes(t, 4)
		b.alertsOf(6*30, up)
		for range 4 {
			b.alertsOf(6, up)
			b.alertsOf(6*3, lost)
		}
		b.alerting(1, lost)
		b.alertsOf(6*answered-1, up)
		for range 3 * 6 {
			alerts += int(oneIf(b.next(lost)[0] <= suspectAt))
		}
	}
	knownbug.Shows(t, alerts > 0, "it is suspect in %d windows", alerts)
}
