package story

import "math"

// OddEvery and OddAt say which lines are the odd ones, in a story that mixes a few into usual ones.
const OddEvery, OddAt = 8, 3

// Carrier returns the stories that the scoreboard weighs. They bear the names and units that real devices
// send, and their faults are often slight. A story that is named for a harmless change may have no fault.
func Carrier() []Story {
	const margins, modulation, ontLight = "adslAturCurrSnrMgn", "docsIfSigQSignalNoise", "hwGponOntOpticalDdmRxPower"
	const blocks, octets, delay = "adslAturChanUncorrectBlks", "ifHCInOctets", "ping_average_response_ms"
	dipping := swell{median: -1.5, spread: .6, hours: 3}.on(usualMargin)
	mer := func(l Line) Sensor { return margin{step: .1, swing: .15, memory: 300, hiss: .1}.model(l) }
	plant := swell{median: -1, spread: .6, hours: 5}.on(raised(20, mer))
	errors := counter{start: 5e4, wrap: 1 << 32}
	return append(mirrors(), []Story{
		failing("link", "ifOperStatus", failsTo(2, constant(1, 1))),
		failing("link-flaps", "ifOperStatus", flaps(2, constant(1, 1))),

		failing("dsl-step", margins, inParts(10, harmed(dipping, step(-5)))),
		failing("dsl-decay-hour", margins, inParts(10, harmed(dipping, ramp(-8, hour)))),
		failing("dsl-decay-day", margins, inParts(10, harmed(dipping, ramp(-9, 12*hour)))),
		failing("dsl-deep-dip", margins, inParts(10, harmed(odd(swell{median: -7, hours: 3}.on(usualMargin), usualMargin), step(-8)))),
		failing("dsl-new", margins, inParts(10, harmed(dipping, step(-5)))),
		failing("cable-step", modulation, inParts(10, harmed(plant, step(-5)))),
		failing("cable-decay", modulation, inParts(10, harmed(plant, ramp(-9, 6*hour)))),
		failing("light-step", ontLight, inParts(100, harmed(light, step(-3)))),
		failing("light-decay", ontLight, inParts(100, harmed(light, ramp(-8, 12*hour)))),
		failing("light-cut", ontLight, failsTo(math.MaxInt32, inParts(100, light))),

		withLink(healthy("light-first-measured", "rx_power_dbm", odd(until(1.3*day, constant(0, 0), light), light))),
		withLink(failing("light-falls-from-zero", "rx_power_dbm", odd(harmed(constant(0, 0), step(-12)), light))),
		healthy("delay-cycle-begins", delay, odd(swell{median: 25, hours: 12, from: 1.3 * day}.on(eveningDelay), eveningDelay)),
		healthy("delay-trebles-daily", delay, odd(swell{median: 50, hours: 12}.on(eveningDelay), eveningDelay)),
		failing("delay-decay", delay, harmed(eveningDelay, ramp(60, 6*hour))),
		failing("delay-step", delay, harmed(downloadDelay, step(80))),

		failing("errors-flood", blocks, errors.of(impulses(300))),
		failing("errors-flood-clean", blocks, errors.of(impulses(1e5))),
		failing("errors-flood-motor", blocks, errors.of(motor)),
		failing("errors-flood-new", blocks, errors.of(impulses(1000))),
		failing("errors-flood-bins", "xdsl2PMChCurr15MCodingViolations", quarterHourBin),
		failing("errors-tenfold-rare", blocks, errors.of(tenfold(.005, .05, 0))),
		failing("errors-tenfold-common", blocks, errors.of(tenfold(.2, 20, .3))),
		failing("errors-tenfold-bursts", blocks, errors.of(tenfoldBursts)),
		healthy("errors-evening", blocks, errors.of(eveningBursts)),
		failing("errors-cable", "docsIfSigQUncorrectables", uncorrectableTotal),
		failing("corrections", "adslAturChanCorrectedBlks", rebooting32.of(corrections)),
		failing("errored-seconds", "adslAturPerfESs", errors.of(erroredSeconds)),
		healthy("slow-total", "output_gigawords", gigawords),
		healthy("slow-total-unnamed", "high_word", gigawords),

		healthy("household", octets, counter64.of(home)),
		healthy("household-camera", octets, counter64.of(odd(withCamera, home))),
		healthy("household-among-trunks", octets, counter64.of(oneIn(5*OddEvery, downloads(trunk), trunk))),
		failing("camera-stops", octets, counter64.of(odd(thinned(0, withCamera), home))),
		failing("trunk-stops", octets, counter64.of(trunk)),
		failing("trunk-falls", octets, counter64.of(thinned(.1, trunk))),
		failing("trunk-falls-among-households", octets, counter64.of(odd(thinned(.1, trunk), home))),
		failing("trunk-falls-32-bits", "ifInOctets", counter32.of(thinned(.1, trunk))),

		failing("ping-dead", "probe_success", answers(0)),
		failing("ping-loss-30", "probe_success", answers(.7)),
		failing("ping-loss-60", "probe_success", answers(.4)),
		failing("ping-flaps", "probe_success", flaps(0, answers(1))),
	}...)
}

