package incident

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Usual is how many scattered lines begin to alert, and to go blind, in a window. Most are modems that are switched off.
type Usual struct {
	Faults float64 `json:"faults"`
	Blind  float64 `json:"blind"`
	// Brief is the part of Blind that does not last.
	Brief float64 `json:"brief,omitempty"`
}

func (u *Usual) fade() {
	u.Faults, u.Blind, u.Brief = u.Faults-u.Faults/usualSpan, u.Blind-u.Blind/usualSpan, u.Brief-u.Brief/usualSpan
}

func (s side) usualRate() *float64 {
	if s.kind == Blind {
		return &s.usual.Blind
	}
	return &s.usual.Faults
}

// tooMany returns how many scattered lines of a site are far more than usual, within young windows.
func (s side) tooMany(at site) int {
	least := burst
	if s.kind == Blind {
		least = max(20, s.topology.size(at)/2000)
	}
	usual := *s.usualRate()
	if s.lasting {
		usual -= s.usual.Brief
	}
	return max(least, s.policy.PageLines) + int(4*young*usual*s.share(at))
}

func (s side) share(at site) float64 {
	return float64(s.topology.size(at)) / float64(s.topology.Count())
}

// rate counts a site's scattered lines: the young ones, and those of them that have no incident yet.
type rate struct{ young, new int }

// surges reports whether a site's scattered lines should page. Modems that are switched off alert as faults, and their
// rate leaps in the evening. So faults must also come at once, or be many beside the scattered ones that stand.
func (s side) surges(at site, r rate) bool {
	standing := 0.0
	for _, c := range s.cases {
		if c.Kind == Fault && s.kind == Fault && c.site.tier >= tierRegion && !dominant(c.Lines, s.topology.size(c.site)) {
			standing += float64(c.Lines) * s.share(at)
		}
	}
	return r.young >= s.tooMany(at) && float64(max(6*r.young, 100*r.new)) >= standing
}

// gathers reports whether an incident collects single faults, which are too many to list or share a label. It never pages.
func (c *tracked) gathers() bool { return c.Scattered && c.Severity != Critical && !c.whole }

// scatter places the loose lines that belong to no cluster. The overdue ones only wait for their tickets.
func (s side) scatter(rest []part, overdue lineset.Set, g *grouping) {
	var scattered []part
	var fitful, newcomers, lasted lineset.Set
	for _, p := range rest {
		switch {
		case p.from == nil && s.kind == Fault:
			newcomers = s.joinPorts(p.Lines.In(g.sure))
			fitful = p.Lines.Without(p.Lines.In(g.sure)).Where(func(line uint32) bool { return g.comesAndGoes(s.history.alerts.past(line)) })
			// A line whose ticket is held stays loose. It counts towards a surge while it is young, and towards the usual rate once.
			scattered = append(scattered, p.with(newcomers))
			newcomers = newcomers.In(func(at int) uint64 { return ^s.heldBack.lines.Word(at) })
		case p.from == nil:
			p.Lines = s.joinPorts(p.Lines)
			unexcused := p.Lines.In(s.justUnexcused().Word)
			newcomers, scattered = p.Lines.In(s.history.lost(shortestDark, shortestDark)).Union(unexcused), append(scattered, p)
			lasted = p.Lines.In(s.history.lost(lastingDark, lastingDark)).Union(unexcused)
		case p.from.Scattered || p.from.Ruled || p.from.site.tier == tierLine:
			scattered = append(scattered, p)
		}
	}
	surge, scattered := s.surge(scattered)
	if surge == nil && s.kind == Blind {
		surge = s.lastingSurge(scattered)
	}
	if surge != nil {
		s.houseSurge(surge)
	}
	if !s.silenced { // One surge should not hide the next, so it counts for little.
		most := s.tooMany(network)
		if *s.usualRate() += float64(min(newcomers.Len(), most)) / usualSpan; s.kind == Blind {
			s.usual.Brief += float64(min(newcomers.Len(), most)-min(lasted.Len(), most)) / usualSpan
		}
	}
	if s.kind == Fault {
		s.list(s.withoutHeld(append(s.groupByLabels(scattered), part{nil, Cohort{s.window, overdue}})), nil)
		if s.singles() >= crowd || slices.ContainsFunc(s.cases, s.summarises) {
			s.gather(part{nil, Cohort{s.window, fitful}}) // A line that is always a little broken shows so before it is sure.
		}
	}
}

// lastingSurge judges the lines that have stayed blind by themselves, so that those which are only ever blind briefly cannot hide them.
func (s side) lastingSurge(parts []part) *cluster {
	s.lasting = true
	var lasting []part
	stayed := s.newlyDark(lastingDark)
	for _, p := range parts {
		lasting = append(lasting, p.with(p.Lines.In(stayed)))
	}
	surge, _ := s.surge(lasting)
	return surge
}

// joinPorts adds lines to the open incidents of their ports. It returns the others.
func (s side) joinPorts(lines lineset.Set) lineset.Set {
	return lines.Where(func(line uint32) bool {
		port := s.topology.holding(line)
		host := s.find(port, func(c *tracked) bool { return port.tier == tierPort && s.admits(c) && c.Lines > 0 && !s.spent(c) })
		s.move(host, part{nil, Cohort{s.window, lineset.SetOf(line)}})
		return host == nil
	})
}

