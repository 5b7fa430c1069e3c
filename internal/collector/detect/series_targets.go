package detect

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// Targets whose runs are too long for series_runs.go share one series, and take it over from each other.
// That does no harm while all are well. But a good target must not pass for the repair of a faulty one.

const (
	// Labels name a target once their series has been well under them for targetPolls. Those that name a modem's steps are not for so long.
	targetPolls = 4
	// mostTargets is how many of those a series remembers.
	mostTargets = 4
)

// targets are the labels under which a series has lately been well, oldest first. They are not saved.
type targets []stream.Labels

func (t *targets) has(labels stream.Labels) bool { return t != nil && slices.Contains(*t, labels) }

// with leaves t as it is, since copies of a binding share it.
func (t *targets) with(labels stream.Labels) *targets {
	var kept targets
	if t != nil {
		kept = (*t)[max(len(*t)+1-mostTargets, 0):]
	}
	return new(slices.Concat(kept, targets{labels}))
}

// noteTarget is for a series whose source has stopped. It reports whether that has been well, in this run or an earlier one.
func (s *series) noteTarget(o *binding) (isTarget bool) {
	if o.rare().targets.has(o.Source.Rest) {
		return true
	}
	wellUntil := s.Reader.LastTime
	if s.troubled() {
		wellUntil = s.WellAt
	}
	if float32(wellUntil-max(s.Reader.SwitchedAt, o.Began)) < targetPolls*s.Reader.Interval {
		return false
	}
	o.editRare().targets = o.rare().targets.with(o.Source.Rest)
	return true
}

// mayBeOtherTarget reports whether a rival that looks well may only be an earlier target, whose run follows a faulty one's.
func (d *Detector) mayBeOtherTarget(st *Stream, one stream.Sample) bool {
	m, s, o := d.view(st.ref)
	if !s.noteTarget(o) || s.HeldSince == 0 {
		return false
	}
	wasLast := o.Source.Former != nil && o.Source.Former.Rest == st.id.Rest
	return (wasLast || o.rare().targets.has(st.id.Rest)) && s.looksWell(m, one.Value)
}

// looksWell reports whether one value is as the series was before its fault. A total shows nothing by itself.
func (s *series) looksWell(m *metric, value float64) bool {
	if m.role != noRole {
		return m.failure(value) == 0
	}
	b := &s.Baseline
	return !s.Reader.Counter && math.Abs(value-b.Level) < math.Abs(value-b.Last)
}

// splitTarget gives such a rival a series of its own. The fault stays with the old one, so the line is blind until that is seen well or accepted.
func (d *Detector) splitTarget(st *Stream) Outcome {
	_, faulty := d.bound(st.ref)
	began := faulty.Began
	faulty.Source.Former = nil // Or the rival would be given the old series.
	result := d.split(st)
	_, fresh := d.bound(st.ref)
	fresh.Began = began // It is as old as the other, and so no heir to it.
	return result
}
