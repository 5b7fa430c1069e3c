package detect

import "math"

// strangeAt is how many like it a pool may expect, in all that it has seen, of a window that is strange.
const strangeAt = 1e-3

// strange reports whether a score with this chance is far beyond all that the pool has seen.
func (p *pool) strange(chance float64, z float32) bool {
	return p.odd(chance/strangeAt) && p.Peaks.chance(z/3)*p.Levels.fitted < 1
}

// blips is what a sparse pool knows of drastic, strange values that lasted a window or two.
//
// Each is a glitch or a short outage, and one sample cannot tell which. If they taught
// the tails, outages would soon pass for noise. So they excuse only the first two windows
// of their like, and after that only as many as could fall in a row by chance.
type blips struct {
	Sizes tail
	// All is how many there were, and Doubles how many of those had a second window.
	All, Doubles float64
}

func (b *blips) learn(z float32, length uint16) {
	b.Sizes.add(z)
	b.All, b.Doubles = b.All+1, b.Doubles+float64(length-1)
}

func (b *blips) halve() {
	b.Sizes.Seen.halve()
	b.All, b.Doubles = b.Sizes.Seen.Total, b.Doubles/2
}

func (b *blips) refresh(windows float64) {
	if b.All > 0 {
		b.Sizes.refresh(windows, shapes{most: anyShape, past: blipShape})
	}
}

// excuse returns the chance of blips that score z, in a window and in length before it.
func (b *blips) excuse(z float32, length uint16) float64 {
	if b.All == 0 || b.Sizes.table == nil {
		return 0
	}
	one := b.Sizes.seasonedChance(z)
	if length == 1 {
		return one * max(one, b.Doubles/b.All)
	}
	return math.Pow(one, float64(length+1))
}
