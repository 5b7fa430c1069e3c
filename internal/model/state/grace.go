package state

// Grace keeps some windows past the retention, so that a late list or addendum which was open
// for long still has its whole retention after its end. The zero value keeps none.
type Grace struct {
	Span
	// Windows is the most by which any of them ended late.
	Windows int64 `json:"windows"`
}

// cover adds a window that has ended when another was the last.
func (g *Grace) cover(window, last int64) {
	if g.Through == 0 {
		g.From = window
	}
	*g = Grace{Span{min(g.From, window), max(g.Through, window)}, max(g.Windows, last-window)}
}

// allow takes the last window that is past the retention, and returns the last that may expire.
func (g *Grace) allow(window int64) int64 {
	if window-g.Windows >= g.Through {
		*g = Grace{}
	}
	return min(window, max(g.From-1, window-g.Windows))
}
