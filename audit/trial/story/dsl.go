package story

import "math"

var dslStories = []Story{
	failing("snr-white", "snr_margin_db", whiteMargin),
	failing("snr", "snr_margin_db", usualMargin),
	failing("snr-slow", "snr_margin_db", margin{step: .01, swing: .4, memory: 1000}.model),
	failing("snr-whole-db", "snr_margin_db", margin{step: 1, swing: .3, memory: 600, hiss: .02}.model),
	healthy("snr-cached", "snr_margin_db", unaffected(cached(60, usualMargin))),
	failing("snr-pink", "snr_margin_db", pinkMargin),
	failing("snr-glitch", "snr_db", glitching(.002, 0, usualMargin)),
	failing("snr-resync", "snr_margin_db", resyncedMargin),
	failing("attenuation", "attenuation_db", attenuation),
	failing("rate-adapting", "sync_rate_kbps", failsTo(0, adaptingRate)),
	failing("rate-retrain", "sync_rate_kbps", retrainedRate),
	failing("crc", "crc_errors", impulses(300)),
	failing("crc-rare", "crc_errors", impulses(5000)),
	failing("crc-motor", "crc_errors", motor),
	failing("crc-mixed", "crc_errors", oneIn(20, impulses(5), impulses(1e5))),
	failing("crc-total", "crc_errors_total", crcTotal),
	failing("crc-clean", "crc_errors_total", counter{start: 100}.of(impulses(1e5))),
	failing("crc-15-minutes", "xdsl2PMChCurr15MCodingViolations", quarterHourBin),
	failing("fec", "fec_corrected_total", rebooting32.of(corrections)),
	failing("errored-seconds", "errored_seconds", counter{start: 500}.of(erroredSeconds)),
	{Name: "dsl", HasFault: true, Metrics: []Metric{
		{"snr_margin_db", usualMargin},
		{"attenuation_db", constant(8, 40)},
		{"sync_rate_kbps", adaptingRate},
		{"crc_errors_total", crcTotal},
	}},
}

var (
	usualMargin = margin{step: .1, swing: .3, memory: 120, hiss: .05}.model
	crcTotal    = counter{start: 5e4, reboot: 20000}.of(impulses(300))
)

// A margin is an SNR margin under crosstalk that wanders and is worst in the
// evening. A fault leaves 1 dB.
type margin struct {
	step, swing, hiss float64 // dB
	memory            float64 // seconds
}

func (m margin) model(l Line) Sensor {
	level, swing, dip := l.Uniform(10, 22), m.swing*l.Uniform(.5, 1.5), l.Uniform(.3, 1.5)
	crosstalk := l.wander(m.memory)
	return func(t float64, faulty bool) float64 {
		noise := swing*crosstalk() + m.hiss*l.normal()
		if faulty {
			return quantise(1+noise, m.step)
		}
		return quantise(level-dip*evening(t)+noise, m.step)
	}
}

// whiteMargin has only the receiver's error of estimation.
func whiteMargin(l Line) Sensor {
	level, hiss := l.Uniform(10, 22), l.Uniform(.15, .4)
	return func(_ float64, faulty bool) float64 {
		if faulty {
			return 1 + hiss*l.normal()
		}
		return level + hiss*l.normal()
	}
}

// pinkMargin has disturbers on every time scale from seconds to hours.
func pinkMargin(l Line) Sensor {
	level := l.Uniform(10, 22)
	disturbers := []func() float64{l.wander(3), l.wander(30), l.wander(300), l.wander(3000), l.wander(30000)}
	return func(_ float64, faulty bool) float64 {
		x := level
		if faulty {
			x = 1
		}
		for _, disturb := range disturbers {
			x += .15 * disturb()
		}
		return quantise(x, .01)
	}
}

// resyncedMargin comes back from a fault within 4% of where it was.
func resyncedMargin(l Line) Sensor {
	sense, factor := margin{step: .1, swing: .1, memory: 600, hiss: .03}.model(l), 1.0
	return repaired(
		func(t float64, faulty bool) float64 { return quantise(factor*sense(t, faulty), .1) },
		func() { factor = l.Uniform(.96, 1.04) })
}

// attenuation follows the cable's temperature. It rises so smoothly all morning
// that it may pass for a counter.
func attenuation(l Line) Sensor {
	level, warmest := l.Uniform(10, 20), l.Uniform(11.7, 13.7)
	return func(t float64, faulty bool) float64 {
		if faulty {
			return level + 20
		}
		return quantise(level+2*daily(t, warmest), .001)
	}
}

// adaptingRate steps by under 1% every 20 minutes, as seamless rate adaptation does.
func adaptingRate(l Line) Sensor {
	usual := l.Uniform(2e4, 1e5)
	rate := usual
	return func(float64, bool) float64 {
		if l.every(1200) {
			rate = usual * (1 + .004*l.normal())
		}
		return quantise(rate, 4)
	}
}

// retrainedRate is fixed until sync is lost, and comes back within 2%.
func retrainedRate(l Line) Sensor {
	usual := l.Uniform(2e4, 1e5)
	rate := usual
	return repaired(
		func(_ float64, faulty bool) float64 {
			if faulty {
				return 0
			}
			return quantise(rate, 4)
		},
		func() { rate = usual * l.Uniform(.98, 1.02) })
}

// impulses counts the errors from an appliance that switches about every so
// many seconds. A fault is 2,000 errors a second.
func impulses(seconds float64) Model {
	return func(l Line) Sensor {
		gap := seconds * l.logUniform(.3, 3)
		return func(_ float64, faulty bool) (errors float64) {
			for range int(l.poisson(l.Poll / gap)) {
				errors += math.Ceil(3 * l.logNormal(1))
			}
			if faulty {
				errors += l.poisson(2000 * l.Poll * l.logNormal(.3))
			}
			return errors
		}
	}
}

// motor counts the errors from a motor that runs for 30 s every 20 minutes.
func motor(l Line) Sensor {
	running := l.Spells(1200, 30)
	return func(_ float64, faulty bool) float64 {
		rate := .002
		if running() {
			rate = 3
		}
		if faulty {
			rate = 2000 * l.logNormal(.3)
		}
		return l.poisson(rate * l.Poll)
	}
}

// quarterHourBin is a count that every line clears on the quarter hour.
func quarterHourBin(l Line) Sensor {
	sense, bin, total := impulses(100)(l), -1.0, 0.0
	return func(t float64, faulty bool) float64 {
		if now := math.Floor(t / 900); now != bin {
			bin, total = now, 0
		}
		total += sense(t, faulty)
		return total
	}
}

func corrections(l Line) Sensor {
	usual, noise := l.logUniform(.1, 100), l.wander(200)
	return func(_ float64, faulty bool) float64 {
		rate := usual * math.Exp(.5*noise())
		if faulty {
			rate = 1e5 * l.logNormal(.3)
		}
		return l.poisson(rate * l.Poll)
	}
}

// erroredSeconds can count no more than one a second, however bad the fault.
func erroredSeconds(l Line) Sensor {
	share := l.logUniform(1e-5, 3e-3)
	return func(_ float64, faulty bool) float64 {
		if faulty {
			return l.Poll
		}
		return min(l.Poll, l.poisson(share*l.Poll))
	}
}
