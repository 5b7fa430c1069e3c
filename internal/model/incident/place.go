package incident

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// side is the lines that are grouped together: those with one kind of trouble, and either the silenced ones or the others.
type side struct {
	*Tracker
	kind     Kind
	silenced bool
	lasting  bool     // it has only lines that have been blind for lastingDark
	leaving  *tracked // the incident that is being taken apart, if any
}

// sides calls do for the lines that are not silenced, and then for any that are.
func (t *Tracker) sides(kind Kind, do func(side)) {
	if do(side{Tracker: t, kind: kind}); t.silenced != nil {
		do(side{Tracker: t, kind: kind, silenced: true})
	}
}

// covers gives the side's lines, and has those of them that are in no incident, and may get one.
func (s side) covers(at int) uint64 {
	if s.silenced {
		return s.Tracker.silenced.Word(at)
	}
	return ^(s.Tracker.silenced.Word(at) | s.graced.Word(at))
}

func (s side) has(at int) uint64 {
	waits := s.waiting.Word(at) &^ s.heldBack.lines.Word(at) // Those have had their wait.
	if s.kind == Fault {
		waits |= s.onlyBlind.Word(at)
	}
	return s.free(at) & s.covers(at) &^ (s.history.off.now(at) | waits | s.spared.Word(at))
}

// owns reports whether an incident is one for the side's lines.
func (s side) owns(c *tracked) bool {
	return c.Kind == s.kind && c.State != Merged && !c.Past && (c.Lines == 0 || c.silenced == s.silenced)
}

// admits reports whether it can take them for their place. A rule's page takes only what its rule gives it.
func (s side) admits(c *tracked) bool { return s.owns(c) && !c.Ruled }

// place gives an incident to the loose lines that deserve one.
func (t *Tracker) place(kind Kind) { t.sides(kind, side.place) }

func (s side) place() {
	showing, fresh := lineset.Mask(s.history.alerted), lineset.Mask(s.history.alerted)
	if s.kind == Blind {
		showing, fresh = s.history.dark, s.newlyDark(shortestDark)
	}
	troubled := lineset.Select(s.topology.Len(), func(at int) uint64 { return s.has(at) & fresh(at) })
	if repaired := s.repairedWork(); len(repaired) > 0 {
		troubled = troubled.Without(repaired)
	}
	if len(troubled) == 0 {
		return
	}
	g := s.grouping(troubled)
	s.takeHeirs(troubled.In(s.history.recentlyIssued).In(g.sure))
	if s.kind == Blind {
		s.takeDarkSinceOff(troubled)
	}
	troubled = s.takeBack(troubled.In(s.free), g.sure)

	var overdue lineset.Set // Their tickets would be too old to be grouped.
	if s.kind == Fault {
		overdue = s.heldBack.through(s.window - young).In(troubled.Bitmap().Word)
	}
	parts := []part{{nil, Cohort{s.window, troubled.Without(overdue)}}}
	var seeds []*tracked
	for _, c := range s.cases {
		if c.Lines == 0 || !s.owns(c) {
			continue
		}
		after := s.window - young
		if c.pagedForPlace() && c.site.tier > tierLine {
			if after = max(after, c.Settles); s.window <= c.Settles && !s.spent(c) {
				seeds = append(seeds, c)
			}
		}
		parts = append(parts, c.parts(after, s.ungraced(showing))...)
	}
	clusters, rest := g.clusters(parts, seeds)
	for _, c := range clusters {
		s.house(c)
	}
	s.scatter(rest, overdue.In(g.sure), g)
}

// grouping prepares for some lines that are in no incident. A line is sure once it has had one for a fault.
func (s side) grouping(troubled lineset.Set) *grouping {
	g := &grouping{side: s, had: map[*tracked]*tally{}, sure: func(int) uint64 { return 0 }, persistence: persistence{
		Policy: s.policy, lines: s.topology.Count(), budget: s.policy.coincidences(s.schedule.Window),
	}}
	if s.kind == Fault {
		weak := troubled.In(func(at int) uint64 { return ^s.history.clear.Word(at) })
		for line := range weak.All() {
			g.strays += s.alertsOf(line).last(recent).count()
		}
		unsure := weak.Where(func(line uint32) bool { return !g.keepsAlerting(s.alertsOf(line)) })
		g.sure = func(at int) uint64 { return ^unsure.Word(at) & s.history.alerted(at) }
	}
	return g
}

// takeBack returns lines to the incidents that had them and are not over, the narrowest first, unless they have been moved elsewhere.
// It returns the other lines. They stay loose there, so a place within that fails again still pages.
func (s side) takeBack(troubled lineset.Set, sure lineset.Mask) lineset.Set {
	hosts := slices.DeleteFunc(slices.Clone(s.cases), func(c *tracked) bool {
		waiting := c.State == Recovering && c.Kind == Fault && c.site.tier <= tierPort && !s.isFinishedWork(c)
		return !s.admits(c) || c.Scattered || !waiting && (c.State != Open || s.spent(c))
	})
	slices.SortStableFunc(hosts, func(a, b *tracked) int { return cmp.Compare(a.site.tier, b.site.tier) })
	ready := lineset.NewBitmap(64 * len(s.held))
	if s.kind == Fault {
		ready.Include(troubled.In(sure))
	} else {
		ready.Include(troubled)
	}
	for _, c := range hosts {
		lines := c.ever.In(ready.Word).Where(func(line uint32) bool { return s.topology.from(c.site.tier, line) == c.site })
		ready.Exclude(lines)
		s.move(c, part{nil, Cohort{s.window, lines}})
	}
	return troubled.In(s.free)
}

