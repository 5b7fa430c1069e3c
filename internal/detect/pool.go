package detect

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat/combin"
)

const (
	// span is how many windows of a sparse series are taken together.
	span = 4
	// A line is rough while its record score is over roughScore. A record fades by a quarter in about 900 windows.
	roughScore = 4.5
	recordFade = 1 - 1.0/3000
	// settled is the age at which a line's record says whether it is calm.
	settled = 96
	// A class's pool has a say from usable scores on, and the only say from ample.
	usable = 256
	ample  = 4096
	// seasoned is the number of windows at which a pool's p-values are still doubled.
	seasoned = 300_000
	// halfLife is how many windows it takes a pool to half forget.
	halfLife = 8192
)

// A poolKey says which of a metric's lines share a pool: it is a set of the bits below.
// With neither class bit, it is the pool of every class.
type poolKey uint8

const (
	keyLow poolKey = 1 << iota
	keySparse
	keyMostlyZero
	keyCalm
	keyRough
	poolKeys = 1 << iota
)

// A pool is the healthy history of lines that behave alike. One line's history
// says nothing about one chance in a billion; thousands of lines' says something.
type pool struct {
	// Levels, Halves and Peaks are the tails of those scores, and Lengths that of episodes' lengths.
	Levels, Halves, Peaks, Lengths tail
	Thirds, Pairs                  histogram
	Sparse                         bool
	Windows                        uint32

	// sticky is, by bin, the chance that a value is followed by another as high.
	// spread is the chance that half a window is that high, given that a third is.
	sticky, spread *table
	ended          int // episodes admitted in this window
}

// advance ends a window. The tails change only here, so the order in which
// lines are tested does not matter to them.
func (p *pool) advance() {
	p.ended = 0
	if p.Windows++; p.Windows%halfLife == 0 {
		for _, h := range []*histogram{&p.Levels.Seen, &p.Halves.Seen, &p.Peaks.Seen, &p.Lengths.Seen, &p.Thirds, &p.Pairs} {
			h.halve()
		}
	}
	p.refresh()
}

func (p *pool) refresh() {
	windows := p.Levels.Seen.Total
	p.Levels.refresh(windows, levelShape)
	p.Lengths.refresh(windows, anyShape)
	if p.Halves.refresh(windows, levelShape) {
		p.spread = ratios(&p.Halves.Seen, &p.Thirds, 4)
	}
	peakShape := anyShape
	if !p.Sparse && windows < seasoned {
		peakShape = burstShape
	}
	if p.Peaks.refresh(windows, peakShape) {
		p.sticky = ratios(&p.Pairs, &p.Peaks.Seen, 32)
	}
}

func (p *pool) learn(l *lesson) {
	p.Levels.add(l.Scores[sustained])
	p.Halves.add(l.Scores[half])
	p.Thirds.add(binOf(l.Scores[third]))
	p.Pairs.add(binOf(l.Scores[pair]))
	p.Peaks.add(l.Scores[peak])
}

// sustained returns the chance that a healthy window sustains a score of z.
//
// Bursts that fill a window can be too rare to have been seen while shorter ones
// are common. So the chance is never taken to be less than that of a shorter
// burst which then goes on, for as many values as this window has.
func (p *pool) sustained(z, youth float32, w *view, sparse bool) float64 {
	chance := min(p.Levels.chance(z/youth), p.Peaks.chance(z/youth))
	switch {
	case chance > 0.01:
		return chance
	case sparse:
		return max(chance, p.run(z/youth, span, span))
	}
	burst := func(z float32) float64 {
		count := w.reaching(z)
		return max(p.run(z/youth, count, len(w.values)), p.flood(z/youth, count, w))
	}
	return max(chance, min(burst(z), burst(z/2)))
}

// run returns the chance that count of n values reach z, if each follows the
// one before as often as pairs have followed single values.
func (p *pool) run(z float32, count, n int) float64 {
	count = max(count, 1)
	ways := max(0, combin.LogGeneralizedBinomial(float64(n), float64(count))-math.Log(float64(n)))
	return p.Peaks.chance(z) * math.Exp(min(ways+float64(count-1)*math.Log(p.sticky.at(z)), 0))
}

