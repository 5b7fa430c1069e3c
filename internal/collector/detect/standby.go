package detect

import (
	"math"
	"time"
)

// These serve a collector that has two series for one metric of a line, and tests only one.

// NoteUntested says that a metric had a sample which could not be tested. If its own samples have stopped, its line is then not called healthy.
func (d *Detector) NoteUntested(line int, id MetricID, t time.Time) {
	if all := d.metrics[id].series; line < len(all) {
		s := &all[line]
		s.untestedUntil = max(s.untestedUntil, t.UnixNano()+2*(int64(min(s.Reader.Interval, float32(longestPeriod)))+d.buffer.length))
	}
}

// UnnamedLast returns the last value of a series that was saved in version 2. Its collector did not note which of a line's series that was.
func (d *Detector) UnnamedLast(line int, id MetricID) (_ float64, unnamed bool) {
	if m := d.metrics[id]; m.unnamed && line < len(m.series) && m.series[line].Reader.LastTime != 0 {
		return m.series[line].Reader.LastValue, true
	}
	return 0, false
}

// Admits reports whether another series, with this value and mean, can stand in for one that has stopped without ending a fault or raising one.
// A counter can, whatever its total, since only its rate is tested. But one that has not moved may be stuck, and ends no fault.
// Any series can once the line has been accepted without the first.
func (d *Detector) Admits(line int, id MetricID, v, mean float64, moved bool) bool {
	m := d.metrics[id]
	if line >= len(m.series) {
		return false
	}
	switch s := &m.series[line]; {
	case s.Retired || s.Reader.Counter && (moved || s.HeldSince == 0):
		return true
	case s.HeldSince != 0 || s.faulty() || m.limited() && m.pastLimit(v) >= cleanShare:
		return false
	case len(m.sides) == 0 || s.Baseline.Age < seeds:
		return true
	default:
		y := s.lastReference(m)
		reach := max(y.bound, min(y.tolerance[high], y.tolerance[low]))
		return math.Abs(v-y.anchor) <= reach && math.Abs(mean-y.anchor) <= reach/2
	}
}

// AwaitProbe reports whether a value is a probe's answer. That must not take the place of an overdue sample, which may be a loss that
// waited for its timeout. The last verdict then stands for one more poll.
func (d *Detector) AwaitProbe(line int, id MetricID, v float64) bool {
	m := d.metrics[id]
	if m.liveness != proves || m.failure(v) >= cleanShare || line >= len(m.series) {
		return false
	}
	d.Learn()
	s := &m.series[line]
	if until := s.Reader.LastTime + int64(2.5*min(s.Reader.Interval, float32(longestPeriod))); until > s.Until {
		s.Until, d.forecast.voided = until, append(d.forecast.voided, line)
	}
	return true
}

// Alerting reports whether a line's metric is alerting, or has yet to be found back.
func (d *Detector) Alerting(line int, id MetricID) bool {
	all := d.metrics[id].series
	return line < len(all) && all[line].HeldSince != 0
}

// IsProbe reports whether a metric is a probe's success or loss.
func (d *Detector) IsProbe(id MetricID) bool { return d.metrics[id].liveness == proves }

// Fails reports whether a value is that of a probe which was wholly lost.
func (d *Detector) Fails(id MetricID, v float64) bool { return d.metrics[id].failure(v) == 1 }

// IsLink reports whether a metric is the state of a link.
func (d *Detector) IsLink(id MetricID) bool { return d.metrics[id].role == linkState }

// Switch says that a metric's next sample is of another series, which does not read like the last.
func (d *Detector) Switch(line int, id MetricID, admitted bool) {
	d.beforeChange()
	if all := d.metrics[id].series; line < len(all) {
		s := &all[line]
		if s.Reader.Fell = s.Reader.Counter; admitted && s.Retired { // The step between two totals is no rate.
			s.forgetBaseline()
		}
	}
}
