package story

import "math"

// This file holds the shapes of partial faults, and of harmless changes that resemble them.

const day = 24 * hour

// A shape gives the size of a change at an age in seconds.
type shape func(age float64) float64

func step(size float64) shape { return func(float64) float64 { return size } }

// ramp reaches its size after so many seconds, and stays there.
func ramp(size, seconds float64) shape {
	return func(age float64) float64 { return size * min(1, age/seconds) }
}

// harmed adds a shape to a healthy model for as long as each fault lasts.
func harmed(model Model, harm shape) Model {
	return func(l Line) Sensor {
		sense, onset := model(l), math.Inf(1)
		return func(t float64, faulty bool) float64 {
			x := sense(t, false)
			if !faulty {
				onset = math.Inf(1)
				return x
			}
			onset = min(onset, t)
			return x + harm(t-onset)
		}
	}
}

// inParts reports a level in whole parts of its unit, as a MIB gives tenths of a decibel.
func inParts(parts float64, model Model) Model {
	return func(l Line) Sensor {
		sense := model(l)
		return func(t float64, faulty bool) float64 { return math.Round(parts * sense(t, faulty)) }
	}
}

// A swell is a harmless change that comes at the same hour of each day.
type swell struct {
	median, spread float64 // of its height, which is log-normal over lines
	hours          float64 // from its start to its end
	from           float64 // the second before which there is none
}

func (s swell) on(model Model) Model {
	return func(l Line) Sensor {
		sense, height, middle := model(l), s.median*l.logNormal(s.spread), l.Uniform(19, 22)*hour
		return func(t float64, faulty bool) float64 {
			x, away := sense(t, faulty), math.Abs(math.Remainder(t-middle, day))/(s.hours*hour/2)
			if away >= 1 || t < s.from {
				return x
			}
			return x + height*(1+math.Cos(math.Pi*away))/2
		}
	}
}

// until plays one model before some second, and another from then on.
func until(second float64, before, after Model) Model {
	return func(l Line) Sensor {
		first, then := before(l), after(l)
		return func(t float64, faulty bool) float64 {
			if t < second {
				return first(t, faulty)
			}
			return then(t, faulty)
		}
	}
}

// thinned keeps a share of a model's counts during a fault.
func thinned(share float64, model Model) Model {
	return func(l Line) Sensor {
		sense := model(l)
		return func(t float64, faulty bool) float64 {
			if faulty {
				return share * sense(t, false)
			}
			return sense(t, false)
		}
	}
}
