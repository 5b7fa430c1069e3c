package story

import "math"

var fibreStories = []Story{
	failing("light", "rx_power_dbm", light),
	failing("light-coarse", "ont_rx_dbm", coarseLight),
	failing("light-sentinel", "ont_rx_dbm", failsTo(math.MaxInt32, light)),
	failing("light-glitch", "ont_rx_dbm", glitching(.001, math.MaxUint16, light)),
	failing("light-splice", "rx_power_dbm", splicedLight),
	failing("light-alarm", "los_alarm", failsTo(1, constant(0, 0))),
	failing("ber", "pre_fec_ber", bitErrorRatio),
	failing("onts", "registered_onts", failsTo(0, subscribers)),
	{Name: "fibre", HasFault: true, Metrics: []Metric{
		{"rx_power_dbm", light},
		{"temperature_c", cabinetTemperature},
		{"bip_errors_total", unaffected(counter{start: 100}.of(impulses(1e4)))},
	}},
}

// light follows the laser's temperature. Optics report darkness as -40 dBm.
func light(l Line) Sensor {
	level, warmth := l.Uniform(-25, -16), l.wander(900)
	return func(t float64, faulty bool) float64 {
		x := level + .2*evening(t) + .05*warmth() + .01*l.normal()
		if faulty {
			return -40
		}
		return quantise(x, .01)
	}
}

// coarseLight is measured in tenths of a microwatt, and only then turned into dBm.
func coarseLight(l Line) Sensor {
	level, warmth := l.Uniform(-27, -20), l.wander(600)
	return func(t float64, faulty bool) float64 {
		dBm := level + .15*evening(t) + .03*warmth() + .02*l.normal()
		if faulty {
			dBm = -37
		}
		milliwatts := quantise(math.Pow(10, dBm/10), 1e-4)
		return quantise(10*math.Log10(milliwatts), .01)
	}
}

// splicedLight loses up to 0.3 dB in the repair of a cut.
func splicedLight(l Line) Sensor {
	sense, loss := light(l), 0.0
	return repaired(
		func(t float64, faulty bool) float64 { return sense(t, faulty) - loss },
		func() { loss = quantise(l.Uniform(.05, .3), .01) })
}

func bitErrorRatio(l Line) Sensor {
	exponent, polarisation := l.Uniform(-9, -6), l.wander(100)
	return func(_ float64, faulty bool) float64 {
		noise := .15*polarisation() + .05*l.normal()
		if faulty {
			return math.Pow(10, -2+noise)
		}
		return math.Pow(10, exponent+noise)
	}
}

// subscribers is a gauge that only ever grows, as a counter does.
func subscribers(l Line) Sensor {
	count := math.Round(l.Uniform(200, 2000))
	return func(float64, bool) float64 {
		count += l.poisson(l.Poll / 2000)
		return count
	}
}
