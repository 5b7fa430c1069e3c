package detect

const (
	// span is how many windows of a sparse series are taken together.
	span = 4
	// seasoned is the number of windows at which a pool's p-values are still doubled.
	seasoned = 300_000
	// halfLife is how many windows it takes a pool to half forget.
	halfLife = 8192
	// stickier is how much likelier a run is to go on than a single value, with no sign of hidden bursts.
	stickier = 2.8
)

// A pool is the healthy history of lines that behave alike. One line's history
// says nothing about one chance in a billion; thousands of lines' says something.
type pool struct {
	// The tails of those scores. Singles is kept only if the pool is sparse.
	Levels, Floors, Peaks, Singles tail
	Lengths                        lengths
	Thirds, Pairs                  histogram
	Halves                         struct{ Seen histogram } // nested, as it is in saved files
	Blips                          blips
	Shifts                         shifts
	Sparse                         bool
	Windows                        uint32

	thirds fit
	// common is Peaks without the allowance for a rarer kind of single spike.
	common fit
	// sticky is, by bin, the chance that a value is followed by another as high.
	// spread is the chance that a run of a third of a window goes on to be half.
	// spreadSeen is the share that did.
	sticky, spread, spreadSeen *table
	ended                      int  // episodes admitted in this window
	lighter, heavier           bool // than the pool of every class
	wandering                  bool // it holds counts whose rate wanders
}

// advance ends a window.
func (p *pool) advance() {
	p.ended = 0
	if p.Windows++; p.Windows%halfLife == 0 {
		for _, h := range []*histogram{&p.Levels.Seen, &p.Floors.Seen, &p.Halves.Seen, &p.Peaks.Seen, &p.Lengths.Seen, &p.Singles.Seen, &p.Thirds, &p.Pairs} {
			h.halve()
		}
		p.Shifts.halve()
		p.Blips.halve()
		p.Lengths.Lingered /= 2
	}
}

// refresh brings the fits up to date.
func (p *pool) refresh(key poolKey) {
	windows, counts := p.Levels.Seen.Total, key&keyMostlyZero != 0
	levels, peaks := shapes{most: levelShape}, shapes{most: anyShape}
	switch {
	case p.Sparse && !counts:
		peaks.least = spikeShape
	case p.Sparse:
		peaks.past = eventShape(&p.Peaks.Seen)
	case !p.Sparse && windows < seasoned:
		peaks.most = burstShape
	}
	if p.Peaks.refresh(windows, peaks) {
		if p.common = p.Peaks.fit; peaks.least > 0 && !counts {
			p.common = fit{}
			p.common.update(&p.Peaks.Seen, windows, shapes{most: anyShape})
		}
		p.sticky = ratios(&p.Pairs, &p.Peaks.Seen, 32)
		thin(p.sticky, &p.Pairs, &p.Peaks.Seen)
		p.wandering = counts && !p.Sparse && wandering(&p.Pairs, &p.Peaks.Seen)
	}
	if p.wandering {
		levels.least = levelShape
	}
	changed := p.Levels.refresh(windows, levels)
	p.Lengths.refresh()
	if p.Sparse {
		p.Blips.refresh(windows)
		if counts {
			peaks.past = eventShape(&p.Singles.Seen)
		}
		p.Singles.refresh(p.Singles.Seen.Total, peaks)
		return
	}
	p.Floors.refresh(p.Floors.Seen.Total, shapes{most: levelShape})
	if p.thirds.update(&p.Thirds, windows, levels) || changed {
		p.spread, p.spreadSeen = ratios(&p.Halves.Seen, &p.Thirds, 4), shares(&p.Halves.Seen, &p.Thirds)
	}
}

func (p *pool) learn(l *lesson) {
	p.Levels.add(l.Scores[sustained])
	p.Pairs.add(binOf(l.Scores[pair]))
	p.Peaks.add(l.Scores[peak])
	if p.Sparse {
		p.Singles.add(l.Scores[single])
		return
	}
	p.Halves.Seen.add(binOf(l.Scores[half]))
	p.thirds.note(&p.Thirds, l.Scores[third])
	if l.Floor != 0 {
		p.Floors.add(l.Floor.score())
	}
}
