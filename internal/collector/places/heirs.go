package places

import (
	"github.com/quorvet/quorvet/internal/model/fdr"
)

// forerunner returns the earlier pool from which one goes on, given how many lines each has brought to it.
// What was seen of a pool is true of its lines, whatever their place is called now. So that is the pool
// that had most of this one's lines, or else its namesake, if most of that is still here.
func forerunner(pool Pool, earlier []Pool, brought map[int32]int) (from int32, has bool) {
	for at, lines := range brought {
		if 2*lines > len(pool.Lines) {
			return at, true
		}
		if earlier[at].Key == pool.Key && 2*lines > len(earlier[at].Lines) {
			from, has = at, true
		}
	}
	return from, has
}

// followLines settles which of the present pools have the falls that earlier ones had.
//
// A fall belongs to its lines, and not to its pool's name. A step shows only as it happens, so a port that was renamed would
// read as repaired. And only the lines that fell can show the repair, so a name that has lost them would alert for days.
func (g *Gauges) followLines(earlier Saved) {
	for _, m := range g.gauges {
		for i := range m.trends {
			if t := &m.trends[i]; t.fall.size > 0 && len(g.levelsBefore(m, i)) < fdr.FewestInPlace {
				t.fall = fall{}
			}
		}
	}
	for _, one := range earlier.Trends {
		if one.Fall == nil {
			continue
		}
		m := g.gaugeOf(one.Metric, one.Worse)
		for i, pool := range g.pools {
			if m.trends[i].fall.size == 0 && g.inherits(pool, one) {
				g.takeFall(m, i, one.Fall)
			}
		}
	}
}

// inherits reports whether a pool has enough of a fall's lines to see its repair. Under another name, most of its lines must be those.
func (g *Gauges) inherits(pool Pool, from SavedTrend) bool {
	fell := 0
	for _, line := range pool.Lines {
		if _, known := from.Fall.Before[g.lines[line]]; known {
			fell++
		}
	}
	return fell >= fdr.FewestInPlace && (pool.Key == from.Key || 2*fell > len(pool.Lines))
}

func (g *Gauges) takeFall(m *gauge, pool int, f *SavedFall) {
	m.trends[pool].fall = fall{size: f.Size, window: f.Window, was: f.Was, now: f.Now, backPolls: -1}
	for _, line := range g.pools[pool].Lines {
		before, known := f.Before[g.lines[line]]
		if !known {
			before = unknown
		}
		m.levels[line].before = before
	}
}
