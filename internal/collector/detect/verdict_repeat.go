package detect

import "cmp"

// certain is a p-value that needs no second poll.
const certain = 1e-12

// Repeated returns what a poll's verdict p counts for in the windows that pass
// before the next poll. Incidents take alerts that persist for new evidence, so
// a weak verdict stands only as far as that of the poll before it agrees.
// The result is never under p, so it is as valid.
func Repeated(p, before float64) float64 {
	if p <= certain {
		return p
	}
	return max(p, before)
}

// tell returns the series' verdict for one window.
func (s *series) tell() float64 {
	if s.Told {
		return Repeated(float64(s.P), float64(cmp.Or(s.Before, 1)))
	}
	s.Told = true
	return float64(s.P)
}
