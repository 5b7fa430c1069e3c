package former

// cluster is a set of newly troubled lines that belong in one incident.
type cluster struct {
	site  site
	kind  Kind
	lines []*trace   // never empty
	seeds []*tracked // young incidents that are part of the same trouble
}

func lone(line *trace, kind Kind) *cluster {
	return &cluster{site: site{tierLine, line.line}, kind: kind, lines: []*trace{line}}
}

// heap sums up the trouble within one site.
type heap struct {
	lines   int  // fresh lines and those of young incidents
	pieces  int  // the incidents that they would make if the site were not taken whole
	largest int  // the lines of the largest piece
	wholes  int  // the sure sites just below that were taken whole
	sure    bool // some piece would open an incident by itself

	fresh   int     // the lines that are in no incident yet
	e       float64 // the sum of their e-values in this window
	alerts  int     // their recent alerts
	windows past    // the windows in which any of them alerted lately
	most    int     // the most of those windows that one line accounts for
}

func (h *heap) add(part heap) {
	h.lines += part.lines
	h.pieces += part.pieces
	h.largest = max(h.largest, part.largest)
	h.sure = h.sure || part.sure
	h.fresh += part.fresh
	h.e += part.e
	h.alerts += part.alerts
	h.windows |= part.windows
	h.most = max(h.most, part.most)
}

// branch is a site with trouble in it.
type branch struct {
	heap
	site    site
	parent  *branch
	whole   bool    // its pieces are one incident
	top     *branch // the widest whole branch at or above it
	cluster *cluster
}

// grouping finds the widest sites whose trouble has one cause, from the ports
// upward, for the fresh lines of one kind in one window.
type grouping struct {
	topology
	persistence
	kind     Kind
	decisive float64

	branches [tierNetwork + 1][]*branch // by id, with gaps
	tiers    [tierNetwork + 1][]*branch
}

// clusters returns the clusters that deserve an incident, ordered by their
// first line, and the lines that are in none.
func (g *grouping) clusters(fresh []*trace, seeds []*tracked) (clusters []*cluster, rest []*trace) {
	for _, t := range fresh {
		g.addLine(&g.holding(t.line).heap, t)
	}
	for _, seed := range seeds {
		g.plant(seed)
	}
	g.climb()

	if all := g.tiers[tierNetwork][0]; all.whole && all.sure { // A storm needs no sorting out.
		return []*cluster{{site: network, kind: g.kind, lines: fresh, seeds: seeds}}, nil
	}
	for _, t := range fresh {
		switch top := g.holding(t.line).top; {
		case top != nil && top.sure:
			if top.cluster == nil {
				top.cluster = &cluster{site: top.site, kind: g.kind, lines: make([]*trace, 0, top.fresh)}
				clusters = append(clusters, top.cluster)
			}
			top.cluster.lines = append(top.cluster.lines, t)
		case g.sure(t):
			clusters = append(clusters, lone(t, g.kind))
		default:
			rest = append(rest, t)
		}
	}
	for _, seed := range seeds {
		if top := g.home(seed).top; top != nil && top.cluster != nil {
			top.cluster.seeds = append(top.cluster.seeds, seed)
		}
	}
	return clusters, rest
}

// addLine is heap.add for one fresh line. A storm calls it for every line.
func (g *grouping) addLine(h *heap, t *trace) {
	h.lines, h.pieces, h.fresh, h.largest = h.lines+1, h.pieces+1, h.fresh+1, max(h.largest, 1)
	if g.kind == Fault {
		windows := t.alerts.last(lately)
		h.e += float64(t.strength().Value())
		h.alerts += t.alerts.last(recent).count()
		h.windows, h.most = h.windows|windows, max(h.most, windows.count())
		h.sure = h.sure || g.sure(t)
	}
}

// sure reports whether a line would open an incident by itself.
func (g *grouping) sure(t *trace) bool {
	return g.kind == Fault && (float64(t.strength().Value()) >= g.decisive || g.keepsAlerting(t.alerts))
}

// holding returns the branch just above a line.
func (g *grouping) holding(line uint32) *branch {
	return g.branch(g.above(site{tierLine, line}, line), line)
}

func (g *grouping) branch(s site, line uint32) *branch {
	if short := int(s.id) + 1 - len(g.branches[s.tier]); short > 0 {
		g.branches[s.tier] = append(g.branches[s.tier], make([]*branch, short)...)
	}
	b := g.branches[s.tier][s.id]
	if b == nil {
		b = &branch{site: s}
		if s != network {
			b.parent = g.branch(g.above(s, line), line)
		}
		g.branches[s.tier][s.id], g.tiers[s.tier] = b, append(g.tiers[s.tier], b)
	}
	return b
}

// home returns the narrowest branch that holds an incident.
func (g *grouping) home(seed *tracked) *branch {
	if s := siteOf(seed.Scope); s.tier != tierLine {
		return g.branch(s, seed.ever[0])
	}
	return g.holding(seed.Scope.ID)
}

// plant counts a young incident as a piece, so that it can widen.
func (g *grouping) plant(seed *tracked) {
	b := g.home(seed)
	// Modems are switched off all the time, so blindness must be sure by itself.
	b.add(heap{lines: seed.Lines, pieces: 1, largest: seed.Lines, sure: g.kind == Fault && b.site.tier == tierPort})
	if b.site == siteOf(seed.Scope) && notable(seed.Lines, g.size(b.site)) {
		b.whole = true
	}
}

// climb decides which branches are whole, and then finds each one's top.
func (g *grouping) climb() {
	for _, branches := range g.tiers {
		for _, b := range branches {
			g.judge(b)
		}
	}
	for t := tierNetwork; t > tierLine; t-- {
		for _, b := range g.tiers[t] {
			if b.parent != nil && b.parent.top != nil {
				b.top = b.parent.top
			} else if b.whole {
				b.top = b
			}
		}
	}
}

func (g *grouping) judge(b *branch) {
	size, planted := g.size(b.site), b.whole
	if b.whole = b.whole || oneCause(b, size); b.whole {
		b.sure = b.sure || g.convincing(b.heap, size)
		b.pieces, b.largest = 1, b.lines
	}
	if b.parent != nil {
		b.parent.add(b.heap)
		if b.whole && (b.sure || planted) {
			b.parent.wholes++
		}
	}
}

// convincing reports whether lines that are not sure one by one are sure together.
func (g *grouping) convincing(h heap, size int) bool {
	if g.kind == Blind {
		return dominant(h.fresh, size)
	}
	// One line's alerts count once, or a weak line would make a fault of its neighbours' noise.
	return h.e >= g.decisive || g.steady(h.windows) && h.alerts >= 3*g.Persist ||
		g.recurs(h.windows, h.windows.count()-h.most+1, size, h.alerts)
}

// oneCause reports whether the trouble in a site is too much to be coincidence.
// The largest piece does not count, or one stray line would widen a cut.
func oneCause(b *branch, size int) bool {
	wholes, pieces := 3, 3
	switch b.site.tier {
	case tierNode:
		wholes = 2
	case tierNetwork:
		pieces = 10
	}
	if 2*b.lines >= size {
		pieces = 2
	}
	return b.wholes >= wholes || b.pieces >= pieces && notable(b.lines-b.largest, size)
}

// notable and dominant report whether so many lines are 5% and 25% of a site.
func notable(lines, size int) bool  { return lines >= size/20 }
func dominant(lines, size int) bool { return 4*lines >= size }
