package probe

import (
	"slices"
	"time"
)

// Loss on a collector's own path looks like loss on each of its places, and beside the largest minority of liars one
// honest member is enough for an alert. So a place's loss counts only while the member's other lines are seen not to share it.
// Those are the lines of its other nodes, or of its other ports if it has only one node.
const (
	// The path is cleared at these odds, as a logarithm, until they are under doubtedAt. It is blamed at blamedAt.
	clearedAt, doubtedAt, blamedAt = 9, 4, -14
	// alibiMemory is how many pairs those odds are over.
	alibiMemory = 2000
	// The turns of enoughOthers lines give pairs as fast as that needs. With fewer, a member adds controlShare of its full pace.
	enoughOthers, controlShare = 1000, 0.5
	// A place is not followed for so long once the path seems to be at fault.
	pathRest = time.Minute
)

// An alibi is what a member knows of its own path, while a place seems lossy.
type alibi struct {
	// others are the pools that can speak for the path.
	others *controls
	// These count their pairs, with fading.
	pairs, splits float64
	cleared       bool
	due           float64 // pairs to them that it has earned and not sent
	restUntil     time.Duration
}

type controls struct {
	pools []*pool
	lines int
	next  int
}

// findControls gives each pool its others.
func findControls(pools []*pool) {
	severalNodes := slices.ContainsFunc(pools, func(pl *pool) bool { return pl.node != pools[0].node })
	for _, pl := range pools {
		if pl.side = pl.key; severalNodes {
			pl.side = pl.node
		}
		pl.alibi.others = nil // They are listed when they are first needed.
	}
}

func (p *Prober) controlsOf(pl *pool) *controls {
	if pl.alibi.others == nil {
		others := new(controls)
		for _, other := range p.pools {
			if other.side != pl.side && other.accepted.Loss == 0 {
				others.pools, others.lines = append(others.pools, other), others.lines+len(other.lines)
			}
		}
		pl.alibi.others = others
	}
	return pl.alibi.others
}

// sendControls sends some pairs elsewhere, while a pool is followed at some pace.
func (p *Prober) sendControls(pl *pool, pings float64) {
	others, a := p.controlsOf(pl), &pl.alibi
	if others.lines == 0 || others.lines >= enoughOthers || p.pathOdds(pl) > clearedAt+4 {
		return
	}
	if a.due += controlShare * pings / 2; a.due < 1 {
		return
	}
	a.due, others.next = 0, (others.next+1)%len(others.pools)
	if !p.speaksForPath(others.pools[others.next]) {
		return
	}
	for range 2 {
		if p.sendExtra(others.pools[others.next], func(l *line) bool { return l.witness() && !l.benched() && l.affords(p.now, 1) }) {
			p.flights[len(p.flights)-1].control = true
		}
	}
}

// weighPath takes a pair of one pool that was not sent because of its own losses, on behalf of all those that seem lossy.
func (p *Prober) weighPath(from *pool, lost int) {
	if from.accepted.Loss > 0 || !p.speaksForPath(from) {
		return
	}
	for _, pl := range p.suspects {
		if pl.side == from.side {
			continue
		}
		a := &pl.alibi
		const kept = 1 - 1.0/alibiMemory
		a.pairs, a.splits = kept*a.pairs+1, kept*a.splits+float64(lost%2)
		odds := p.pathOdds(pl)
		a.cleared = odds >= clearedAt || a.cleared && odds > doubtedAt
		if odds <= blamedAt {
			pl.scatter.Forget()
			pl.hunch, a.restUntil = hunch{}, p.now+pathRest
		}
	}
}

// speaksForPath leaves out a pool that seems lossy itself, unless most do. Otherwise a few faulty ports would hide each other.
// A lossy path shows in the rest as well.
func (p *Prober) speaksForPath(pl *pool) bool {
	return pl.scatter.E(p.now) <= followedFrom || 2*len(p.suspects) > len(p.pools)
}

// pathOdds returns the logarithm of the odds that a pool's others are healthy, and not as lossy as it is.
func (p *Prober) pathOdds(pl *pool) float64 {
	a := &pl.alibi
	return -a.splits*pl.scatter.Likeness(1, p.law()) - (a.pairs-a.splits)*pl.scatter.Likeness(0, p.law())
}

// clearsPath reports whether a pool's loss is its own. With no other place, nothing could tell.
func (p *Prober) clearsPath(pl *pool) bool {
	others, lossy := p.controlsOf(pl), 0
	for _, other := range others.pools {
		if other.scatter.E(p.now) > followedFrom || p.now < other.alibi.restUntil+pathRest {
			lossy += len(other.lines)
		}
	}
	return others.lines == 0 || pl.alibi.cleared && 4*lossy < 3*others.lines
}
