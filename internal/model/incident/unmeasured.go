package incident

import (
	"maps"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// placeUnmeasured opens an incident where half of a region, or of the network, has no verdicts and has
// not just lost them. Collectors may never have reached it. A port or node may simply not be in service yet.
func (t *Tracker) placeUnmeasured(warming func(lineset.Set) lineset.Set) {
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
		warmingUp := t.warmingUp(regions, warming)
		for region, dark := range regions {
			if warmingUp[region] {
				lines = lines.Without(*dark)
			} else {
				places = append(places, Cohort{Lines: *dark})
			}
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

// measureLone takes the lines that have just lost their first verdict, after one window. A slow poller's first poll gives such a verdict,
// since only its second shows how long a poll stands. So they count as having been measured unless their collectors are warming up on them.
func (t *Tracker) measureLone(warming func(lineset.Set) lineset.Set) {
	const asked = 8
	h := &t.history
	ids := h.issued[1]
	lone := lineset.Select(ids, func(at int) uint64 {
		existed := ^uint64(0) >> max(0, 64*at+64-ids)
		return existed & h.dark(at) &^ (h.blind.word(at, 1) | h.undecided[1].Word(at) | h.measured.Word(at))
	})
	if len(lone) == 0 {
		return
	}
	if sample := sampleOf(lone, asked); warming == nil || 2*warming(sample).Len() < sample.Len() {
		h.addMeasured(lone)
	}
}

// warmingUp returns the regions that are dark only because new lines are being learnt. It asks about a sample of each.
// That can err, so the lines that are left unexplained must be well under half of the region.
func (t *Tracker) warmingUp(regions map[site]*lineset.Set, warming func(lineset.Set) lineset.Set) map[site]bool {
	if warming == nil || len(regions) == 0 {
		return nil
	}
	const fewest, most, inAll = 2, 32, 256
	isNew := func(at int) uint64 { return ^t.history.measured.Word(at) }
	samples, asked := map[site]lineset.Set{}, lineset.Set(nil)
	for region, dark := range regions {
		samples[region] = sampleOf(dark.In(isNew), min(max(inAll/len(regions), fewest), most))
		asked = asked.Union(samples[region])
	}
	learnt, found := warming(asked), map[site]bool{}
	for region, dark := range regions {
		explained := dark.CountIn(isNew) * samples[region].CountIn(learnt.Word) / max(1, samples[region].Len())
		found[region] = 5*(dark.Len()-explained) < 2*t.topology.size(region)
	}
	return found
}

// sampleOf picks up to n lines. Steps of the golden ratio spread them evenly, and keep time with no port or committee.
func sampleOf(lines lineset.Set, n int) lineset.Set { return sampleFrom(lines, n, 0) }

// sampleFrom is sampleOf, after so many steps. Samples that follow each other come to all the lines in time.
func sampleFrom(lines lineset.Set, n, steps int) lineset.Set {
	var picks []int
	for i, all := 0, float64(lines.Len()); i < n; i++ {
		picks = append(picks, int(all*math.Mod(float64(steps+i)*math.Phi, 1)))
	}
	slices.Sort(picks)
	picks, at := slices.Compact(picks), -1
	return lines.Where(func(uint32) bool {
		if at++; len(picks) == 0 || picks[0] != at {
			return false
		}
		picks = picks[1:]
		return true
	})
}
