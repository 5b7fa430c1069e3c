package drill

import (
	"math"
	"slices"
)

// Alarming is the p-value that a fault must reach.
const Alarming = 1e-9

// Levels are the values of t at which healthy windows with p <= t are counted.
var Levels = [...]float64{1e-3, 1e-5, 1e-7, Alarming}

// A Null gives the chance that a healthy line, polled every so many seconds,
// loses at least so many of so many probes. It is all that the ideal test knows of loss.
type Null func(lost, tries, poll int) float64

// A Finding is what became of one marked fault. Delays are in seconds, from the
// onset to a window's close, and are infinite for never.
type Finding struct {
	Line         int
	Delay, Ideal float64
}

// Findable reports whether the ideal test found the fault while it lasted.
func (f Finding) Findable() bool { return !math.IsInf(f.Ideal, 1) }

// Timely reports whether the fault was found within twice the ideal delay, plus one window.
func (f Finding) Timely() bool { return f.Findable() && f.Delay <= 2*f.Ideal+Window }

// Marks count windows in which a line was polled.
type Marks struct {
	// Findings are in the same order in every setting.
	Findings []Finding
	// Held of the Later windows of faults that were found stayed alarming.
	Held, Later int
	// Lingering windows were alarming after a repair, and Overdue ones for longer than is allowed:
	// two windows after a total fault, and after a partial one twice the time that it took to find.
	Lingering, Overdue int
	// Verdicts were given on lines that had never answered.
	Verdicts int
	// Healthy windows have a verdict and come before a line's first fault. Below counts those at or under each level.
	Healthy int
	Below   [len(Levels)]int
}

// Mark judges a test. Its p gives a line's p-value in a window counted from Start, or NaN for no verdict.
func (d Drill) Mark(p func(line, window int) float64, null Null) (m Marks) {
	for index := range d.Lines {
		line := d.Line(index)
		k := marker{&m, d, null, index, func(window int) float64 { return p(index, window) }}
		k.healthy(line.before(0, 0))
		for i, fault := range line.Faults {
			if line.Marked {
				k.fault(fault, line.between(fault.From, fault.To), line.before(i+1, fault.To))
			}
		}
	}
	return m
}

func (l Line) between(from, to float64) []Sample {
	at := func(second float64) int {
		i, _ := slices.BinarySearchFunc(l.Samples, second, func(s Sample, t float64) int { return int(math.Floor(float64(s.Second) - t)) })
		return i
	}
	return l.Samples[at(from):at(max(from, to))]
}

// before returns the samples from a second until the window in which a fault begins.
func (l Line) before(fault int, from float64) []Sample {
	if fault == len(l.Faults) {
		return l.between(from, math.MaxInt32)
	}
	return l.between(from, Window*math.Floor(l.Faults[fault].From/Window))
}

// windowsOf returns the windows that have any of the samples.
func windowsOf(samples []Sample) (windows []int) {
	for _, s := range samples {
		windows = append(windows, s.Second/Window)
	}
	return slices.Compact(windows)
}

func closeOf(window int) float64 { return float64(Window * (window + 1)) }

// A marker marks one line.
type marker struct {
	*Marks
	drill Drill
	null  Null
	line  int
	p     func(window int) float64
}

func (k marker) alarming(window int) bool { return k.p(window) <= Alarming }

func (k marker) healthy(samples []Sample) {
	for _, window := range windowsOf(samples) {
		k.Healthy += int(oneIf(!math.IsNaN(k.p(window))))
		for i, level := range Levels {
			k.Below[i] += int(oneIf(k.p(window) <= level))
		}
	}
}

func (k marker) fault(f Fault, during, after []Sample) {
	if f.Course == Unreachable {
		for _, window := range windowsOf(during) {
			k.Verdicts += int(oneIf(closeOf(window) <= f.To && !math.IsNaN(k.p(window))))
		}
		k.repair(after, 0)
		return
	}
	onset := f.From + f.Grace
	finding := Finding{Line: k.line, Delay: math.Inf(1), Ideal: k.ideal(during, onset) - onset}
	// A brief fault may be found in the window after its last.
	windows := windowsOf(slices.Concat(during, after[:min(len(after), Window/k.drill.Poll)]))
	windows = slices.DeleteFunc(windows, func(window int) bool { return closeOf(window) <= onset })
	if found := slices.IndexFunc(windows, k.alarming); found >= 0 {
		finding.Delay = closeOf(windows[found]) - onset
		for _, window := range windows[found+1:] {
			if closeOf(window) <= f.To {
				k.Later++
				k.Held += int(oneIf(k.alarming(window)))
			}
		}
	}
	k.Findings = append(k.Findings, finding)
	allowed := 2.0 * Window
	if f.Course == Partial && !math.IsInf(finding.Delay, 1) {
		allowed = max(allowed, 2*finding.Delay)
	}
	k.repair(after, allowed)
}

// repair allows an alert in windows that begin within so many seconds of the first healthy sample.
func (k marker) repair(after []Sample, allowed float64) {
	for _, window := range windowsOf(after) {
		switch {
		case !k.alarming(window):
		case allowed > 0 && float64(Window*window) < float64(after[0].Second)+allowed:
			k.Lingering++
		default:
			k.Overdue++
		}
	}
}

// ideal returns the first close after the onset at which a test that knows when
// the fault began, and the healthy noise or the null, finds it.
func (k marker) ideal(during []Sample, onset float64) float64 {
	var sum reading
	for i, s := range during {
		sum.Lost, sum.Tries, sum.seen, sum.expected = sum.Lost+s.Lost, sum.Tries+s.Tries, sum.seen+s.seen, sum.expected+s.expected
		window := s.Second / Window
		if float64(s.Second) < onset || i+1 < len(during) && during[i+1].Second/Window == window {
			continue
		}
		if tail := k.drill.Kind.metric.ideal; tail != nil && tail(sum.seen, sum.expected) <= Alarming ||
			tail == nil && k.null(sum.Lost, sum.Tries, k.drill.Poll) <= Alarming {
			return closeOf(window)
		}
	}
	return math.Inf(1)
}
