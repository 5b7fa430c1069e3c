package incident

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// placeSlow pages for the places whose lines have failed too far apart to be one fault, as when water gets into a cable.
// It looks at all the lines that are down, and for which no place's page stands, however old their trouble is.
func (t *Tracker) placeSlow(kind Kind) {
	if t.window%recent != 0 { // It is no news of one window, and visits every modem that is off.
		return
	}
	parts := t.unpaged(kind)
	down := t.topology.takeCensus(parts)
	stricken := down.stricken(kind, t.policy.PageLines)
	if len(stricken) == 0 {
		return
	}
	t.sides(kind, func(s side) {
		clusters := map[*district]*cluster{}
		for source, p := range parts {
			for line := range p.Lines.In(s.covers).All() {
				if d := down.of(t.topology.holding(line), line).cause(); d != nil {
					if clusters[d] == nil {
						clusters[d] = &cluster{site: d.site}
					}
					clusters[d].push(source, p, line)
					clusters[d].lines++
				}
			}
		}
		for _, d := range stricken {
			if c := clusters[d]; c != nil && c.lines >= t.policy.PageLines && d.standsOut(kind, c.lines) && s.mostlyOld(c) {
				s.house(c)
			}
		}
	})
}

// mostlyOld reports whether half of a cluster is no longer young. Young lines are grouped by what else fails with them.
func (s side) mostlyOld(c *cluster) bool {
	old := 0
	for _, p := range c.parts {
		if s.kind == Blind {
			old += p.Lines.CountIn(s.history.never.Word)
		} else if p.Onset <= s.window-young {
			old += p.Lines.Len()
		}
	}
	return 2*old >= c.lines
}

// unpaged returns the lines that are down, and in no incident that has paged for a place.
func (t *Tracker) unpaged(kind Kind) (parts []part) {
	showing := lineset.Mask(t.history.failing)
	if kind == Blind {
		showing = t.history.gone
		parts = []part{{nil, Cohort{t.window, lineset.Select(t.topology.Len(), showing).In(t.free)}}}
	}
	for _, c := range t.cases {
		paged := c.Severity == Critical || c.Lines >= t.policy.PageLines // The latter pages as this window ends.
		if c.Kind == kind && (!paged || c.Scattered && !c.whole && t.window > c.Settles) {
			parts = append(parts, c.parts(math.MinInt64, showing)...)
		}
	}
	return parts
}

// district is a site with the lines that are down in it.
type district struct {
	site
	parent   *district
	size     int
	lines    int
	open     int // those of them that are in no stricken district within it
	worst    int // the most of those that one district within it has
	stricken bool
}

// census counts some lines by district.
type census struct {
	topology
	byID  [tierNetwork + 1][]*district // with gaps
	tiers [tierNetwork + 1][]*district // in the order of their first lines
}

func (t topology) takeCensus(parts []part) *census {
	c := &census{topology: t}
	for _, p := range parts {
		for line := range p.Lines.All() {
			d := c.of(t.holding(line), line)
			d.lines, d.open = d.lines+1, d.open+1
		}
	}
	for _, districts := range c.tiers[:tierNetwork] {
		for _, d := range districts {
			d.parent.lines += d.lines
		}
	}
	return c
}

// of returns the district of a site, which holds a line.
func (c *census) of(s site, line uint32) *district {
	at := slot(&c.byID[s.tier], s.id)
	if *at == nil {
		*at = &district{site: s, size: c.size(s)}
		if c.tiers[s.tier] = append(c.tiers[s.tier], *at); s != network {
			(*at).parent = c.of(c.above(s, line), line)
		}
	}
	return *at
}

// stricken finds the narrowest districts that stand out by at least so many lines.
// The worst place within one does not suffice, or one stray line would blame a node for its port.
func (c *census) stricken(kind Kind, least int) (found []*district) {
	for _, districts := range c.tiers {
		for _, d := range districts {
			if d.stricken = d.open >= least && d.standsOut(kind, d.open) && dominant(d.open-d.worst, d.open); d.stricken {
				found = append(found, d)
			} else if d.parent != nil {
				d.parent.open, d.parent.worst = d.parent.open+d.open, max(d.parent.worst, d.open)
			}
		}
	}
	return found
}

// cause returns the narrowest stricken district at or above one, or nil.
func (d *district) cause() *district {
	for d != nil && !d.stricken {
		d = d.parent
	}
	return d
}

// standsOut reports whether so many lines are too many to be modems that were switched off. Its neighbours show how
// many of those to expect. Habits differ from street to street, so twice as many must be no explanation either.
func (d *district) standsOut(kind Kind, lines int) bool {
	around := d.parent
	for around != nil && around.size == d.size {
		around = around.parent
	}
	switch {
	case nearlyAll(lines, d.size):
		return true
	case around == nil:
		return 2*lines >= d.size
	case !notable(lines, d.size), (kind == Blind || d.tier == tierRegion) && !dominant(lines, d.size):
		return false
	}
	whole := around
	for whole.parent != nil {
		whole = whole.parent
	}
	share := max(float64(around.lines-d.lines)/float64(around.size-d.size), float64(whole.lines-d.lines)/float64(whole.size-d.size))
	expected := share * float64(d.size)
	return float64(lines) >= 4*expected && unlikely(lines, 2*expected, float64(whole.size)/float64(d.size))
}
