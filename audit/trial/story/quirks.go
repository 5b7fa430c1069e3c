package story

import "math"

// This file holds what agents and pollers do to any measurement.

// constant holds a whole number between low and high.
func constant(low, high float64) Model {
	return func(l Line) Sensor {
		level := math.Round(l.Uniform(low, high))
		return func(float64, bool) float64 { return level }
	}
}

// failsTo reports one fixed value during a fault.
func failsTo(value float64, model Model) Model {
	return func(l Line) Sensor {
		sense := model(l)
		return func(t float64, faulty bool) float64 {
			x := sense(t, false)
			if faulty {
				return value
			}
			return x
		}
	}
}

// unaffected takes no part in its line's faults.
func unaffected(model Model) Model {
	return func(l Line) Sensor {
		sense := model(l)
		return func(t float64, _ bool) float64 { return sense(t, false) }
	}
}

// glitching reports a sentinel for the share of readings that fail.
func glitching(share, sentinel float64, model Model) Model {
	return func(l Line) Sensor {
		sense := model(l)
		return func(t float64, faulty bool) float64 {
			x := sense(t, faulty)
			if l.Chance(share) {
				return sentinel
			}
			return x
		}
	}
}

// cached repeats a reading until the agent refreshes its table.
func cached(seconds float64, model Model) Model {
	return func(l Line) Sensor {
		sense, phase := model(l), l.Uniform(0, seconds)
		refreshed, held := -1.0, 0.0
		return func(t float64, faulty bool) float64 {
			x := sense(t, faulty)
			if refresh := math.Floor((t + phase) / seconds); refresh != refreshed {
				refreshed, held = refresh, x
			}
			return held
		}
	}
}

// oneIn puts an odd line among every so many usual ones.
func oneIn(lines int, odd, usual Model) Model {
	return func(l Line) Sensor {
		if l.Index%lines == 3 {
			return odd(l)
		}
		return usual(l)
	}
}

// repaired calls mend as each fault ends, for a line that does not come back quite as it was.
func repaired(sense Sensor, mend func()) Sensor {
	was := false
	return func(t float64, faulty bool) float64 {
		if was && !faulty {
			mend()
		}
		was = faulty
		return sense(t, faulty)
	}
}

// A counter adds up what a model counts in each poll.
type counter struct {
	start  float64 // it begins anywhere below this
	wrap   float64 // 0 for never
	reboot float64 // mean seconds between resets; 0 for never
}

var (
	counter32 = counter{start: 1 << 32, wrap: 1 << 32}
	counter64 = counter{start: 1e12}
	// rebooting32 is a home router's.
	rebooting32 = counter{start: 1 << 32, wrap: 1 << 32, reboot: 20000}
)

func (c counter) of(model Model) Model {
	return func(l Line) Sensor {
		sense, total := model(l), math.Floor(l.Uniform(0, c.start))
		return func(t float64, faulty bool) float64 {
			if c.reboot > 0 && l.every(c.reboot) {
				total = 0
			}
			total += math.Round(sense(t, faulty))
			if c.wrap > 0 {
				total = math.Mod(total, c.wrap)
			}
			return total
		}
	}
}
