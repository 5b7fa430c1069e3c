package incident

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A cut cable's lines may share no place. If a label sets them apart, they share one ticket, whose Shared names that label.
// Like the pool, it gathers: it never pages, and its lines still count wherever they could make a page.

// gathersByLabel reports whether an incident is such a ticket.
func (c *tracked) gathersByLabel() bool { return c.gathers() && c.Shared.Label != "" }

// groupByLabels gives such tickets to young scattered faults that have no incident, or one of their own. It returns the other lines.
func (s side) groupByLabels(parts []part) []part {
	var lines, fresh lineset.Set
	for _, p := range parts {
		if p.from == nil {
			fresh = p.Lines
		}
		if p.from == nil || p.from.site.tier == tierLine && !p.from.Ruled {
			lines = lines.Union(p.Lines)
		}
	}
	if len(fresh) == 0 || lines.Len() > labelSample || len(s.labels.LabelNames()) == 0 {
		return parts
	}
	having, loose := map[facts.Label]lineset.Set{}, lines
	for line := range lines.All() {
		for _, label := range s.labels.Of(line).Labels {
			having[label] = having[label].Union(lineset.SetOf(line))
		}
	}
	for _, label := range slices.SortedFunc(maps.Keys(having), func(a, b facts.Label) int {
		return cmp.Or(having[b].Len()-having[a].Len(), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Value, b.Value))
	}) {
		own := having[label].In(loose.Word)
		if own.CountIn(fresh.Word) == 0 {
			continue
		}
		if host := s.labelHost(label, own, lines.Len()); host != nil {
			loose = loose.Without(own)
			s.gatherInto(host, parts, own)
		}
	}
	return parts
}

// labelHost returns the ticket for some lines that have a label, of so many that are down, or nil if that may be coincidence.
func (s side) labelHost(label facts.Label, lines lineset.Set, down int) *tracked {
	var host *tracked
	for _, c := range s.cases {
		if s.admits(c) && c.gathersByLabel() && c.Shared.Label == label.Name && c.Shared.Value == label.Value {
			host = c
		}
	}
	if host != nil && host.State == Open && s.window-host.Since < young {
		return host
	}
	if lines.Len() < 3 {
		return nil
	}
	neighbours := s.neighbours(network, lines.First())
	others := s.countLabelled(neighbours, label)
	share := float64(others+1) / float64(len(neighbours)+1)
	if !unlikely(lines.Len(), share*float64(down), 1/share) {
		return nil
	}
	if host == nil {
		first := lines.First()
		host = s.open(Fault, s.topology.scope(s.topology.widen(s.topology.holding(first), first, lines), first))
		host.Scattered, host.Shared = true, Shared{label.Name, label.Value, 100, percentUp(others, len(neighbours))}
	}
	return host
}

// gatherInto moves some lines out of their parts, and merges their own incidents into their new one.
func (s side) gatherInto(host *tracked, parts []part, lines lineset.Set) {
	for at, p := range parts {
		taken := p.Lines.In(lines.Word)
		s.move(host, p.with(taken))
		if parts[at].Lines = p.Lines.Without(taken); p.from != nil && len(taken) > 0 {
			s.merge(p.from, host)
		}
	}
	lines = LinesOf(host.cohorts)
	s.settle(host, s.topology.widen(s.topology.holding(lines.First()), lines.First(), lines), lines.First())
}
