package detect

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// These serve a collector that has missed samples, and is told of a fault that it has not seen.

// A Poll says when one of a line's metrics had its last sample, and how long usually passes between them.
type Poll struct {
	Last     time.Time
	Interval time.Duration
	// Limited says that the metric is a probe or a link, or has a limit.
	Limited bool
}

// Polls yields those of a line's metrics that have had samples.
func (d *Detector) Polls(line int) iter.Seq[Poll] {
	return func(yield func(Poll) bool) {
		d.Learn()
		for m, s := range d.seriesOf(line) {
			r := &s.Reader
			if r.LastTime != 0 && !yield(Poll{time.Unix(0, r.LastTime), time.Duration(cmp.Or(int64(r.Interval), d.buffer.length)), m.limited()}) {
				return
			}
		}
	}
}

// calmAfter is how many clean samples in a row outweigh earlier bad ones.
const calmAfter = 20

// Calm reports whether a line's recent samples show no sign of a fault.
func (d *Detector) Calm(line int) bool {
	d.Learn()
	for _, s := range d.seriesOf(line) {
		if s.P > 0 && s.P <= suspectAt || slices.ContainsFunc(s.Counts[:], func(c count) bool { return !c.idle() && c.Clean < calmAfter }) {
			return false
		}
	}
	return true
}

// Suspect keeps a line's next levels from being taken for the drift of a long silence.
func (d *Detector) Suspect(line int, now time.Time) {
	d.beforeChange()
	for _, s := range d.seriesOf(line) {
		silent := float64(now.UnixNano()-s.Reader.LastTime) > levelMemory/2*max(float64(d.buffer.length), float64(s.Reader.Interval))
		s.Departed = s.Departed || silent && s.Baseline.Age >= WarmUp
	}
}

// Unreached reports whether a line has a probe or a link that has failed in every sample.
func (d *Detector) Unreached(line int) bool {
	d.Learn()
	for _, s := range d.seriesOf(line) {
		if s.Reach == unreached {
			return true
		}
	}
	return false
}
