package incident

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// cluster is some loose lines that belong in one incident.
type cluster struct {
	site      site
	scattered bool   // they share nothing but their moment
	parts     []part // never empty
	lines     int    // those of the parts and the seeds
	seeds     []*tracked
	last      int // the source of the last part, from 1
}

func (c *cluster) first() uint32 { return c.parts[0].Lines.First() }

// push adds the next line of a part. source numbers the parts, which come in order.
func (c *cluster) push(source int, p part, line uint32) {
	if c.last != source+1 {
		c.last, c.parts = source+1, append(c.parts, p.with(nil))
	}
	c.parts[len(c.parts)-1].Lines.Push(line)
}

// heap sums up the trouble within one site.
type heap struct {
	lines   int    // loose lines and those of seeds
	loose   int    // the former
	ruled   int    // the loose lines that are in rules' pages
	pieces  int    // the incidents that they would make if the site were not taken whole
	paging  int    // the pieces that would page
	thin    int    // the lines of the other pieces
	largest [2]int // the lines of the largest piece, and of the largest that would not page
	unheard int    // the loose lines whose whole committee is blind
	sure    bool   // some piece would open an incident by itself

	// These are of the lines that are not sure.
	e       float64 // the sum of their e-values in this window
	alerts  int     // their recent alerts
	windows past    // the windows in which any of them alerted lately
	most    int     // the most of those windows that one line accounts for
}

func (h *heap) add(part heap) {
	h.lines += part.lines
	h.loose += part.loose
	h.ruled += part.ruled
	h.pieces += part.pieces
	h.paging += part.paging
	h.thin += part.thin
	h.unheard += part.unheard
	h.largest = [2]int{max(h.largest[0], part.largest[0]), max(h.largest[1], part.largest[1])}
	h.sure = h.sure || part.sure
	h.e += part.e
	h.alerts += part.alerts
	h.windows |= part.windows
	h.most = max(h.most, part.most)
}

// branch is a site with trouble in it.
type branch struct {
	heap
	site    site
	size    int
	parent  *branch
	wholes  int     // the sites of the tier just below that were taken whole
	whole   bool    // its pieces are one incident
	top     *branch // the widest whole branch at or above it
	cluster *cluster
}

// grouping finds the widest sites whose trouble has one cause, from the ports upward, for some loose lines of one kind.
type grouping struct {
	side
	persistence
	// sure gives the lines that would open an incident by themselves.
	sure lineset.Mask
	// leftover says that the lines have had incidents, and are being grouped again.
	leftover bool
	// background is the share of all lines that are loose, but in no port that is. unruled leaves out those in rules' pages.
	background, unruled float64

	parts    []part
	had      map[*tracked]*tally        // where the lines of incidents have been, as far as that was needed
	branches [tierNetwork + 1][]*branch // by id, with gaps
	tiers    [tierNetwork + 1][]*branch
}

// clusters returns the clusters that deserve an incident, and the lines that are in none.
// seeds are incidents that have just paged. Each counts as a piece, so that it can grow or widen.
func (g *grouping) clusters(parts []part, seeds []*tracked) (clusters []*cluster, rest []part) {
	g.parts = parts
	for _, p := range parts {
		g.count(p)
	}
	if g.kind == Blind {
		g.countUnheard()
	}
	g.measureBackground()
	for _, seed := range seeds {
		b := g.branch(seed.site, seed.cohorts[0].Lines.First())
		b.whole, b.sure, b.lines = true, true, b.lines+seed.Lines
	}
	g.climb()

	for source, p := range parts {
		clusterOf := func(line uint32) *cluster {
			top := g.holder(line).top
			if top == nil || !top.sure || !g.draws(top, p.from) {
				return nil
			}
			if top.cluster == nil {
				top.cluster = &cluster{site: top.site, lines: top.lines}
				clusters = append(clusters, top.cluster)
			}
			return top.cluster
		}
		if others := g.topology.distribute(source, p, clusterOf); len(others) > 0 {
			rest = append(rest, p.with(others))
		}
	}
	for _, seed := range seeds {
		if c := g.branches[seed.site.tier][seed.site.id].top.cluster; c != nil {
			c.seeds = append(c.seeds, seed)
		}
	}
	return clusters, rest
}

// draws reports whether a site takes lines from an incident. It takes those of a wider one only in order to page.
func (g *grouping) draws(b *branch, from *tracked) bool {
	return g.leftover || from == nil || from.Scattered || from.site.tier <= b.site.tier || b.lines >= g.PageLines
}

// count adds some lines to the branches just above them.
func (g *grouping) count(p part) {
	sure := p.Lines.In(g.sure)
	add := func(line uint32, n int) *branch {
		b := g.holder(line)
		b.lines, b.loose, b.pieces, b.thin, b.largest = b.lines+n, b.loose+n, b.pieces+n, b.thin+n, [2]int{1, 1}
		if p.from != nil && p.from.Ruled {
			b.ruled += n
		}
		return b
	}
	for line, n := range g.topology.counts(sure) {
		add(line, n).sure = true
	}
	for line := range p.Lines.Without(sure).All() {
		b, alerts := add(line, 1), g.alertsOf(line)
		b.e += float64(g.history.strength(line).Value())
		b.alerts += alerts.last(recent).count()
		b.windows, b.most = b.windows|alerts.last(lately), max(b.most, alerts.last(lately).count())
	}
}

