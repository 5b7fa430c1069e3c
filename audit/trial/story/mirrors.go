package story

import "math"

// mirrors returns pairs of stories that begin with the same samples. One of each pair is harmless, or a repair, and the other is a fault.
// A metric's name may be followed by labels. Metrics of one name share their dice, and NaN is no sample.
func mirrors() []Story {
	const event = 1.3 * day
	always := func(t float64, _ bool) bool { return t >= event }
	inFault := func(_ float64, faulty bool) bool { return faulty }
	frames := func(l Line) Sensor {
		return func(float64, bool) float64 { return math.Round(100 * l.Poll * l.logNormal(.03)) }
	}
	return []Story{
		relabelled("link-repaired-under-new-labels", math.Inf(1)),
		relabelled("link-dead-beside-new-labels", hour/2),
		swapped("counter-swaps-with-idle-one", always),
		swapped("link-fails-over-with-reset", inFault),
		healthy("counter-stops-restarting", "frames", odd(addingUp(always, frames), frames)),
		failing("gauge-climbs-by-its-level", "frames", addingUp(inFault, frames)),
		healthy("errors-sender-restarts", "crc.errors", counter{}.of(odd(wholeTotals(event), impulses(300)))),
	}
}

// A trigger says whether a change is in force.
type trigger func(t float64, faulty bool) bool

// relabelled has a link's state, which is sent when it changes, come back up under a new label.
// That happens at its repair, or so many seconds into a fault that goes on.
func relabelled(name string, after float64) Story {
	const up, down = 1, 2
	under := func(isNew bool) Model {
		return func(Line) Sensor {
			onset, moved, sent := math.Inf(1), false, 0.0
			return func(t float64, faulty bool) float64 {
				if faulty {
					onset = min(onset, t)
				}
				moved = moved || t >= onset && (!faulty || t-onset >= after)
				state := float64(up)
				if faulty && !moved {
					state = down
				}
				if moved != isNew || state == sent {
					return math.NaN()
				}
				sent = state
				return state
			}
		}
	}
	return Story{Name: name, HasFault: true, Metrics: []Metric{
		{"interface_oper_status site=x subscription_name=a", under(false)},
		{"interface_oper_status site=y subscription_name=a", under(true)},
		{"interface_in_errors subscription_name=a", constant(7, 7)},
	}}
}

// swapped has an odd line's traffic move to its idle interface, as both counters restart.
func swapped(name string, when trigger) Story {
	of := func(second bool) Model {
		return func(l Line) Sensor {
			sense, total, was := trunk(l), 0.0, false
			return func(t float64, faulty bool) float64 {
				octets, moved := sense(t, false), l.Index%OddEvery == OddAt && when(t, faulty)
				if moved != was {
					total, was = 0, moved
				}
				if moved == second {
					total += math.Round(octets)
				}
				return total
			}
		}
	}
	return Story{Name: name, HasFault: true, Metrics: []Metric{{"ifHCInOctets ifIndex=1", of(false)}, {"ifHCInOctets ifIndex=2", of(true)}}}
}

// addingUp gives a count for each poll, and their running total while a change is in force.
func addingUp(when trigger, model Model) Model {
	return func(l Line) Sensor {
		sense, total := model(l), 0.0
		return func(t float64, faulty bool) float64 {
			if !when(t, faulty) {
				total = 0
			}
			total += sense(t, false)
			return total
		}
	}
}

// wholeTotals counts a device's whole total of errors in each poll of an hour, as a sender of deltas does that keeps restarting.
func wholeTotals(from float64) Model {
	return func(l Line) Sensor {
		sense, total := impulses(300)(l), 5e4
		return func(t float64, _ bool) float64 {
			errors := sense(t, false)
			total += errors
			if t >= from && t < from+hour {
				return total
			}
			return errors
		}
	}
}
