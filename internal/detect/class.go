package detect

const (
	// A line is rough while its record score is over roughAt. A record fades by a quarter in about 900 windows.
	roughAt    = 4.5
	recordFade = 1 - 1.0/3000
	// settled is the age at which a line's record says whether it is calm.
	settled = 96
	// usable is how many windows a class's pool needs to have a say.
	usable = 256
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
	keyClass = keyCalm | keyRough
)

// family returns the bits that say how a series is scored.
func (s *series) family() (key poolKey) {
	if s.sparse() {
		key |= keySparse
	}
	if s.mostlyZero() {
		key |= keyMostlyZero
	}
	return key
}

// noteRecord counts a healthy score once the next is clearly lower. A line that changed
// class sooner would take the rest of its run along, and calm lines' runs would look short.
func (t *track) noteRecord(z, next float32) {
	if t.Record *= recordFade; next < 0.9*z {
		t.Record = max(t.Record, z)
	}
}

// A poolSet is the pools that one track is tested against and teaches.
type poolSet struct {
	all   *pool
	class *pool // nil while the line is too young to have one
}

func (m *metric) poolsFor(side side, s *series, t *track) poolSet {
	key := keyLow*poolKey(side) | s.family()
	set, rough := poolSet{all: m.pool(key)}, t.Record > roughAt
	if s.mostlyZero() { // Its first events may be of any size.
		rough = !s.Events.known()
	}
	switch {
	case rough && (s.Age >= 2*WarmUp || s.mostlyZero()):
		set.class = m.pool(key | keyRough)
	case s.Age >= settled:
		set.class = m.pool(key | keyCalm)
	}
	return set
}

// compare finds out whether a class reaches any score three times more or less
// often than all lines do. If not, the class is only a smaller sample of them.
func (p *pool) compare(all *pool) {
	p.lighter, p.heavier = false, false
	if p.Levels.Seen.Total < usable {
		return
	}
	share := p.Levels.Seen.Total / all.Levels.Seen.Total
	for _, pair := range [][2]*tail{{&p.Levels, &all.Levels}, {&p.Peaks, &all.Peaks}} {
		own, everyones := pair[0].Seen.atLeast(), pair[1].Seen.atLeast()
		for bin := binOf(calmScore); bin < bins && everyones[bin] > 0; bin++ {
			expected := share * everyones[bin]
			p.lighter = p.lighter || expected >= 16 && own[bin] < expected/3
			p.heavier = p.heavier || own[bin] >= 4 && own[bin] > 3*expected
		}
	}
}

// distinct reports whether a class's pool has a say. Only then is it fitted.
func (p *pool) distinct() bool { return p.lighter || p.heavier }

func (ps *poolSet) test(f *finding, w *view, s *series, t *track) float64 {
	chance := ps.all.test(f, w, s, t)
	if class := ps.class; class != nil && class.distinct() {
		// At worst, every far score in the pool of all lines came from this class.
		own := min(class.test(f, w, s, t), chance*ps.all.Levels.fitted/class.Levels.fitted)
		if class.lighter || own > chance {
			chance = min(own, 1)
		}
	}
	if t.Episode.Length < brief {
		return max(chance, ps.all.novelty(f.own(s)))
	}
	return chance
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
	if do(ps.all); ps.class != nil {
		do(ps.class)
	}
}

func (ps *poolSet) learn(l *lesson) { ps.each(func(p *pool) { p.learn(l) }) }
