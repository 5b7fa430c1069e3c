package fdr

// Coarse is a p-value in one byte. Its levels are an eighth of an octave apart, and end exactly on [Strong].
// One more, beyond that, keeps a [Flagrant] p-value flagrant.
type Coarse uint8

// Flagrant is p = 2^-60, about 1e-18. It alerts no sooner than Strong, but says more of a collector that is alone with it.
const Flagrant P = 60 << mantissaBits

// ManyOutliers is how many a report lists before its bytes matter more than the last eighth of each p-value.
const ManyOutliers = 256

const (
	coarseStep     = 1 << mantissaBits / 8
	coarseStrong   = 254
	coarseFlagrant = 255
	// weakestCoarse is about p = 0.0035. Only an inventory of a few lines has a weaker cut.
	weakestCoarse = Strong - coarseStrong*coarseStep
)

// Coarse rounds p up to a level. It returns false if p is weaker than all.
func (p P) Coarse() (Coarse, bool) {
	if p >= Flagrant {
		return coarseFlagrant, true
	}
	return Coarse((min(p, Strong) - weakestCoarse) / coarseStep), p >= weakestCoarse
}

// P returns the level's p-value.
func (c Coarse) P() P {
	if c == coarseFlagrant {
		return Flagrant
	}
	return weakestCoarse + P(c)*coarseStep
}

// Coarsen rounds a large report's p-values up, in place, so that each takes a byte or less to send.
// They stay valid, and a clear fault stays clear.
func (r *Report) Coarsen() {
	if len(r.P) < ManyOutliers {
		return
	}
	for i, p := range r.P {
		if level, ok := p.Coarse(); ok {
			r.P[i] = level.P()
		}
	}
}
