package detect

import (
	"math"
	"slices"
)

// verdicts joins the p-values of each line's metrics into one.
type verdicts struct {
	p     []float64
	tests []int32
}

func (v *verdicts) resize(lines int) {
	v.p = slices.Grow(v.p[:0], lines)[:lines]
	v.tests = slices.Grow(v.tests[:0], lines)[:lines]
}

func (v *verdicts) reset(line int) { v.p[line], v.tests[line] = 1, 0 }

// add counts a series' verdict, if it has one that stands at the end of a window.
func (v *verdicts) add(line int, s *series, end int64) {
	if s.P > 0 && end <= s.Until && end > s.LastTime {
		v.p[line] = min(v.p[line], s.tell())
		v.tests[line]++
	}
}

// finish applies Bonferroni's bound, which holds however a line's metrics depend on each other.
func (v *verdicts) finish(line int) {
	if v.p[line] = min(1, v.p[line]*float64(v.tests[line])*margin); v.tests[line] == 0 {
		v.p[line] = math.NaN()
	}
}
