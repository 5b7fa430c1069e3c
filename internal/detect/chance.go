package detect

import (
	"math"

	"gonum.org/v1/gonum/stat/combin"
)

// The shares of the chance of a false alarm that each view of a window may spend.
const (
	levelShare, floorShare = 0.45, 0.5 // with several values a window
	singleShare, spanShare = 0.85, 0.1 // for a sparse series
	lastingShare           = 0.05
)

// test joins three views of a window by a weighted Bonferroni bound. Two are of
// its values, and the last is how long it has been high, which catches a lasting
// fault among large but passing noise.
func (p *pool) test(f *finding, w *view, s *series, t *track) float64 {
	youth := s.youth()
	var chance float64
	if s.sparse() {
		chance = min(p.alone(f.own(s)/youth, s)/singleShare, p.spanned(f.Scores[sustained]/youth)/spanShare)
	} else {
		chance = min(p.level(f.Scores[sustained], youth, w)/levelShare, p.floor(f.Floor, youth, w)/floorShare)
	}
	if e, kept := &t.Episode, t.Episode.kept(f.own(s))/youth; e.Length >= brief && kept >= s.far() && !e.dwarfs(f.own(s)) {
		chance = min(chance, p.lasting(kept, e, f, s)/lastingShare)
	}
	return min(chance, 1)
}

// alone returns the chance that one window of a sparse series scores z. Two samples
// seldom get far together, which leaves little to fit, but no more often than one does.
func (p *pool) alone(z float32, s *series) float64 {
	chance := p.Peaks.seasonedChance(z)
	if s.Samples > 1.5 && p.Singles.fitted > p.Peaks.fitted/4 {
		one := p.Singles.seasonedChance(z)
		chance = max(min(chance, one), one*one/4)
	}
	return chance
}

// spanned returns the chance that a sparse series' last few windows all score z.
func (p *pool) spanned(z float32) float64 {
	return max(min(p.Levels.seasonedChance(z), p.Peaks.seasonedChance(z)), p.run(z, span, span))
}

// lasting returns the chance of an episode that keeps to z, and is as long as e is with f.
// Values that are much alike, or read from a cache, last without being any rarer.
func (p *pool) lasting(z float32, e *episode, f *finding, s *series) float64 {
	start, length := p.Levels.seasonedChance(z), float64(e.Length)+1
	if p.Sparse {
		start = p.common.seasonedChance(z)
	}
	prior := math.Pow(p.sticky.at(z), float64(s.Samples))
	if s.eventful() { // Each of its events is an episode, so the lengths say it all.
		prior = 0
	}
	goesOn := p.Lengths.chance(length, prior)
	if modest(min(f.level-e.Origin, float64(z)*f.scale), e.Origin) {
		goesOn = max(goesOn, p.Lengths.lingering(length))
	}
	if s.rareErrors() {
		// One event scores too little to look rare, and the baseline says how common they have been of late.
		start = min(start, 2*(p.Peaks.Seen.events()+2)/(p.Levels.fitted+1))
		if rate := min(e.Origin/f.scale, 1); rate > 0 {
			goesOn = max(goesOn, math.Pow(rate, length-1))
		}
	}
	return start * goesOn
}

// seasonedChance is chance with a margin for rare scores. The less a pool has
// seen, the likelier it is to have missed a rare kind of noise.
func (t *fit) seasonedChance(z float32) float64 {
	chance, seen := t.chance(z), t.fitted+1
	return chance + min(chance, 1/seen)*min(seasoned/seen, 7)
}

// level returns the chance that most values of a healthy window reach a score of z.
func (p *pool) level(z, youth float32, w *view) float64 {
	chance := min(p.Levels.seasonedChance(z/youth), p.Peaks.seasonedChance(z/youth))
	if chance > 0.01 {
		return chance
	}
	return max(chance, min(p.burst(z/youth, w.reaching(z), w), p.burst(z/youth/2, w.reaching(z/2), w)))
}

// floor returns the chance that all of them reach a score. On counts and skewed
// noise, that is far rarer than that most do.
func (p *pool) floor(floor roughScore, youth float32, w *view) float64 {
	z := floor.score() / youth
	if z < farScore || p.Floors.fitted < p.Levels.fitted/4 {
		return 1
	}
	return max(p.Floors.seasonedChance(z), p.burst(z, len(w.values), w))
}

// burst returns the chance that a burst lifts count of a window's values to z.
//
// Bursts that fill a window can be too rare to have been seen while shorter ones
// are common. So a chance is never taken to be less than that of a shorter burst
// which then goes on.
func (p *pool) burst(z float32, count int, w *view) float64 {
	return max(p.run(z, count, len(w.values)), p.flood(z, count, w))
}

// run returns the chance that count of n values reach z, if each follows the
// one before as often as pairs have followed single values.
func (p *pool) run(z float32, count, n int) float64 {
	count = max(count, 1)
	ways := max(0, combin.LogGeneralizedBinomial(float64(n), float64(count))-math.Log(float64(n)))
	return p.common.chance(z) * math.Exp(min(ways+float64(count-1)*math.Log(p.sticky.at(z)), 0))
}

// flood is run for bursts that are hidden among more common, single spikes, which
// seldom make long runs. It goes on from a run of a third of a window, at the rate
// at which those have gone on to half.
func (p *pool) flood(z float32, count int, w *view) float64 {
	few, many := w.depths()
	steps, ways := float64(max(many-few, 1)), float64(len(w.values)-count+1)
	first, later := p.rates(z, steps)
	return p.thirds.chance(z) * ways *
		math.Pow(first, float64(max(min(count, many)-few, 0))/steps) * math.Pow(later, float64(max(count-many, 0))/steps)
}

// rates returns the chance that a run of a third of a window goes on for the steps
// that make it half, and the chance that a longer one goes on for as many again.
//
// The sign of hidden bursts is that runs get stickier as they get longer. Few
// runs reach a far score, so it is looked for at lower ones too.
func (p *pool) rates(z float32, steps float64) (first, later float64) {
	most := p.spread.at(z)
	first = min(most, math.Pow(stickier*p.sticky.at(z), steps))
	for _, at := range [...]float32{z, z / 1.7, z / 3} {
		seen := p.spreadSeen.at(at)
		if seen == 0 {
			continue
		}
		if rise := seen / math.Pow(2*p.sticky.at(at), steps); rise > 1 {
			first = max(first, min(most, 3*seen))
			later = max(later, min(first*math.Sqrt(rise), 0.4))
		}
	}
	if p.wandering {
		first, later = most, max(later, wanderingRun)
	}
	return first, max(first, later)
}

// novelty returns the least chance of an excursion to z that is still brief. Until
// a pool has seen enough windows to have met any common kind of spike, a large
// one is little more than the first of its kind.
func (p *pool) novelty(z float32) float64 {
	seen, enough := p.Levels.fitted+1, 48.0
	if p.Sparse {
		enough = 500
	}
	if seen > 8*enough {
		return 0
	}
	return math.Pow(float64(max(z/calmScore, 1)), -seen*seen/(enough*enough)) / seen
}
