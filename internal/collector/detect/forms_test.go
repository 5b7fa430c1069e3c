package detect

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// More knowledge never makes an answer worse. Each story here is told in every form that a poller may give it:
// at any pace, under a name that says little or much, in other units, and with more decimals. All forms must get the same answer.

// A tale is what happens to the first toldLines of some lines. Its sizes are in decibels, or in milliseconds.
type tale struct {
	name  string
	hours float64
	move  func(hour float64) float64 // for the worse
	// Every line has white noise, and a wander that lasts about wanderLasts seconds.
	noise, wander float64
	// From the hour faultyFrom, the told lines must alert and never read healthy. It is 0 if they are healthy throughout.
	faultyFrom float64
	// From the hour healthyFrom, they must have verdicts that are healthy.
	healthyFrom float64
}

const taleLines, toldLines, wanderLasts = 12, 1, 300

// A wording is a name and a unit for a reading.
type wording struct {
	metric string
	level  float64 // of the middle line
	worse  float64 // the sign of a move for the worse
	times  float64 // what a move of 1 is sent as
	step   float64 // to which a reading is rounded, before that
}

// sent returns a reading as the poller gives it. Light whose name ends in "watts" is given as a power.
func (w wording) sent(v float64) float64 {
	if strings.HasSuffix(w.metric, "watts") {
		v = math.Pow(10, v/10)
	}
	return math.Round(math.Round(v/w.step)*w.step*w.times*1e6) / 1e6
}

func ramp(hour, from, until float64) float64 { return min(max((hour-from)/(until-from), 0), 1) }

func stepAt(at, size float64) func(float64) float64 {
	return func(hour float64) float64 { return size * oneIf(hour >= at) }
}

func decay(from, until, size float64) func(float64) float64 {
	return func(hour float64) float64 { return size * ramp(hour, from, until) }
}

// nightly dips over so many hours each evening, and comes back as slowly.
func nightly(size, hours float64) func(float64) float64 {
	return func(hour float64) float64 {
		hour = math.Mod(hour, 24)
		return size * (ramp(hour, 6, 6+hours) - ramp(hour, 18, 18+hours))
	}
}

// An outcome counts what went wrong with a tale.
type outcome struct{ falseAlerts, readHealthy, neverFound, blind int }

func (tl tale) tell(t *testing.T, w wording, poll int, seed uint64) (got outcome) {
	b := newBench(t, taleLines, Config{})
	b.metric, b.random = w.metric, rand.New(rand.NewPCG(seed, 60))
	wanders, keep := make([]float64, taleLines), math.Exp(-float64(poll)/wanderLasts)
	for line := range wanders {
		wanders[line] = tl.wander * b.random.NormFloat64()
	}
	s := every(poll, func(line, second int) float64 {
		wanders[line] = keep*wanders[line] + tl.wander*math.Sqrt(1-keep*keep)*b.random.NormFloat64()
		v := w.level + 0.37*float64(line%7-3) + wanders[line] + tl.noise*b.random.NormFloat64()
		if line < toldLines {
			v += w.worse * tl.move(float64(second)/3600)
		}
		return w.sent(v)
	})
	var found [toldLines]bool
	for hour := 0.0; hour < tl.hours; hour = float64(b.window) / 360 {
		for line, p := range b.next(s) {
			switch told := line < toldLines; {
			case !told || tl.faultyFrom == 0:
				got.falseAlerts += int(oneIf(p <= alertAt))
				got.blind += int(oneIf(tl.healthyFrom > 0 && hour >= tl.healthyFrom && math.IsNaN(p)))
			case tl.healthyFrom > 0 && hour >= tl.healthyFrom:
				got.falseAlerts, got.blind = got.falseAlerts+int(oneIf(p <= alertAt)), got.blind+int(oneIf(math.IsNaN(p)))
			case hour >= tl.faultyFrom:
				found[line], got.readHealthy = found[line] || p <= alertAt, got.readHealthy+int(oneIf(p > suspectAt))
			}
		}
	}
	for _, found := range found {
		got.neverFound += int(oneIf(tl.faultyFrom > 0 && !found))
	}
	return got
}

var signalWordings = []wording{
	{"reading", 20, -1, 1, 1},
	{"reading", 20, -1, 1, 0.1},
	{"reading", 20, -1, 10, 0.1},
	{"reading", -18, -1, 1, 1},
	{"dsl_snr", 20, -1, 1, 1},
	{"rssi_wlan", -80, -1, 1, 1},
	{"rssi_wlan", -80, -1, 10, 0.1},
	{"snr_margin_db", 20, -1, 1, 1},
	{"snr_margin_db", 20, -1, 1, 0.1},
	{"rx_power_dbm", -20, -1, 10, 0.1},
	{"adslAturCurrSnrMgn", 20, -1, 10, 1},
	{"adslAturCurrSnrMgn", 20, -1, 10, 0.1},
	{"docsIf3CmtsCmUsStatusRxPower", 0, -1, 10, 0.1},
	{"rx_power_milliwatts", -8, -1, 1, 0.0001},
	{"rx_power_microwatts", -18, -1, 1000, 0.0001},
	{"hwGponOntOpticalDdmRxPower", -20, -1, 100, 0.01},
}