// flood is run for bursts that are hidden among more common, single spikes. It
// goes on from half a window at the rate at which a third has led to a half. A
// rate under a tenth is that of independent spikes, for which it keeps falling.
func (p *pool) flood(z float32, count int, w *view) float64 {
	few, many := w.depths()
	rate := p.spread.at(z)
	return p.Halves.chance(z) * math.Pow(rate*min(1, 10*rate), float64(max(count-many, 0))/float64(max(many-few, 1)))
}

// test joins up to three views of a window by a weighted Bonferroni bound: the
// level that it sustained, its single value if it is sparse, and how long it has
// been high. The last catches a lasting fault among large but passing noise.
func (p *pool) test(f *finding, w *view, s *series, t *track) float64 {
	youth := s.youth()
	chance, single := p.sustained(f.Scores[sustained], youth, w, s.sparse())/0.9, &p.Levels
	if s.sparse() {
		single = &p.Peaks
		chance = min(chance*9, p.Peaks.chance(f.own(s)/youth)/0.8)
	}
	if length := t.Episode.Length; length >= brief {
		// The first window may be a partial one, so it counts towards the length only.
		least := min(f.own(s), slices.Min(t.Recent[:min(int(length)-1, seeds)])) / youth
		if first := p.Lengths.chance(lengthScore(1)); least >= farScore {
			lasting := p.Lengths.chance(lengthScore(length+1)) / first
			chance = min(chance, min(first, single.chance(least))*lasting/0.1)
		}
	}
	// The less a pool has seen, the likelier it is to have missed a rare kind of noise.
	return min(chance*min(1+seasoned/(p.Levels.fitted+1), 8), 1)
}

// lengthScore puts an episode's length on the scale of scores, where a
// geometric law of lengths has a Gaussian tail.
func lengthScore(length uint16) float32 { return 2 * float32(math.Sqrt(float64(length))) }

// A poolSet is the pools that one track is tested against and teaches.
type poolSet struct {
	all   *pool
	class *pool // nil while the line is too young to have one
	rough bool
}

func (m *metric) poolsFor(side side, s *series, t *track) poolSet {
	key := keyLow * poolKey(side)
	if s.sparse() {
		key |= keySparse
	}
	if s.mostlyZero() {
		key |= keyMostlyZero
	}
	set := poolSet{all: m.pool(key), rough: t.Record > roughScore}
	if s.mostlyZero() { // Its first events may be of any size.
		set.rough = !s.Events.known()
	}
	switch {
	case set.rough && (s.Age >= 2*WarmUp || s.mostlyZero()):
		set.class = m.pool(key | keyRough)
	case s.Age >= settled:
		set.class = m.pool(key | keyCalm)
	}
	return set
}

func (ps *poolSet) test(f *finding, w *view, s *series, t *track) float64 {
	switch {
	case f.own(s) < 1:
		return 1
	case ps.class == nil || ps.class.Levels.fitted < usable:
		return ps.all.test(f, w, s, t)
	case ps.class.Levels.fitted >= ample:
		return ps.class.test(f, w, s, t)
	case ps.rough:
		return max(ps.all.test(f, w, s, t), ps.class.test(f, w, s, t))
	}
	return min(ps.all.test(f, w, s, t), ps.class.test(f, w, s, t))
}

// admit reports whether an episode that has just ended may teach. Many at once
// have one cause, and a storm must not leave the pools deaf.
func (ps *poolSet) admit() bool {
	if p := ps.all; float64(p.ended) > 4+4*p.Lengths.Seen.Total/float64(min(p.Windows, halfLife)+1) {
		return false
	}
	ps.all.ended++
	return true
}

func (ps *poolSet) learn(l *lesson) {
	ps.all.learn(l)
	if ps.class != nil {
		ps.class.learn(l)
	}
}

func (ps *poolSet) learnLength(length uint16) {
	ps.all.Lengths.add(lengthScore(length))
	if ps.class != nil {
		ps.class.Lengths.add(lengthScore(length))
	}
}