func odd(few, usual Model) Model { return oneIn(OddEvery, few, usual) }

// withLink adds a link that stays up.
func withLink(s Story) Story {
	s.Metrics = append(s.Metrics, Metric{"ifOperStatus", constant(1, 1)})
	return s
}

func raised(by float64, model Model) Model {
	return func(l Line) Sensor {
		sense := model(l)
		return func(t float64, faulty bool) float64 { return by + sense(t, faulty) }
	}
}

// flaps reports one value for 60 s in every 300 or so of a fault.
func flaps(down float64, model Model) Model {
	return func(l Line) Sensor {
		sense, period, phase := model(l), l.Uniform(270, 330), l.Uniform(0, 300)
		return func(t float64, faulty bool) float64 {
			x := sense(t, false)
			if faulty && math.Mod(t+phase, period) < 60 {
				return down
			}
			return x
		}
	}
}

// tenfold counts errors that come one by one, at so many a second. Each poll's rate is log-normal.
func tenfold(low, high, sigma float64) Model {
	return func(l Line) Sensor {
		usual := l.logUniform(low, high)
		return func(_ float64, faulty bool) float64 {
			rate := usual * l.logNormal(sigma)
			if faulty {
				rate *= 10
			}
			return l.poisson(rate * l.Poll)
		}
	}
}

// tenfoldBursts has ten appliances in a fault, where it had one.
func tenfoldBursts(l Line) Sensor {
	gap := l.logUniform(100, 1000)
	return func(_ float64, faulty bool) (errors float64) {
		bursts := l.Poll / gap
		if faulty {
			bursts *= 10
		}
		for range int(l.poisson(bursts)) {
			errors += math.Ceil(3 * l.logNormal(1))
		}
		return errors
	}
}

// eveningBursts come four times as often while a household's appliances are on.
func eveningBursts(l Line) Sensor {
	sense := tenfoldBursts(l)
	return func(t float64, _ bool) float64 {
		errors := sense(t, false)
		for range int(l.binomial(3, peak(t, 21, 6))) {
			errors += sense(t, false)
		}
		return errors
	}
}

// gigawords counts each 4 GiB of a household's traffic, of which it has a few a day.
func gigawords(l Line) Sensor {
	gap := l.logUniform(8*hour, 2*day)
	return func(t float64, _ bool) float64 { return math.Floor(t / gap) }
}

// home streams in the evening, idles otherwise, and downloads now and then.
var home = downloads(func(l Line) Sensor {
	idle, watching := l.logUniform(100, 2000), l.Spells(2*hour, hour)
	return func(t float64, _ bool) float64 {
		if watching() && evening(t) > 0 {
			return l.Poll * 6e5 * l.logNormal(.4)
		}
		return l.Poll * idle * l.logNormal(1)
	}
})

// withCamera has a steady stream, and nobody at home.
var withCamera = downloads(func(l Line) Sensor {
	rate := l.logUniform(3e4, 3e5)
	return func(float64, bool) float64 { return l.Poll * rate * l.logNormal(.05) }
})

// downloads adds one about once a day, which runs steadily for two hours on average.
func downloads(model Model) Model {
	return func(l Line) Sensor {
		sense, running, rate := model(l), l.Spells(day, 2*hour), l.logUniform(5e6, 1e8)
		return func(t float64, faulty bool) float64 {
			octets := sense(t, faulty)
			if running() {
				octets += l.Poll * rate * l.logNormal(.05)
			}
			return octets
		}
	}
}
