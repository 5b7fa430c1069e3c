package detect

import (
	"math"
	"slices"
)

// A verdict joins the p-values of one line's metrics.
type verdict struct {
	p     float64
	tests int32
	// unknown says that a metric which may show a fault has no verdict: it was alerting and has stopped, or has never worked.
	unknown bool
	// waking says that the line has just answered for the first time, so its baselines are those of a dead line.
	waking bool

	metric          MetricID // with the least p-value
	value, expected float64
}

// verdicts holds one window's, by line.
type verdicts struct {
	p     []float64
	lines []verdict
}

func (v *verdicts) resize(lines int) {
	v.p = slices.Grow(v.p[:0], lines)[:lines]
	v.lines = slices.Grow(v.lines[:0], lines)[:lines]
}

func (v *verdicts) reset(line int) { v.lines[line] = verdict{p: 1} }

// add counts a series' verdict, if it has one that stands at the end of a window.
func (v *verdicts) add(line int, id MetricID, m *metric, s *series, end int64) {
	to := &v.lines[line]
	current := end <= s.Until && end > s.Reader.LastTime
	if current && m.role != noRole {
		to.unknown = to.unknown || s.Reach == unreached
		to.waking = to.waking || s.Reach == justReached && !s.Told
	}
	if !current || s.P == 0 {
		to.unknown = to.unknown || s.HeldSince != 0
		return
	}
	if p := s.tell(); p < to.p {
		to.p, to.metric, to.value, to.expected = p, id, s.Value, s.Expected
	}
	to.tests++
}

// finish applies Bonferroni's bound, which holds however a line's metrics depend on each other.
// A line with a metric that is unknown may alert, but is never called healthy.
func (v *verdicts) finish(line int) {
	of := &v.lines[line]
	if v.p[line] = min(1, of.p*float64(of.tests)); of.tests == 0 || of.waking || of.unknown && v.p[line] > alertAt {
		v.p[line] = math.NaN()
	}
}