// A gauge with no unit is taken for a random walk for its first six hours, at a poll a minute. So no fault begins before then.
var signalTales = []tale{
	{name: "a fall of 5 dB", hours: 8.5, move: stepAt(7, 5), noise: 0.15, wander: 0.1, faultyFrom: 7.5},
	{name: "a noisy fall of 9 dB", hours: 8.5, move: stepAt(7, 9), noise: 0.7, faultyFrom: 7.5},
	{name: "a wandering fall of 8 dB", hours: 8.5, move: stepAt(7, 8), noise: 0.2, wander: 0.7, faultyFrom: 7.5},
	{name: "a decay of 8 dB in half an hour", hours: 8.5, move: decay(7, 7.5, 8), noise: 0.15, wander: 0.2, faultyFrom: 8},
	{name: "a decay of 10 dB in a day", hours: 54, move: decay(26, 50, 10), noise: 0.15, wander: 0.2, faultyFrom: 50},
	{name: "a decay of 8 dB in six hours", hours: 36, move: decay(26, 32, 8), noise: 0.15, wander: 0.1, faultyFrom: 33},
	{name: "a repaired fall", hours: 9, move: func(hour float64) float64 { return stepAt(7, 8)(hour) - stepAt(8, 8)(hour+1e-9) }, noise: 0.3, wander: 0.1, faultyFrom: 7.5, healthyFrom: 8},
	{name: "a harmless fall of 1 dB", hours: 8.5, move: stepAt(7, 1), noise: 0.15, wander: 0.1, healthyFrom: 3},
	{name: "a wander", hours: 12, move: stepAt(0, 0), noise: 0.2, wander: 0.7, healthyFrom: 3},
	{name: "a nightly dip of 7 dB", hours: 72, move: nightly(7, 3), noise: 0.15, healthyFrom: 27},
	{name: "a nightly dip of 3.5 dB", hours: 48, move: nightly(3.5, 1), noise: 0.15, wander: 0.1, healthyFrom: 3},
}

var delayWordings = []wording{
	{"reading", 20, 1, 1, 0.1},
	{"rtt_ms", 20, 1, 1, 1},
	{"rtt_ms", 20, 1, 1, 0.1},
	{"latency", 20, 1, 1000, 0.001},
	{"rtt_seconds", 20, 1, 0.001, 0.01},
	{"ping_average_response_ms", 20, 1, 1, 0.01},
	{"ping_average_response_ms", 20, 1, 1, 1},
	{"ping_rtt_mean_seconds", 20, 1, 0.001, 0.01},
	{"probe_duration_seconds", 20, 1, 0.001, 0.01},
}

var delayTales = []tale{
	{name: "a rise of 40 ms", hours: 8.5, move: stepAt(7, 40), noise: 1, wander: 0.5, faultyFrom: 7.5},
	{name: "a rise of 15 ms", hours: 8.5, move: stepAt(7, 15), noise: 0.5, wander: 0.3, faultyFrom: 7.6},
	{name: "a rise of 60 ms in half an hour", hours: 8.5, move: decay(7, 7.5, 60), noise: 0.5, wander: 0.5, faultyFrom: 8},
	{name: "a rise of 60 ms in six hours", hours: 36, move: decay(26, 32, 60), noise: 0.5, wander: 0.5, faultyFrom: 33},
	{name: "evenings 10 ms slower", hours: 48, move: nightly(10, 3), noise: 0.5, wander: 0.5, healthyFrom: 27},
	{name: "a harmless rise of 1 ms", hours: 8.5, move: stepAt(7, 1), noise: 0.2, wander: 0.1, healthyFrom: 3},
}

// wantTold tells a tale in half of the pairs of a wording and a pace, or a quarter if it lasts for days. The tales take turns.
func wantTold(t *testing.T, tales []tale, wordings []wording) {
	lengthy.Test(t)
	t.Parallel()
	for turn, tl := range tales {
		t.Run(tl.name, func(t *testing.T) {
			t.Parallel()
			for i, w := range wordings {
				for j, poll := range []int{60, 10, 2} {
					if place := (turn + i + j) % 4; place > 1 || place > 0 && tl.hours > 24 {
						continue
					}
					if got := tl.tell(t, w, poll, uint64(turn)); got != (outcome{}) {
						t.Errorf("as %+v, polled every %d s: %+v", w, poll, got)
					}
				}
			}
		})
	}
}

func TestASignalsStoryHasOneAnswerInEveryForm(t *testing.T) { wantTold(t, signalTales, signalWordings) }

func TestADelaysStoryHasOneAnswerInEveryForm(t *testing.T) { wantTold(t, delayTales, delayWordings) }

func TestAWholeNumberOrANameWithNoUnitHidesNoCollapse(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct {
		wording
		fall, noise float64
	}{
		{wording{"quality", 12, -1, 1, 1}, 11, 0.7},
		{wording{"quality", -9, -1, 1, 1}, 11, 0.7},
		{wording{"signal", -100, -1, 1, 1}, 9, 0.7},
		{wording{"rssi_value", -80, -1, 10, 0.1}, 5, 0.3},
		{wording{"rx_power", -45, -1, 1, 0.1}, 3.5, 0.1},
		{wording{"snr", 38, -1, 1, 0.1}, 3, 0.1},
	} {
		story := tale{hours: 5, move: stepAt(2, c.fall), noise: c.noise, faultyFrom: 2.5}
		if got := story.tell(t, c.wording, 60, 1); got != (outcome{}) {
			t.Errorf("%+v: %+v", c, got)
		}
	}
}
