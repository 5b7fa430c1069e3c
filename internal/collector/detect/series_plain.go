package detect

import (
	"math"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// Nearly every sample is plain: the next number of a series' known source, for the window that is filling.
// It may be delayed, so that a collector whose feed has fallen behind has no more work for that.
// None of the rules of series_intake.go has anything to decide for it, so it goes straight to its window.

// takesPlain reports whether a metric's samples are tested as they come.
func (m *metric) takesPlain() bool {
	rewritten := m.config.NoReading != nil || m.openScale || m.total >= 0 || m.config.Measures == profile.Cause
	return !rewritten && !m.config.OnChange && m.config.MaxAge == 0
}

// readsLabels reports whether a stream's labels say more than which series it is of.
func (o *oddities) readsLabels() bool { return o.state != nil || o.result || len(o.carried) > 0 }

// TakePlain is Take for a fresh number with a time in Unix nanoseconds, whose stream has been given to Take since the lines last changed.
// It reports whether the sample was Taken or Delayed, which Missed tells apart. If not, it has done nothing, and the caller must call Take.
func (d *Detector) TakePlain(st *Stream, at int64, v float64) (taken bool) {
	located := st.generation == d.generation && st.refusal == Taken
	if !located || st.odd != nil && st.odd.readsLabels() || st.Sum != nil {
		return false
	}
	if sinceFed := at - st.fedAt; sinceFed <= 0 || sinceFed >= int64(overloadedGap) {
		return false
	}
	m, o := d.bound(st.ref)
	if !m.plain || !(math.Abs(v) <= MaxValue) || !d.buffer.fills(at) && !d.buffer.fillsLate(at) {
		return false
	}
	if !o.Claimed || o.Source.Identity != st.id || at <= o.Source.Newest.Time {
		return false
	}
	one := stream.Sample{Time: at, Value: v}
	if soon := 2*float32(at-o.Source.Newest.Time) < m.slowest; soon && o.mayBeDoubled(m, one) {
		return false
	}
	d.buffer.put(MetricID(st.ref.metric), d.buffer.sampleAt(uint32(st.ref.slot), at, v))
	o.note(one, at)
	st.fedAt = at
	if len(d.marks) > 0 {
		d.unmark(int(o.Line), st)
	}
	return true
}

// Missed reports whether the window of a time in Unix nanoseconds has closed.
func (d *Detector) Missed(at int64) bool { return at/d.buffer.length <= d.buffer.closed }
