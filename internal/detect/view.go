package detect

import "slices"

// A view is one window's values as one track sees them.
type view struct {
	*reading
	sign       float64 // -1 mirrors the low side
	level      float64 // the baseline's
	perScale   float64
	zeroWeight float64
}

// sustained returns the level that most of the window reached: the mean of the
// values ranked from about 10% to 40% up from the best. A fault moves them
// all, while spikes in up to 60% of the samples move none. For counts that are
// mostly zero it takes the ranks just under the median, so that most is enough.
func (w *view) sustained(mostlyZero bool) float64 {
	n := len(w.sorted)
	from, to := n/8, n*2/5
	if mostlyZero {
		from, to = n*3/10, n/2
	}
	to = max(to, from+1)
	if w.sign < 0 {
		from, to = n-to, n-from
	}
	sum := 0.0
	for _, v := range w.sorted[from:to] {
		sum += v
	}
	return w.sign * sum / float64(to-from)
}

// score returns how many scales a mirrored value is worse than the baseline.
func (w *view) score(x float64) float32 {
	z := (x - w.level) * w.perScale
	if x == 0 {
		z *= w.zeroWeight
	}
	return float32(max(-maxScore, min(z, maxScore)))
}

// depths returns the lengths of the runs that the third and half scores stand for.
func (w *view) depths() (third, half int) {
	half = (len(w.sorted) + 1) / 2
	return max(half-max(len(w.sorted)/5, 1), 1), half
}

// worst returns the score of the i-th worst value, counting from 1.
func (w *view) worst(i int) float32 {
	if w.sign < 0 {
		return w.score(-w.sorted[i-1])
	}
	return w.score(w.sorted[len(w.sorted)-i])
}

// rank fills in the scores that describe the window's spikes and bursts.
func (w *view) rank(l *lesson) {
	few, many := w.depths()
	r := runs{least: w.spare, length: 1}
	for i, v := range w.values {
		r.least[i] = w.sign * v
	}
	l.Scores[peak] = w.worst(1)
	l.Scores[pair], l.Scores[third] = l.Scores[peak], l.Scores[peak]
	if len(w.values) > 1 {
		l.Scores[pair] = w.score(r.best(2))
	}
	if few > 1 {
		l.Scores[third] = w.score(r.best(few))
	}
	l.Scores[half] = w.score(r.best(many))
}

// runs holds the least value of each run of one length.
type runs struct {
	least  []float64
	length int
}

// best lengthens the runs, if they are shorter, and returns the most that any of them keeps to.
func (r *runs) best(length int) float64 {
	for r.length < length {
		step := min(r.length, length-r.length)
		for i, v := range r.least[step:] {
			r.least[i] = min(r.least[i], v)
		}
		r.least, r.length = r.least[:len(r.least)-step], r.length+step
	}
	return slices.Max(r.least)
}

// reaching counts the values that score z or more.
func (w *view) reaching(z float32) int {
	count := 0
	for _, v := range w.values {
		if w.score(w.sign*v) >= z {
			count++
		}
	}
	return count
}
