package places

import "math"

// A Witness says which of a pool's falls a collector can call repaired, while it finds nothing there.
// A step shows only as it happens, so one that began to watch after a fall takes the lower level for normal.
type Witness struct {
	// watching says that it could have found any fall after the window from.
	watching bool
	from     int64
	// cleared is the last window in which a fall ended, the level rose, or the operator accepted it.
	cleared int64
}

// Untested is the Witness of a place with too few lines here to be a pool. That must not keep a ticket open.
var Untested = Witness{cleared: math.MaxInt64}

// Vouches reports whether the collector would know if a fall lasted, which was found by some window.
func (w Witness) Vouches(onset int64) bool { return w.watching && w.from < onset || w.cleared >= onset }

// Witness returns that of a pool, by its position.
func (g *Gauges) Witness(pool int) (w Witness) {
	for _, m := range g.gauges {
		t := &m.trends[pool]
		w.cleared = max(w.cleared, t.cleared)
		if t.polls >= warmPolls && (!w.watching || t.warmed < w.from) {
			w.watching, w.from = true, t.warmed
		}
	}
	return w
}