// house gives a cluster to the incident of its place, and merges the incidents that it takes whole into that one.
func (s side) house(c *cluster) {
	c, ruled := c.withoutRuled()
	if len(c.parts) == 0 {
		return
	}
	pieces := s.pieces(c)
	host := s.host(c, pieces)
	switch {
	case host == nil:
		host = s.open(s.kind, s.topology.scope(c.site, c.first()))
	case host.site != c.site:
		// A page that named one node does not stand for a region, nor does one that people have had time to read.
		read := s.window-(host.Settles-young) > recent
		if host.Severity == Critical && !host.Scattered && (read || host.site.tier <= tierNode && c.site.tier > tierNode) {
			host.note(EventSpread)
		}
		host.widened = true
		s.relocate(host, c.site, c.first())
	}
	if host.Scattered && !c.scattered && host.Severity == Critical && s.window-host.Since > recent {
		host.note(EventSpread) // With slow polls, any outage looks scattered at first, but not for so long.
	}
	stale := host.Paging() && s.window > host.Settles && !host.widened
	host.again = host.again || s.bringsBack(c, host)
	host.whole, host.Scattered = true, c.scattered
	host.ample = host.ample || c.lines >= s.policy.PageLines
	s.move(host, c.parts...)
	var older []part
	for _, piece := range pieces {
		if piece == host {
			continue
		}
		older = append(older, piece.parts(math.MinInt64, all)...)
		if stale && piece.Severity == Critical {
			host.note(EventSpread) // The piece's page ends, and the host's may have been acknowledged long ago.
		}
		s.merge(piece, host)
	}
	s.move(host, older...)
	if !host.Scattered { // A surge is no place.
		host.lend(ruled...)
	}
}

// bringsBack reports whether a cluster gives a page enough lines from tickets for another outage, and some were silenced out of it.
// Those are not new to it, nor have they failed again. But no acknowledgement covers lines that outlast their silence.
func (s side) bringsBack(c *cluster, page *tracked) bool {
	lines, had := 0, 0
	for _, p := range c.parts {
		if p.from != nil && p.from.Severity != Critical && !p.from.Scattered && p.Onset <= page.Settles {
			lines, had = lines+p.Lines.Len(), had+p.Lines.CountIn(page.ever.Word)
		}
	}
	return page.Paging() && had > 0 && lines >= s.outageLines(page)
}

// merge ends an incident whose lines have all gone to another.
func (t *Tracker) merge(piece, host *tracked) {
	piece.State, piece.MergedInto, piece.Ended = Merged, host.ID, t.now
	piece.note(EventMerged)
}

// pieces returns the incidents that are wholly part of a cluster, oldest first.
func (s side) pieces(c *cluster) []*tracked {
	pieces, taken := slices.Clone(c.seeds), map[*tracked]int{}
	for _, p := range c.parts {
		if p.from == nil || p.from.gathers() || !p.from.Scattered && p.from.site.tier > c.site.tier {
			continue
		}
		// A few lines that are back in a page must not take it to a wider place, which would ring.
		fewAreBack := c.lines < s.policy.PageLines && p.from.site != c.site && p.from.isRelapsedPage()
		if taken[p.from] += p.Lines.Len(); taken[p.from] == p.from.Lines && !fewAreBack {
			pieces = append(pieces, p.from)
		}
	}
	slices.SortFunc(pieces, func(a, b *tracked) int { return cmp.Compare(a.ID, b.ID) })
	return slices.Compact(pieces)
}

func (c *tracked) isRelapsedPage() bool { return c.pagedForPlace() && c.Relapsed > c.Paged }

// host returns the incident that a cluster continues, or nil. That is its place's, unless only one of its
// pieces has paged, which then survives so that nobody is paged again. A few lines bring back no page.
func (s side) host(c *cluster, pieces []*tracked) *tracked {
	here := func(severity Severity, live bool) *tracked {
		return s.find(c.site, func(h *tracked) bool {
			if (h == s.leaving || s.isFinishedWork(h)) && c.lines < s.policy.PageLines {
				return false
			}
			over := h.Scattered && h.State == Open && s.window > h.Settles // What follows a surge is another.
			return s.admits(h) && h.Scattered == c.scattered && !h.gathers() && !over && h.Severity == severity && h.State.Live() == live
		})
	}
	piece := func(severity Severity) *tracked {
		if at := slices.IndexFunc(pieces, func(p *tracked) bool { return p.Severity == severity }); at >= 0 {
			return pieces[at]
		}
		return nil
	}
	var resolved *tracked
	if c.lines >= s.policy.PageLines {
		resolved = here(Critical, false)
	}
	return cmp.Or(here(Critical, true), resolved, piece(Critical), here(Warning, true), here(Warning, false), piece(Warning))
}
