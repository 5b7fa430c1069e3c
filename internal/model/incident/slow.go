package incident

import (
	"math"
	"sync"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// placeSlow pages for the places whose lines have failed too far apart to be one fault, as when water gets into a cable.
// It looks at all the lines that are down, and for which no place's page stands, however old their trouble is.
// Those that alert are also judged by themselves, since many networks always have far more lines without data.
func (t *Tracker) placeSlow() {
	if t.window%recent != 0 { // It is no news of one window, and visits every modem that is off.
		return
	}
	unused := sync.OnceValue(t.unused)
	inService := func(s site) int { return t.topology.size(s) - unused().in(s) }
	many := func(d *district, lines int) bool { return notable(lines, d.size) && d.standsOut(lines) }
	tooMany := func(d *district, lines int) bool {
		return dominant(lines, d.size) && d.standsOut(lines) || d.tier <= tierNode && nearlyAll(lines, inService(d.site))
	}
	t.eachStricken(append(t.unpaged(t.history.failing), t.heldFaults()...), many)
	t.eachStricken(append(t.down(), t.heldFaults()...), tooMany)
}

// down returns the lines that alert or have lost their verdicts, and for which no place's page stands.
func (t *Tracker) down() []part {
	gone := part{nil, Cohort{t.window, lineset.Select(t.topology.Len(), t.history.gone).In(t.free).In(func(at int) uint64 { return ^t.spared.Word(at) })}}
	return append(t.unpaged(t.history.down), gone)
}

// unused counts the lines that have never had a verdict. Most are not in service.
func (t *Tracker) unused() *census {
	lines := lineset.Select(t.topology.Len(), func(at int) uint64 { return t.free(at) &^ t.history.measured.Word(at) })
	return t.topology.censusOf(lines)
}

// unpaged returns those lines of a mask that are in an incident, unless they count for a place's page.
func (t *Tracker) unpaged(mask lineset.Mask) (parts []part) {
	if lent := t.lentToPages(); len(lent) > 0 {
		wanted, told := mask, lent.Bitmap()
		mask = func(at int) uint64 { return wanted(at) &^ told.Word(at) }
	}
	for _, c := range t.cases {
		paged := c.Severity == Critical || c.Lines >= t.policy.PageLines // The latter pages as this window ends.
		if !paged || c.Ruled || c.Scattered && !c.whole && t.window > c.Settles {
			parts = append(parts, c.parts(math.MinInt64, mask)...)
		}
	}
	return parts
}

// eachStricken houses each place that has enough of some lines, if those are mostly old.
func (t *Tracker) eachStricken(parts []part, enough func(d *district, lines int) bool) {
	suffice := func(d *district, lines int) bool {
		return lines >= t.policy.PageLines && enough(d, lines)
	}
	down := t.topology.takeCensus(parts)
	stricken := down.stricken(suffice)
	if len(stricken) == 0 {
		return
	}
	t.sides(Fault, func(s side) {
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
			if c := clusters[d]; c != nil && suffice(d, c.lines) && t.mostlyOld(c) {
				s.houseSlow(c)
			}
		}
	})
}

// houseSlow houses a cluster's faulty lines, and then its blind ones.
func (s side) houseSlow(c *cluster) {
	for _, s.kind = range []Kind{Fault, Blind} {
		s.houseOwn(c)
	}
}

// houseOwn houses the lines of a cluster that have the side's kind of trouble.
func (s side) houseOwn(c *cluster) {
	own := cluster{site: c.site}
	for _, p := range c.parts {
		if s.kindOf(p) == s.kind {
			own.parts, own.lines = append(own.parts, p), own.lines+p.Lines.Len()
		}
	}
	if own.lines > 0 {
		s.house(&own)
	}
}

// kindOf returns the trouble of a part's lines, which is the same for all.
func (t *Tracker) kindOf(p part) Kind {
	switch {
	case p.from != nil:
		return p.from.Kind
	case p.Lines.CountIn(t.history.dark) > 0:
		return Blind
	}
	return Fault
}

// mostlyOld reports whether half of a cluster is no longer young. Young lines are grouped by what else fails with them.
func (t *Tracker) mostlyOld(c *cluster) bool { return 2*t.old(c) >= c.lines }

func (t *Tracker) old(c *cluster) (old int) {
	for _, p := range c.parts {
		old += t.oldLines(p).Len()
	}
	return old
}

func (t *Tracker) oldLines(p part) lineset.Set {
	if p.Onset <= t.window-young {
		return p.Lines
	}
	return p.Lines.In(t.history.never.Word)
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
	wiring
	byID  [tierNetwork + 1][]*district // with gaps
	tiers [tierNetwork + 1][]*district // in the order of their first lines
}

func (t wiring) takeCensus(parts []part) *census {
	c := &census{wiring: t}
	for _, p := range parts {
		for line, n := range t.counts(p.Lines) {
			d := c.of(t.holding(line), line)
			d.lines, d.open = d.lines+n, d.open+n
		}
	}
	for _, districts := range c.tiers[:tierNetwork] {
		for _, d := range districts {
			d.parent.lines += d.lines
		}
	}
	return c
}

func (t wiring) censusOf(lines lineset.Set) *census {
	return t.takeCensus([]part{{nil, Cohort{Lines: lines}}})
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

// in returns how many of the lines a site has.
func (c *census) in(s site) int {
	if d := *slot(&c.byID[s.tier], s.id); d != nil {
		return d.lines
	}
	return 0
}

// stricken finds the narrowest districts whose lines suffice.
// The worst place within one is not enough, or one stray line would blame a node for its port.
func (c *census) stricken(suffice func(*district, int) bool) (found []*district) {
	for _, districts := range c.tiers {
		for _, d := range districts {
			if d.stricken = suffice(d, d.open) && dominant(d.open-d.worst, d.open); d.stricken {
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
func (d *district) standsOut(lines int) bool {
	around := d.parent
	for around != nil && around.size == d.size {
		around = around.parent
	}
	switch {
	case nearlyAll(lines, d.size):
		return true
	case around == nil:
		return 2*lines >= d.size
	case d.tier == tierRegion && !dominant(lines, d.size): // Night may come there first.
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
