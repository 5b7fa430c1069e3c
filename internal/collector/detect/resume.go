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
	Metric   string
	Last     time.Time
	Interval time.Duration
	// Counted says that the metric shows a fault only in how many of its samples are bad.
	// Warm says that it has a baseline.
	Counted, Warm bool
}

// Polls yields those of a line's metrics that have had samples.
func (d *Detector) Polls(line int) iter.Seq[Poll] {
	return func(yield func(Poll) bool) {
		d.Learn()
		for m, s := range d.seriesOf(line) {
			r := &s.Reader
			interval := time.Duration(cmp.Or(int64(r.Interval), d.buffer.length))
			if r.LastTime != 0 && !yield(Poll{s.name(m), time.Unix(0, r.LastTime), interval, m.counted(), s.Baseline.Age >= WarmUp}) {
				return
			}
		}
	}
}

// counted reports whether a healthy line has bad samples of a metric now and then: lost probes, errors, or values past a limit.
func (m *metric) counted() bool { return m.limited() && m.allowed() > linkAllowed || m.errors() }

// calmAfter is how many clean samples in a row outweigh earlier bad ones.
const calmAfter = 20

// Calm reports whether a line's recent samples show no sign of a fault.
func (d *Detector) Calm(line int) bool {
	d.Learn()
	for m, s := range d.seriesOf(line) {
		troubled := slices.ContainsFunc(s.Counts[:], func(c count) bool {
			return m.counted() && !c.idle() && c.Clean < calmAfter || c.Clean == 0 && max(c.Steady, c.Bursty) >= episodeEvidence
		})
		if troubled || s.suspect() || s.away(m) || s.Baseline.Rate.suspect() {
			return false
		}
	}
	return true
}

// Unreached reports whether a line has a probe or a link that has failed in every sample. Of siblings, all must have.
func (d *Detector) Unreached(line int) bool {
	d.Learn()
	unused, awake := false, false
	for _, r := range d.index[line].refs {
		switch _, s, o := d.at(r); {
		case o.sibling:
			unused, awake = unused || s.Reach == unreached, awake || s.Reach >= justReached
		case s.Reach == unreached:
			return true
		}
	}
	return unused && !awake
}