// surge finds the scattered lines that are too many for one region, or else for the network. It also returns the others.
func (s side) surge(parts []part) (surge *cluster, rest []part) {
	rates, total := map[site]*rate{}, rate{}
	for _, p := range parts {
		for line, n := range s.topology.counts(p.Lines) {
			region := s.topology.from(tierRegion, line)
			if rates[region] == nil {
				rates[region] = new(rate)
			}
			rates[region].young += n
			if p.from == nil {
				rates[region].new += n
			}
		}
	}
	maps.DeleteFunc(rates, func(region site, r *rate) bool {
		total = rate{total.young + r.young, total.new + r.new}
		return region == network || !s.surges(region, *r)
	})
	if len(rates) == 0 && !s.surges(network, total) {
		return nil, parts
	}
	surge = &cluster{site: network, scattered: true, lines: total.young}
	for region, r := range rates {
		if len(rates) == 1 && !s.surges(network, rate{total.young - r.young, total.new - r.new}) {
			surge.site, surge.lines = region, r.young
		}
	}
	for _, p := range parts {
		inside := p.Lines.Where(func(line uint32) bool { return s.topology.from(surge.site.tier, line) == surge.site })
		surge.parts, rest = append(surge.parts, p.with(inside)), append(rest, p.with(p.Lines.Without(inside)))
	}
	surge.parts = slices.DeleteFunc(surge.parts, part.empty)
	return surge, rest
}

func (p part) empty() bool { return len(p.Lines) == 0 }

// houseSurge is house, unless most of the lines were in one outage there that is over.
// With slow polls, that is what its return looks like at first.
func (s side) houseSurge(c *cluster) {
	for _, at := range []site{c.site, network} {
		if storm := s.find(at, func(h *tracked) bool {
			had := 0
			for _, p := range c.parts {
				had += p.Lines.CountIn(h.ever.Word)
			}
			return s.admits(h) && h.Severity == Critical && !h.Scattered && h.State != Open && 2*had > c.lines
		}); storm != nil {
			c.site, c.scattered = at, false
			break
		}
	}
	s.house(c)
}

// list gives each of some scattered faults an incident of its own, while people can still read so many, and gathers the others.
// Lines that are in an incident stay there, unless that is being taken apart.
func (s side) list(parts []part, ending *tracked) {
	clear, singles := 0, s.singles()
	for _, p := range parts {
		clear += p.Lines.CountIn(s.history.clear.Word)
	}
	summaries := slices.DeleteFunc(slices.Clone(s.cases), func(c *tracked) bool { return !s.summarises(c) })
	// In a summary's first hour, the lines that are always a little broken have not yet shown it.
	settled := slices.ContainsFunc(summaries, func(c *tracked) bool { return s.window-c.Window >= Reopen })
	for _, p := range parts {
		if p.from != nil && p.from != ending {
			continue
		}
		tooMany := max(clear, s.heldWith(p)) >= burst
		gathered := p.Lines.Where(func(line uint32) bool {
			own := site{tierLine, line}
			host := s.find(own, s.admits)
			sudden := s.history.clear.Has(line) && s.history.alerts.past(line).runs() == 1
			known := slices.ContainsFunc(summaries, func(c *tracked) bool { return c.ever.Has(line) })
			switch crowded := singles >= crowd; {
			case host != nil:
			case s.pagesAlone(line):
				host = s.open(Fault, s.topology.scope(own, line))
			case tooMany, known && (crowded || !sudden):
				return true
			case crowded && sudden && s.strayed(topicStrays, line, 0) >= 2, known && s.strayed(topicRepeats, line, 0) >= 2:
				return true
			case crowded && !sudden && (!settled || singles >= 2*crowd):
				return true
			case (crowded || len(summaries) > 0) && !sudden && s.strayed(topicStrays, line, onsetTakes+1) > 0:
				return true
			default:
				host, singles = s.open(Fault, s.topology.scope(own, line)), singles+1
			}
			s.move(host, p.with(lineset.SetOf(line)))
			return false
		})
		s.gather(p.with(gathered))
	}
}

// summarises reports whether an incident is one of scattered faults.
func (s side) summarises(c *tracked) bool { return s.admits(c) && c.Scattered && !c.gathersByLabel() }

// singles counts the incidents of single lines that have opened in the last hour.
func (s side) singles() (n int) {
	for _, c := range s.cases {
		if c.site.tier == tierLine && c.State != Merged && s.window-c.Window < Reopen {
			n++
		}
	}
	return n
}

// gather gives lines to the pool. Those of a surge that still has nearly all its lines return to that, as its page is far from its end.
func (s side) gather(p part) {
	for _, c := range s.cases {
		if p.from == nil && s.summarises(c) && c.Paging() && c.Lines > 0 && nearlyAll(c.Lines, c.Height) {
			s.move(c, p.with(p.Lines.In(c.ever.Word)))
			p.Lines = p.Lines.In(s.free)
		}
	}
	pool := s.pool()
	if pool == nil && !p.empty() {
		pool = s.open(Fault, Scope{Level: LevelNetwork})
		pool.Scattered = true
	}
	s.move(pool, p)
}

// pool returns the incident that gathers, or nil.
func (s side) pool() *tracked {
	return s.find(network, func(c *tracked) bool { return s.summarises(c) && c.gathers() })
}
