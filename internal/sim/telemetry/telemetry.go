// Package telemetry generates raw metrics for synthetic lines, from physical
// stories that owe nothing to the test that reads them.
//
// Every sample is a function of the seed, the line and the time, so any process
// can generate any window of any line. A line's pollers share its slow changes
// and its bursts, and each has its own noise and gaps. In the stories a window always lasts ten seconds, however long
// it lasts on the clock.
package telemetry

import (
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/sim/world"
)

const (
	windowSeconds = 10
	daySeconds    = 86400
)

// Source describes a population of lines. It is safe for concurrent use.
type Source struct {
	Seed uint64
	// Poller tells apart those who measure the same lines.
	Poller uint64
	// Window is a window's length on the clock.
	Window time.Duration
	// Samples is how often a metric is polled in a window: 1, 2, 5 or 10. Zero means 10.
	Samples int
	// OneMetric gives each line only its technology's first metric, for large fleets.
	OneMetric bool
}

// Sample is one reading. Metric indexes Stories.
type Sample struct {
	Metric int
	Time   time.Time
	Value  float64
}

// FaultKind is what has gone wrong with a line.
type FaultKind uint8

// The kinds of fault.
const (
	Healthy FaultKind = iota
	// Fade worsens the line's first metric by Size times its noise.
	Fade
	// Collapse takes away most of the signal, or multiplies the delay.
	Collapse
	// Loss loses most probes, or floods the line with errors. With OneMetric it is a Collapse.
	Loss
	// Dead is a line that carries nothing, while its poller still reports.
	Dead
	// Silent is a line of which nothing is reported. It should be blind, and not alert.
	Silent
)

// Obvious lists the faults that any engineer would see at a glance.
var Obvious = []FaultKind{Collapse, Loss, Dead}

func (k FaultKind) String() string {
	return [...]string{"healthy", "fade", "collapse", "loss", "dead", "silent"}[k]
}

// Fault is a line's state for one whole window. The zero value is healthy.
type Fault struct {
	Kind FaultKind
	// Size is used by Fade only.
	Size float64
	// Since is the fault's first window. Counters need it, to add up what the fault did to them.
	Since int64
}

// FaultOf returns the physical form of one of a world's faults.
func FaultOf(fault world.Fault) Fault {
	if fault.Shift == 0 {
		return Fault{}
	}
	if fault.Shift >= world.ClearShift {
		return Fault{Kind: Obvious[int(fault.Line)%len(Obvious)]}
	}
	return Fault{Kind: Fade, Size: float64(fault.Shift)}
}

// Config returns the stories' kinds, bad directions and tolerances.
func Config() detect.Config {
	config := detect.Config{Metrics: map[string]detect.MetricConfig{}}
	for _, story := range Stories {
		// A window stands for ten seconds however short it is, so no length of burst is stated.
		config.Metrics[story.Name] = detect.MetricConfig{Kind: story.Kind, Bad: story.Bad, Tolerance: story.Tolerance, Burst: time.Nanosecond}
	}
	return config
}

// Metrics returns a line's metrics, as indexes of Stories. The caller must not change them.
func (s Source) Metrics(line uint32) []int {
	metrics := technologies[mix(s.Seed^0x7ec4, uint64(line))%uint64(len(technologies))]
	if s.OneMetric {
		return metrics[:1]
	}
	return metrics
}

// Append appends what a line's poller delivers for one window.
func (s Source) Append(to []Sample, line uint32, window int64, fault Fault) []Sample {
	if fault.Kind == Loss && s.OneMetric {
		fault.Kind = Collapse
	}
	for i, metric := range s.Metrics(line) {
		if i > 0 && fault.Kind == Fade {
			fault = Fault{}
		}
		to = s.appendMetric(to, line, metric, window, fault)
	}
	return to
}

// appendMetric is Append for one metric.
// The poller misses some polls, repeats some, delivers some out of order, and
// now and then stalls for part of a window.
func (s Source) appendMetric(to []Sample, line uint32, metric int, window int64, fault Fault) []Sample {
	if fault.Kind == Silent {
		return to
	}
	values := Stories[metric].tell(scene{key: mix(mix(s.Seed, uint64(line)), uint64(metric)), poller: s.Poller, window: window, fault: fault})
	n := s.Samples
	if n == 0 {
		n = windowSeconds
	}
	poller := dice(mix(mix(s.Seed^0x9011^s.Poller<<32, uint64(line)), uint64(window)))
	first, polls := len(to), n
	if n > 2 && fault.Kind == Healthy && poller.chance(0.005) {
		polls = 1 + poller.below(n-1)
	}
	start, gap := window*int64(s.Window), int64(s.Window)/int64(n)
	luck := poller.next()
	for i := range polls {
		sample := Sample{metric, time.Unix(0, start+int64(i)*gap+gap/2), values[i*windowSeconds/n]}
		switch roll := luck >> (6 * i) & 63; {
		case roll == 0 && i > 0:
		case roll == 1:
			to = append(to, sample, sample)
		case roll == 2 && len(to) > first:
			to = append(to, to[len(to)-1])
			to[len(to)-2] = sample
		default:
			to = append(to, sample)
		}
	}
	return to
}

// Feed gives a Detector one window of samples. Lines are the ids of its lines, by
// position, and fault gives each one's state; nil means that all are healthy.
func (s Source) Feed(d *detect.Detector, lines []uint32, window int64, fault func(line uint32) Fault) {
	var ids [len(Stories)]detect.MetricID
	var tested [len(Stories)]bool
	for metric, story := range Stories {
		ids[metric], tested[metric] = d.Metric(story.Name)
	}
	samples := make([]Sample, 0, 64)
	for position, line := range lines {
		var state Fault
		if fault != nil {
			state = fault(line)
		}
		samples = s.Append(samples[:0], line, window, state)
		for _, sample := range samples {
			if tested[sample.Metric] {
				d.Observe(position, ids[sample.Metric], sample.Time, sample.Value)
			}
		}
	}
}

// WarmWindows is how many healthy windows Warm replays: enough for obvious faults to be clear.
const WarmWindows = 40

// Warm feeds and closes the healthy windows before first, as if the Detector had been running.
func (s Source) Warm(d *detect.Detector, lines []uint32, first int64) {
	d.Open(first-WarmWindows, 0) // A collector has opened the present window, to which all of these would be late.
	for window := first - WarmWindows; window < first; window++ {
		s.Feed(d, lines, window, nil)
		d.Close(window)
	}
}