// countUnheard counts the loose lines of dead committees. Those lie in many places, and have one cause.
func (g *grouping) countUnheard() {
	sees := func(line uint32) bool { return g.history.dark(int(line/64))>>(line%64)&1 == 0 }
	var dead lineset.Bitmap
	for _, committee := range g.epoch.Committees {
		if slices.ContainsFunc(committee.Lines, sees) {
			continue
		}
		if dead == nil {
			dead = lineset.NewBitmap(g.topology.Len())
		}
		dead.Add(committee.Lines...)
	}
	for _, p := range g.parts {
		for line, n := range g.topology.counts(p.Lines.In(dead.Word)) {
			g.holder(line).unheard += n
		}
	}
}

// holder returns the branch just above a line.
func (g *grouping) holder(line uint32) *branch { return g.branch(g.topology.holding(line), line) }

func (g *grouping) branch(s site, line uint32) *branch {
	b := *slot(&g.branches[s.tier], s.id)
	if b == nil {
		b = &branch{site: s, size: g.topology.size(s)}
		if s != network {
			b.parent = g.branch(g.topology.above(s, line), line)
		}
		g.branches[s.tier][s.id], g.tiers[s.tier] = b, append(g.tiers[s.tier], b)
	}
	return b
}

func (g *grouping) measureBackground() {
	for _, branches := range g.tiers {
		for _, b := range branches {
			if !b.dense() {
				g.background += float64(b.lines) / float64(g.topology.Count())
				g.unruled += float64(b.lines-b.ruled) / float64(g.topology.Count())
			}
		}
	}
}

// dense reports whether so much of a site is in trouble that chance is no explanation.
func (b *branch) dense() bool { return b.lines >= 3 && dominant(b.lines, b.size) }

// climb decides which branches are whole, and then finds each one's top.
func (g *grouping) climb() {
	for _, branches := range g.tiers {
		for _, b := range branches {
			g.judge(b)
		}
	}
	for t := tierRegion; t > tierLine && !g.leftover; t-- {
		for _, b := range g.tiers[t] {
			g.findRelapse(b)
		}
	}
	for t := tierNetwork; t > tierLine; t-- {
		for _, b := range g.tiers[t] {
			if b.parent != nil && b.parent.top != nil && (b.parent.top.sure || !b.sure) {
				b.top = b.parent.top
			} else if b.whole {
				b.top = b
			}
		}
	}
}

func (g *grouping) judge(b *branch) {
	if b.whole = b.whole || g.oneCause(b); b.whole {
		b.sure = b.sure || g.convincing(b)
	}
	if b.whole && b.sure {
		b.pieces, b.paging, b.thin, b.largest = 1, 0, b.lines, [2]int{b.lines, b.lines}
		if b.lines >= g.PageLines {
			b.paging, b.thin, b.largest[1] = 1, 0, 0
		}
		if b.parent != nil && b.parent.site.tier == b.site.tier+1 {
			b.parent.wholes++
		}
	} else if b.whole && b.dense() {
		// It may be a cut whose alerts are still weak, or only noise, so it counts neither for a thin spread nor against one.
		// A region takes off twice its largest small piece.
		b.largest = [2]int{b.lines, (b.lines + 1) / 2}
	}
	if b.parent != nil {
		b.parent.add(b.heap)
	}
}

// oneCause reports whether the trouble in a site is too much to be coincidence.
// The largest piece does not count, or one stray line would widen a cut.
func (g *grouping) oneCause(b *branch) bool {
	if b.site.tier <= tierNode {
		spread := b.pieces >= 3 || b.pieces == 2 && 2*b.lines >= b.size
		return b.wholes >= 2 || spread && notable(b.lines-b.largest[0], b.size) && g.standsOut(b)
	}
	if b.paging >= 2 && b.unheard > b.largest[0] {
		return true
	}
	// A region is large enough for unrelated faults, so those that page by themselves are no sign of a thin spread.
	thin := b.pieces-b.paging >= 3
	if b.site == network {
		thin = b.pieces-b.paging >= crowd
	}
	return b.wholes >= 3 || b.paging >= crowd || b.pieces >= 2 && nearlyAll(b.lines, b.size) || thin && notable(b.thin-2*b.largest[1], b.size)
}

// standsOut reports whether the trouble elsewhere, such as modems that are switched off in the evening,
// would seldom give any site of this size so many lines. It is also judged without rules' pages, so that those hide no later place.
func (g *grouping) standsOut(b *branch) bool {
	sites := float64(g.topology.Count()) / float64(b.size)
	against := func(background float64, lines int) bool {
		return unlikely(lines, background*float64(b.size)-float64(lines)/sites, sites)
	}
	unruled := b.lines - b.ruled
	return b.dense() || against(g.background, b.lines) || unruled >= 3 && against(g.unruled, unruled)
}

// unlikely reports whether chance would seldom give any of some sites so many lines. It uses Chernoff's bound for a Poisson count.
func unlikely(count int, expected, sites float64) bool {
	lines := float64(count)
	return expected <= 0 || lines > expected && sites*math.Exp(lines-expected+lines*math.Log(expected/lines)) < 0.01
}

// convincing reports whether lines that are not sure one by one are sure together.
func (g *grouping) convincing(b *branch) bool {
	if g.leftover {
		return dominant(b.loose, b.size) && (b.loose >= g.PageLines || g.kind == Fault && b.dense())
	}
	if g.kind == Blind {
		return dominant(b.loose, b.size)
	}
	// One line's alerts count once, or a weak line would make a fault of its neighbours' noise.
	return b.e >= g.Tracker.decisive || g.steady(b.windows) && b.alerts >= 3*g.Persist ||
		g.recurs(b.windows, b.windows.count()-b.most+1, b.size, b.alerts)
}

// notable, dominant and nearlyAll report whether so many lines are 5%, 25% and 90% of a site.
func notable(lines, size int) bool   { return lines >= size/20 }
func dominant(lines, size int) bool  { return 4*lines >= size }
func nearlyAll(lines, size int) bool { return 10*lines >= 9*size }
