package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A series gets two values for one time if a poller sends a table's rows with no label between them, or if two pollers have the same labels.
// Only one of them can be tested. So if they disagree, the line is not called healthy: the other may show a fault.

// doubledMark stands for the labels of such a series' streams, so that their next sample does not clear the mark.
const doubledMark stream.Labels = "doubled"

const whyDoubled = "it has two values at one time: give each row a label of its own, or send finer times"

// Samples are rows of one poll only if they are rowsApart times nearer than the series' samples are on average.
const rowsApart = 8

// noteDoubled takes a sample that has about the time of its series' newest, and another value. Some pollers stamp each row as they read it,
// and the test takes the median of such a train. Pings come in trains too, so that shows rows only where the metric is declared.
func (d *Detector) noteDoubled(r ref, second stream.Sample) {
	m, s, o := d.view(r)
	gap := math.Abs(float64(second.Time - o.Source.Newest.Time))
	stampedRows := (m.due || m.config.Kind == Counter) && rowsApart*gap < float64(s.Reader.Interval)
	if gap > 0 && !stampedRows || s.agrees(m, o, second.Value) {
		return
	}
	poll := max(int64(min(s.Reader.Interval, float32(longestPeriod))), d.buffer.length)
	d.mark(int(o.Line), &Stream{Metric: m.name, Labels: doubledMark}, Doubled, max(second.Time, d.present())+2*poll)
	m.doubled = true
}

// agrees reports whether one verdict serves for both a value and a series' newest sample.
func (s *series) agrees(m *metric, o *binding, value float64) bool {
	newest := o.Source.Newest.Value
	switch {
	case m.role != noRole: // The worse is tested, which judges both, unless it is of an unused port.
		return s.Reach != unreached || m.failure(value) == m.failure(newest)
	case s.Reader.Counter:
		onePoll := o.Source.Slope() * float64(s.Reader.Interval) / 1e9
		return math.Abs(value-newest) <= onePoll/2
	}
	// Each of two rows may move, so they may differ by only half of what one could.
	return s.Baseline.Age >= seeds && !s.apart(m, 2*value-newest, newest)
}

// inTimeOrder sorts a series' samples, and keeps one for each time. The order of arrival changes nothing.
// One that is past a limit is a fault whichever row it is of. Otherwise the row that the baseline is of must be tested, which is the nearest to it.
func (s *series) inTimeOrder(m *metric, group []sample) []sample {
	leveled := !s.Reader.Counter && s.Baseline.Age >= seeds
	slices.SortFunc(group, func(a, b sample) int {
		order := cmp.Compare(a.offset, b.offset)
		if order == 0 && m.limited() && !s.Reader.Counter {
			order = cmp.Compare(m.pastLimit(b.value), m.pastLimit(a.value))
		}
		if order == 0 && leveled {
			order = cmp.Compare(math.Abs(a.value-s.Baseline.Level), math.Abs(b.value-s.Baseline.Level))
		}
		return cmp.Or(order, cmp.Compare(a.value, b.value))
	})
	return slices.CompactFunc(group, func(a, b sample) bool { return a.offset == b.offset })
}

// warnOfDoubles names such a metric once.
func (m *metric) warnOfDoubles(warnings []string) []string {
	if !m.doubled || m.warnedOfDoubles {
		return warnings
	}
	m.warnedOfDoubles = true
	return append(warnings, m.name+" leaves lines blind, since "+whyDoubled)
}
