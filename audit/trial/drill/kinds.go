package drill

import (
	"math"

	"github.com/quorvet/quorvet/audit/trial/story"
)

// A Kind is one way for a line to fail, as one metric shows it.
type Kind struct {
	Name   string
	metric metric
	// The faults are over within so many steps, and so many seconds more.
	length, seconds int
	fromStart       bool
	lay             func(stage) []Fault
}

// Metric is the name under which the samples are sent.
func (k Kind) Metric() string { return k.metric.name }

func (k Kind) steps(step int) int { return k.length + k.seconds/step }

// Kinds returns every kind. Those named harmless have no fault to find.
func Kinds() []Kind {
	return []Kind{
		lasting("dead", success, 30, 1),
		lasting("loss-15", success, 240, .15),
		lasting("loss-30", success, 120, .3),
		lasting("loss-50", success, 60, .5),
		lasting("loss-80", success, 60, .8),
		lasting("loss-percent-15", lossPercent, 60, .15),
		lasting("loss-percent-30", lossPercent, 60, .3),
		burstyLoss("bursty-loss-15", .15, 3),
		burstyLoss("bursty-loss-15-long", .15, 10),
		burstyLoss("bursty-loss-30", .3, 3),
		flaps("flap-fast", success, .4, 150),
		flaps("flap-3", success, 3, 20),
		flaps("flap-12", success, 12, 10),
		flaps("flap-60", success, 60, 3),
		flaps("link-flap-fast", operStatus, .4, 150),
		flaps("link-flap-3", operStatus, 3, 20),
		flaps("link-flap-12", linkUp, 12, 10),
		brief("outage-1", success, 1, 1),
		brief("outage-2", success, 2, 1),
		brief("link-down-1", operStatus, 1, 1),
		brief("link-down-2", linkUp, 2, 1),
		brief("dip-1", light, 1, 8),
		brief("dip-2", margin, 2, 8),
		brief("spike-1", roundTrip, 1, 200),
		brief("spike-2", roundTrip, 2, 200),
		lasting("step-light", light, 60, 3),
		lasting("step-margin", margin, 60, 4.5),
		lasting("step-noisy-margin", noisyMargin, 60, 4.5),
		lasting("step-rtt", roundTrip, 60, 45),
		lasting("errors-rare", errorCount(.02, .2, 0), 120, 9),
		lasting("errors-common", errorCount(1, 50, 0), 60, 9),
		lasting("errors-noisy", errorCount(500, 5000, .3), 60, 9),
		decay("decay-light", light, 8),
		decay("decay-margin", margin, 10),
		bornWith(lasting("born-lossy", success, 120, .3)),
		bornWith(flaps("born-flapping", success, 3, 20)),
		bornWith(flaps("born-link-flapping", operStatus, 3, 20)),
		unreachable("never-answers", math.Inf(1)),
		unreachable("answers-at-last", historySteps),
		harmless("harmless-loss", probes(.005, 0, 0, 0)),
		harmless("harmless-short-bursts", probes(.001, 1, 300, 1.5)),
		harmless("harmless-long-bursts", probes(.001, 1, 900, 4)),
		harmless("harmless-congestion", probes(.001, .3, 300, 5)),
	}
}

// A Course says how a fault is judged.
type Course int

const (
	// Partial faults leave some samples healthy, so their alerts may take longer to end.
	Partial Course = iota
	// Total faults spoil every sample.
	Total
	// Unreachable is the life of a line before its first answer. It must have no verdict.
	Unreachable
)

// A Fault is a stretch of a line's life, in seconds from Start.
type Fault struct {
	From, To float64
	// Grace is the seconds that the fault stays within the tolerance, where it may alert and need not.
	Grace  float64
	Course Course
	harm   shape
}

// A shape gives a fault's harm, in its metric's unit, at an age in seconds. It is called once for each poll, in order.
type shape func(age float64) float64

func steady(size float64) shape { return func(float64) float64 { return size } }

// flapping is healthy for the first half of each period.
func flapping(size, period float64) shape {
	return func(age float64) float64 { return size * math.Floor(2*math.Mod(age/period, 1)) }
}

func bursts(l story.Line, size, off, on float64) shape {
	bursting := l.Spells(off, on)
	return func(float64) float64 { return size * oneIf(bursting()) }
}

// A stage is where a kind lays a line's faults: from a second on, until the drill's end at the latest.
type stage struct {
	story.Line
	from, step, end float64
}

func (s stage) fault(steps float64, course Course, harm shape) []Fault {
	return []Fault{{From: s.from, To: s.from + steps*s.step, Course: course, harm: harm}}
}

func lasting(name string, m metric, steps int, size float64) Kind {
	course := Total
	if m.ideal == nil && size < 1 {
		course = Partial
	}
	return Kind{Name: name, metric: m, length: steps, lay: func(s stage) []Fault {
		return s.fault(float64(steps), course, steady(size))
	}}
}

// brief faults begin at a window's edge on half of the lines, and anywhere on the rest.
func brief(name string, m metric, steps int, size float64) Kind {
	return Kind{Name: name, metric: m, length: steps, lay: func(s stage) []Fault {
		if s.Chance(.5) {
			s.from = Window * math.Floor(s.from/Window)
		}
		return s.fault(float64(steps), Total, steady(size))
	}}
}

// burstyLoss loses a share of all probes, in bursts of so many seconds on average.
func burstyLoss(name string, share, seconds float64) Kind {
	const steps = 240
	return Kind{Name: name, metric: success, length: steps, lay: func(s stage) []Fault {
		return s.fault(steps, Partial, bursts(s.Line, 1, seconds*(1-share)/share, seconds))
	}}
}

// flaps is down for half of a period of about so many steps. Each outage is a
// fault of its own, unless it is shorter than a step.
func flaps(name string, m metric, steps float64, times int) Kind {
	const spread = .1
	return Kind{Name: name, metric: m, length: int(math.Ceil(steps * (1 + spread) * float64(times))), lay: func(s stage) (faults []Fault) {
		period := steps * s.Uniform(1-spread, 1+spread)
		if period < 2 {
			return s.fault(period*float64(times), Partial, flapping(1, period*s.step))
		}
		s.from += period * s.step / 2
		for range times {
			faults = append(faults, s.fault(period/2, Total, steady(1))...)
			s.from += period * s.step
		}
		return faults
	}}
}

// decay worsens evenly for an hour, stays so for 30 steps, and is repaired.
func decay(name string, m metric, size float64) Kind {
	const hour, held = 3600, 30
	return Kind{Name: name, metric: m, length: held, seconds: hour, lay: func(s stage) []Fault {
		faults := s.fault(hour/s.step+held, Total, func(age float64) float64 { return size * min(1, age/hour) })
		faults[0].Grace = hour * m.tolerance / size
		return faults
	}}
}

// bornWith has the fault from the line's first sample.
func bornWith(k Kind) Kind {
	k.fromStart = true
	return k
}

func unreachable(name string, steps float64) Kind {
	return Kind{Name: name, metric: success, fromStart: true, lay: func(s stage) []Fault {
		return s.fault(min(steps, (s.end-s.from)/s.step), Unreachable, steady(1))
	}}
}

// harmless loses under 1% of its probes, on every line.
func harmless(name string, m metric) Kind {
	return Kind{Name: name, metric: m, length: 1000, lay: func(stage) []Fault { return nil }}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
