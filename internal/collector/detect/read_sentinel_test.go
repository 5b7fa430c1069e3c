package detect

import (
	"math"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// signals are gauges on whose good side 0 lies.
var signals = map[string]float64{
	"rx_power_dbm": -18, "rssi": -70, "hwGponOntOpticalDdmRxPower": -2200, "gponOntAniOpInfoRxOpticalSignalLevel": -9000,
	"state_input_power_instant": -3, "adslAturCurrAtn": 300, "docsIf3CmStatusUsTxPower": 420,
}

func (b *bench) around(level float64) signal {
	return func(int, int) float64 { return level * (1 + 0.004*b.random.NormFloat64()) }
}

func TestASignalThatReadsZeroIsDarkAndNoBetter(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, level := range signals {
		t.Run(name, func(t *testing.T) {
			for _, poll := range []int{1, 10} {
				b := newBench(t, 12, Config{AcceptAfter: 5 * time.Minute})
				b.metric = name
				lit := every(poll, b.around(level))
				b.quiet(60, lit)
				for _, fading := range []int{0, 10} {
					b.alertsOf(fading, with(every(poll, b.around(2*level)), lit))
					dark := with(every(poll, constant(0)), lit)
					b.within(3, dark)
					b.alerting(400, dark)
					b.alertsOf(1, lit)
					b.sighted(40, lit)
				}
			}
		})
	}
}

func TestAReceiverThatBeginsDarkIsBlindAndItsRepairIsNoFault(t *testing.T) {
	t.Parallel()
	for name, dark := range map[string]float64{"rx_power_dbm": 0, "rssi": 0, "hwGponOntOpticalDdmRxPower": -4000, "gponOntAniOpInfoRxOpticalSignalLevel": 0} {
		b := newBench(t, 12, Config{})
		b.metric = name
		lit := b.around(signals[name])
		b.blind(100, with(constant(dark), lit))
		b.quiet(30, lit)
		b.sighted(30, lit)
	}
}

func TestADarkReceiverDoesNotFitItsAnchor(t *testing.T) {
	t.Parallel()
	old, heir := newBench(t, 12, Config{}), newBench(t, 12, Config{})
	old.metric, heir.metric = "rx_power_dbm", "rx_power_dbm"
	old.quiet(60, old.around(-18))
	a, _ := old.Survey(0)[0].Anchor()
	dark := with(constant(0), heir.around(-18))
	heir.quiet(30, dark)
	if s := heir.Survey(0)[0]; s.Fit(&a) != Outside {
		t.Fatalf("its fit is %d", s.Fit(&a))
	}
	heir.Survey(0)[0].Inherit(&a, false)
	heir.alerting(50, dark)
	heir.alertsOf(1, heir.around(-18))
	heir.sighted(30, heir.around(-18))
}

func TestAPowerMayImproveToZero(t *testing.T) {
	t.Parallel()
	for name, noise := range map[string]float64{"rx_power_dbm": 0.2, "rx_power_dbmv": 0, "docsIfDownChannelPower": 0} {
		b := newBench(t, 12, Config{})
		b.metric = name
		at := func(level float64) signal {
			return func(int, int) float64 { return math.Round(10*(level+noise*b.random.NormFloat64())) / 10 }
		}
		from := -4 * (1 + 9*oneIf(name == "docsIfDownChannelPower"))
		b.quiet(60, at(from))
		b.sighted(10, at(from))
		b.sighted(200, with(at(0), at(from)))
	}
}

func TestASaturatedSpeedIsAReading(t *testing.T) {
	t.Parallel()
	for _, first := range []float64{1e9, math.MaxUint32} {
		b := newBench(t, 12, Config{})
		b.metric, b.alert = "ifSpeed", alertAt
		at := func(speed float64) signal { return with(constant(speed), constant(1e9)) }
		b.quiet(40, at(first))
		b.sighted(100, at(math.MaxUint32))
		b.alerting(50, at(1e8))
		b.sighted(50, at(math.MaxUint32))
	}
}

func TestErrorsThatWereTakenForDownloadsAreTestedOnceDeclared(t *testing.T) {
	t.Parallel()
	b, flood := newBench(t, 20, Config{Others: MetricConfig{Measures: profile.Traffic}}), 0.0
	b.metric, b.alert = "in_error_packets", alertAt
	s := polled(running(func(line, _ int) float64 { return 3*oneIf(b.random.IntN(5) == 0) + flood*oneIf(line == 0) }))
	b.alertsOf(400, s)
	b.Reconfigure(Config{})
	b.alertsOf(50, s)
	flood = 750
	b.within(10, s)
	b.alerting(100, s)
}

// Linux gives every virtual interface a speed of -1 Mbit/s.
func TestASpeedThatIsUnknownIsAFaultOnlyIfItWasKnown(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric = "node_network_speed_bytes"
	known, unknown := constant(125e6), with(constant(-125000), constant(125e6))
	b.quiet(30, unknown)
	b.sighted(30, unknown)
	b.quiet(400, known)
	b.within(3, unknown)
}

func TestALightThatHoversAtZeroIsNotDark(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"input_power_instant", "rx_power_dbm"} {
		for _, poll := range []int{1, 10} {
			b := newBench(t, 12, Config{})
			b.metric = name
			lit := func(level float64) signal {
				return every(poll, with(func(_, second int) float64 { return level + 0.1*oneIf(second%200 == 190) }, b.around(-8)))
			}
			b.quiet(90, lit(0))
			b.within(3, lit(-12))
			b.alerting(50, lit(-12))
			b.alertsOf(1, lit(0))
			b.sighted(30, lit(0))
		}
	}
}

// Either the light was 0 dBm and has lost 12 dB, or the receiver was dark, read 0 for that, and has been repaired.
// With no link or probe, both send the same samples for ever. So an alert, or blindness, would last as long on the repaired line.
func TestLimitAFallFromExactlyZeroIsLearntWhereNoLinkIsUp(t *testing.T) {
	t.Parallel()
	b := newBench(t, 12, Config{})
	b.metric = "input_power_instant"
	b.blind(60, with(constant(0), b.around(-8)))
	after := with(constant(-12), b.around(-8))
	b.quiet(40, after)
	b.sighted(10, after)
}
