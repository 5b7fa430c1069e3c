package story

import "math"

var deviceStories = []Story{
	failing("up", "oper_up", linkUp),
	failing("oper-status", "ifOperStatus", failsTo(2, constant(1, 1))),
	failing("uptime", "sysUpTime", failsTo(0, uptime)),
	failing("battery", "battery_volts", batteryVoltage),
	failing("cpu", "cpu_percent", processorLoad),
	healthy("memory", "mem_used", heap),
	healthy("temperature", "temperature_c", cabinetTemperature),
	failing("prefixes", "accepted_prefixes", failsTo(0, routingTable)),
	healthy("clock-jitter", "ptp_offset_ns", cauchyOffset),
	healthy("clock-holdover", "clock_offset_us", freeRunningClock),
	failing("any-scale", "level", anyScale),
	failing("any-kind", "value", anyKind),
}

var linkUp = failsTo(0, constant(1, 1))

// uptime is in hundredths of a second, read a little late. It restarts every few days.
func uptime(l Line) Sensor {
	seconds := l.Uniform(1e3, 4e7)
	return func(float64, bool) float64 {
		seconds += l.Poll
		if l.every(2e5) {
			seconds = l.Uniform(0, l.Poll)
		}
		return math.Mod(math.Floor(100*(seconds+.01*l.logNormal(1))), 1<<32)
	}
}

// batteryVoltage floats near -54 V. In a fault the mains are off and the battery is nearly flat.
func batteryVoltage(l Line) Sensor {
	level, warmth := l.Uniform(-54.5, -53.5), l.wander(2000)
	return func(t float64, faulty bool) float64 {
		noise := .1*evening(t) + .03*warmth() + .01*l.normal()
		if faulty {
			return quantise(-44+noise, .1)
		}
		return quantise(level+noise, .1)
	}
}

// processorLoad has three seconds of housekeeping about every five minutes.
func processorLoad(l Line) Sensor {
	const period = 307
	idle, phase := l.Uniform(3, 12), l.Uniform(0, period)
	return func(t float64, faulty bool) float64 {
		if faulty {
			return 100 - l.binomial(2, .2)
		}
		percent := idle * l.logNormal(.15)
		if math.Mod(t+phase, period) < 3 {
			percent += 30 * l.logNormal(.2)
		}
		return min(100, math.Round(percent))
	}
}

// heap grows by 6%, and is collected.
func heap(l Line) Sensor {
	live, period, phase := l.Uniform(2e8, 6e8), l.Uniform(300, 4000), l.Float64()
	return func(t float64, _ bool) float64 { return quantise(live*(1+.06*math.Mod(t/period+phase, 1)), 4096) }
}

// cabinetTemperature creeps up until a thermostat starts the fan.
func cabinetTemperature(l Line) Sensor {
	level, period, phase := l.Uniform(35, 50), l.Uniform(600, 2400), l.Float64()
	return func(t float64, _ bool) float64 {
		cycle := math.Mod(t/period+phase, 1)
		return quantise(level+4*evening(t)+3*min(cycle/.8, (1-cycle)/.2)+.02*l.normal(), .1)
	}
}

// routingTable grows slowly, churns, and dips when a distant network flaps.
func routingTable(l Line) Sensor {
	size, churn := l.Uniform(9e5, 1e6), l.wander(300)
	return func(float64, bool) float64 {
		size += .002 * l.Poll
		prefixes := size + 40*churn()
		if l.Chance(.002) {
			prefixes -= min(20000, 100*l.pareto(1))
		}
		return math.Round(prefixes)
	}
}

func cauchyOffset(l Line) Sensor {
	return func(float64, bool) float64 { return quantise(5*l.normal()/l.normal(), .001) }
}

func freeRunningClock(l Line) Sensor {
	offset := l.Uniform(-50, 50)
	return func(float64, bool) float64 {
		offset += .1 * math.Sqrt(l.Poll) * l.normal()
		return quantise(offset, .001)
	}
}

// anyScale has each line report in a unit of its own.
func anyScale(l Line) Sensor {
	unit, sense := math.Pow(10, l.Uniform(-9, 12)), margin{step: 1e-6, swing: .3, memory: 20, hiss: .1}.model(l)
	return func(t float64, faulty bool) float64 { return unit * sense(t, faulty) }
}

// anyKind has gauges and counters share one name.
func anyKind(l Line) Sensor {
	kinds := []Model{usualMargin, detoured(queuedDelay), crcTotal, linkUp, light, counter64.of(trunk), lossPercent}
	return kinds[l.Index%len(kinds)](l)
}
