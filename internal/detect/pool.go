package detect

import (
	"math"
	"slices"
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
	Scores, Peaks, Lengths tail
	Pairs                  histogram
	Windows                uint32

	ended int // episodes admitted in this window
}

// advance starts a window. The tails change only here, so the order in which
// lines are tested does not matter to them.
func (p *pool) advance() {
	p.ended = 0
	if p.Windows++; p.Windows%halfLife == 0 {
		for _, h := range []*histogram{&p.Scores.Seen, &p.Peaks.Seen, &p.Lengths.Seen, &p.Pairs} {
			h.halve()
		}
	}
	p.Scores.refresh(p.Scores.Seen.Total)
	if p.Peaks.refresh(p.Scores.Seen.Total) {
		p.Peaks.fitStickiness(&p.Pairs)
	}
	p.Lengths.refresh(p.Scores.Seen.Total)
}

// sustained returns the chance that a healthy window sustains a score of z.
//
// Bursts that fill a window can be too rare to have been seen while shorter ones
// are common. So the chance is never taken to be less than that of one value so
// high, followed by as many more as this window has.
func (p *pool) sustained(z, youth float32, w *view, sparse bool) float64 {
	chance := min(p.Scores.chance(z/youth), p.Peaks.chance(z/youth))
	if chance > 0.01 {
		return chance
	}
	if sparse {
		return max(chance, p.Peaks.run(z/youth, span, span))
	}
	n := len(w.values)
	burst := p.Peaks.run(z/youth, w.reaching(z), n)
	return max(chance, min(burst, p.Peaks.run(z/youth/2, w.reaching(z/2), n)))
}

// test joins up to three views of a window by a weighted Bonferroni bound: the
// level that it sustained, its single value if it is sparse, and how long it has
// been high. The last catches a lasting fault among large but passing noise.
func (p *pool) test(f *finding, w *view, s *series, t *track) float64 {
	youth := s.youth()
	chance, single := p.sustained(f.Score, youth, w, s.sparse())/0.9, &p.Scores
	if s.sparse() {
		single = &p.Peaks
		chance = min(chance*9, p.Peaks.chance(f.Peak/youth)/0.8)
	}
	if length := t.Episode.Length; f.own(s)/youth >= farScore && length >= brief {
		first := p.Lengths.chance(lengthScore(1))
		lasting := p.Lengths.chance(lengthScore(length+1)) / first
		// The first window may be a partial one, so it counts towards the length only.
		least := min(f.own(s), slices.Min(t.Recent[:min(int(length)-1, seeds)]))
		chance = min(chance, min(first, single.chance(least/youth))*lasting/0.1)
	}
	return min(chance, 1)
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
	switch {
	case set.rough && s.Age >= 2*WarmUp:
		set.class = m.pool(key | keyRough)
	case s.Age >= settled:
		set.class = m.pool(key | keyCalm)
	}
	return set
}

func (ps *poolSet) test(f *finding, w *view, s *series, t *track) float64 {
	switch {
	case f.Score < 1 && (f.Peak < 1 || !s.sparse()):
		return 1
	case ps.class == nil || ps.class.Scores.fitted < usable:
		return ps.all.test(f, w, s, t)
	case ps.class.Scores.fitted >= ample:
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

func (ps *poolSet) each(do func(*pool)) {
	do(ps.all)
	if ps.class != nil {
		do(ps.class)
	}
}

func (ps *poolSet) learn(l lesson) {
	score, peak, pair := binOf(l.Score), binOf(l.Peak), binOf(l.Pair)
	ps.each(func(p *pool) {
		p.Scores.add(score)
		p.Peaks.add(peak)
		p.Pairs.add(pair)
	})
}

func (ps *poolSet) learnLength(length uint16) {
	ps.each(func(p *pool) { p.Lengths.add(binOf(lengthScore(length))) })
}
