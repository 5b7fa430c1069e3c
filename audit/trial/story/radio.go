package story

import "math"

var radioStories = []Story{
	failing("microwave-level", "rsl_dbm", microwaveLevel),
	failing("microwave-capacity", "capacity_mbps", adaptiveModulation),
	failing("wifi-rssi", "rssi", wifiSignal),
	failing("wifi-retries", "retry_percent", wifiRetries),
	failing("lte-rsrp", "rsrp", lteSignal),
	failing("lte-cqi", "cqi", lteQuality),
}

// fading is the gain in dB when an echo adds to a direct ray of strength 1.
func fading(inPhase, quadrature float64) float64 {
	return 20 * math.Log10(math.Hypot(1+inPhase, quadrature))
}

// microwaveLevel suffers multipath in the still air before dawn.
func microwaveLevel(l Line) Sensor {
	level, inPhase, quadrature := l.Uniform(-48, -35), l.wander(8), l.wander(8)
	return func(t float64, faulty bool) float64 {
		echo := .01 + .12*peak(t, 4, 8)
		x := level + fading(echo*inPhase(), echo*quadrature())
		if faulty {
			x -= 40
		}
		return quantise(x, .1)
	}
}

// adaptiveModulation gives up one bit of twelve for some seconds. A fault leaves two.
func adaptiveModulation(l Line) Sensor {
	full, faded := []float64{220, 450, 900}[l.IntN(3)], l.Spells(l.logUniform(600, 20000), 15)
	return func(_ float64, faulty bool) float64 {
		bits := 12.0
		if faded() {
			bits = 11
		}
		if faulty {
			bits = 2
		}
		return math.Round(full * bits / 12)
	}
}

func wifiSignal(l Line) Sensor {
	level, shadow := l.Uniform(-62, -45), l.wander(60)
	return func(_ float64, faulty bool) float64 {
		noise := 1.2*shadow() + fading(.12*l.normal(), .12*l.normal())
		if faulty {
			return math.Round(-91 + noise/2)
		}
		return math.Round(level + noise)
	}
}

// wifiRetries is a percentage of 50 frames.
func wifiRetries(l Line) Sensor {
	usual, neighbours := l.Uniform(.02, .08), l.wander(20)
	return func(t float64, faulty bool) float64 {
		share := usual * (1 + .3*evening(t)) * math.Exp(.25*neighbours())
		if faulty {
			share = .9
		}
		return 2 * l.binomial(50, share)
	}
}

// lteSignal is from a fixed terminal that spends some time on a cell 3 dB weaker.
func lteSignal(l Line) Sensor {
	level, shadow, handedOver := l.Uniform(-95, -78), l.wander(100), l.Spells(5000, 1500)
	return func(_ float64, faulty bool) float64 {
		noise := .7*shadow() + .5*l.normal()
		if handedOver() {
			noise -= 3
		}
		if faulty {
			return math.Round(-132 + noise)
		}
		return math.Round(level + noise)
	}
}

// lteQuality is an index from 0 to 15, on which the best lines stay pinned.
func lteQuality(l Line) Sensor {
	level, interference := l.Uniform(12, 17), l.wander(10)
	return func(t float64, faulty bool) float64 {
		noise := .6*interference() + .4*l.normal()
		if faulty {
			return max(0, math.Round(1+noise))
		}
		return min(15, math.Round(level-.5*evening(t)+noise))
	}
}
