package incident

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// placeUnmeasured opens an incident where half of a region, or of the network, has no verdicts and has
// not just lost them. Collectors may never have reached it. A port or node may simply not be in service yet.
func (t *Tracker) placeUnmeasured() {
	if t.window%lately != 0 { // It is no news of one window.
		return
	}
	t.sides(Blind, func(s side) {
		lines, regions := s.history.unmeasured(s.has).Where(func(line uint32) bool { return !s.epoch.AwaitsRegion(line) }), map[site]*lineset.Set{}
		for line := range lines.All() {
			region := s.topology.from(tierRegion, line)
			if regions[region] == nil {
				regions[region] = new(lineset.Set)
			}
			regions[region].Push(line)
		}
		maps.DeleteFunc(regions, func(region site, dark *lineset.Set) bool { return 2*dark.Len() < s.topology.size(region) })
		var places []Cohort
		for _, dark := range regions {
			places = append(places, Cohort{Lines: *dark})
		}
		slices.SortFunc(places, func(a, b Cohort) int { return int(a.Lines.First()) - int(b.Lines.First()) })
		if 2*lines.Len() >= s.topology.Count() && len(lines) > 0 {
			places = []Cohort{{Lines: lines}}
		} else if len(places) >= 3 {
			places = []Cohort{{Lines: LinesOf(places)}}
		}
		for _, dark := range places {
			first := dark.Lines.First()
			at := s.topology.widen(s.topology.from(tierRegion, first), first, dark.Lines)
			s.house(&cluster{site: at, lines: dark.Lines.Len(), parts: []part{{nil, Cohort{s.window - Memory + 1, dark.Lines}}}})
		}
	})
}
