package telemetry

import (
	"math"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// seconds holds a metric's true value in each second of a window.
type seconds = [windowSeconds]float64

// A Story is one metric, with the physics behind its noise.
type Story struct {
	Name      string
	Kind      detect.Kind
	Bad       detect.Direction
	Tolerance detect.Tolerance
	tell      func(scene) seconds
}

// Tolerances of the stories. A fade is any lasting change, and a queue that overflows drops a few probes.
var (
	unstated  = detect.Tolerance{}
	anyChange = detect.Tolerance{Stated: true}
	fewProbes = detect.Tolerance{Stated: true, Size: 8}
)

// Stories lists every metric that a line can have.
var Stories = [...]Story{
	{"snr_margin_db", detect.Gauge, detect.Low, anyChange, snrMargin},
	{"crc_errors", detect.Gauge, detect.High, unstated, crcErrors},
	{"sync_rate_kbps", detect.Gauge, detect.Low, unstated, syncRate},
	{"rx_power_dbm", detect.Gauge, detect.Low, anyChange, opticalPower},
	{"fec_corrected_total", detect.Counter, detect.High, unstated, correctedWords},
	{"rtt_ms", detect.Gauge, detect.High, anyChange, roundTrip},
	{"probes_lost", detect.Gauge, detect.High, fewProbes, probesLost},
}

// technologies lists the metrics of a DSL line, a fibre and a probed path.
var technologies = [...][]int{{0, 1, 2}, {3, 4}, {5, 6}}

// snrMargin is a copper pair's noise margin, in steps of 0.1 dB. Crosstalk rises
// in the evening and wanders as neighbours come and go, and appliances cause
// brief dips with a heavy tail.
func snrMargin(s scene) (values seconds) {
	line, now := s.traits(), s.noise()
	level, noise := line.between(12, 28), line.spread(0.08, 0.3)
	level -= line.between(0.2, 1.5) * s.day(line.between(0, 0.1))
	switch s.fault.Kind {
	case Fade:
		level -= s.fault.Size * noise
	case Collapse:
		level = line.between(0.5, 2)
	case Dead:
		return steady(0)
	}
	for i := range values {
		values[i] = level + noise*now.normal()
		if now.chance(0.01) {
			values[i] -= 3 * noise * now.pareto(1.5)
		}
	}
	s.wander(&values, 2, 45, noise/2)
	for i, v := range values {
		values[i] = math.RoundToEven(max(v, 0)*10) / 10
	}
	return values
}

// crcErrors counts damaged frames in each second. There are none, except while
// impulse noise lasts, and some pairs pick up a hundred times more than others.
func crcErrors(s scene) (values seconds) {
	line, now := s.traits(), s.noise()
	s.bursts(2, line.spread(0.001, 0.1), 1.5, func(second int, strength, luck float64) {
		values[second] += math.Ceil(-4 * math.Log(strength) * luck)
	})
	for i := range values {
		switch s.fault.Kind {
		case Fade:
			values[i] += math.Round(s.fault.Size)
		case Collapse, Loss:
			values[i] += math.Round(now.between(1000, 3000))
		}
	}
	return values
}

// syncRate is constant, but for a step of 32 kbit/s up or down as the modem adapts.
func syncRate(s scene) (values seconds) {
	line := s.traits()
	steps := line.spread(60, 3000)
	switch s.fault.Kind {
	case Fade:
		steps -= s.fault.Size
	case Collapse:
		steps /= 8
	case Dead:
		return steady(0)
	}
	values = steady(steps)
	s.wander(&values, 2, 3600, 0.4)
	for i, v := range values {
		values[i] = 32 * math.RoundToEven(v)
	}
	return values
}

// opticalPower is a fibre's received light, in steps of 0.01 dB. It follows the
// day's temperature and the laser's control loop, so neighbouring samples are nearly alike.
func opticalPower(s scene) (values seconds) {
	line, now := s.traits(), s.noise()
	level, noise := line.between(-24, -12), line.spread(0.01, 0.08)
	level += line.between(0.05, 0.5) * s.day(line.between(0.2, 0.4))
	switch s.fault.Kind {
	case Fade:
		level -= s.fault.Size * noise
	case Collapse:
		level -= line.between(8, 14)
	case Dead:
		return steady(-40)
	}
	for i := range values {
		values[i] = level + 0.3*noise*now.normal()
	}
	s.wander(&values, 2, 20, noise)
	s.wander(&values, 3, 600, noise)
	for i, v := range values {
		values[i] = math.RoundToEven(v*100) / 100
	}
	return values
}

// correctedWords is a 24-bit running total of the codewords that error
// correction has repaired. It wraps, and returns to zero when the unit reboots.
func correctedWords(s scene) (values seconds) {
	line, now := s.traits(), s.noise()
	rate := line.spread(2, 2000)
	uptime := int64(line.spread(2000, 200000))
	up := (s.window + int64(line.below(int(uptime)))) % uptime
	extra := 0.0
	switch s.fault.Kind {
	case Fade:
		extra = s.fault.Size * rate / 4
	case Collapse, Loss:
		extra = 200 * rate
	}
	total := windowSeconds * (rate*float64(up) + extra*float64(min(up, max(0, s.window-s.fault.Since))))
	for i := range values {
		// The unit updates its register a little before or after each second.
		total += rate + extra
		values[i] = float64(int64(total+rate*0.6*now.uniform()) & (1<<24 - 1))
	}
	return values
}

// roundTrip is propagation plus queueing, which grows in the busy hour. Single
// probes wait behind a router's slow path, with a tail that has no variance, and
// bulk transfers fill the buffer for seconds.
func roundTrip(s scene) (values seconds) {
	line, now := s.traits(), s.noise()
	base := line.spread(4, 150)
	noise := base * line.spread(0.005, 0.04)
	queue := noise * (1 + 0.4*s.day(line.between(0, 0.1)))
	switch s.fault.Kind {
	case Fade:
		base += s.fault.Size * noise
	case Collapse:
		base = 10*base + 300
	case Dead:
		return steady(5000) // The probe's timeout.
	}
	for i := range values {
		values[i] = base + queue*now.exponential()
		if now.chance(0.03) {
			values[i] += 5 * noise * now.pareto(1.2)
		}
	}
	s.wander(&values, 2, 120, noise/4)
	s.bursts(3, 0.01, 2, func(second int, strength, luck float64) {
		values[second] += 12 * noise * strength * (1 + luck) / 2
	})
	return values
}

// probesLost counts how many of each second's 20 probes got no answer: a stray
// one now and then, and several while a queue overflows.
func probesLost(s scene) (values seconds) {
	const probes = 20
	line, now := s.traits(), s.noise()
	stray := line.spread(0.001, 0.05)
	for i := range values {
		if now.chance(stray) {
			values[i] = 1
		}
		switch s.fault.Kind {
		case Fade:
			values[i] += math.Round(s.fault.Size)
		case Loss:
			values[i] += math.Round(probes * now.between(0.6, 0.95))
		case Dead:
			values[i] = probes
		}
	}
	s.bursts(2, 0.005, 1.2, func(second int, strength, luck float64) {
		values[second] += math.Ceil(4 * strength * luck)
	})
	for i, v := range values {
		values[i] = min(v, probes)
	}
	return values
}

func steady(v float64) (values seconds) {
	for i := range values {
		values[i] = v
	}
	return values
}
