package incident

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A business park's first night looks just like a port that dies line by line, so it pages. But its lines are down at the
// same hours day after day. The diary has, by hour, the lines that were down in such places.
// A line's spell is a run of hours that have it. Sudden outages are left out, so they teach nothing.

// These are hours of the clock, whatever the window.
const (
	day, week  = 24, 7 * 24
	nightsKept = 3*week + day
	// A line may go off so much earlier or later than it did before, and come on so much later.
	earlier, stayingUp, later = 3, 4, 1
)

// These bound the ports that are watched before they have paged, and those whose habits are renewed, and so the diary's size.
const mostPorts, mostAsleep = 4096, 16384

// A rhythm is how often spells repeat, the longest that can, and for how many periods one counts.
type rhythm struct{ period, longest, periods int64 }

var nights, weekends = rhythm{day, 18, 7}, rhythm{week, 4 * day, 3}

// sleepers are the lines that are usually down in one hour.
type sleepers struct {
	hour int64
	lineset.Bitmap
}

func (t *Tracker) findSleepers() {
	if hour := t.now.Unix() / 3600; hour != t.sleepers.hour {
		t.sleepers = sleepers{hour, t.diary.usual(hour, nights).Union(t.diary.usual(hour, weekends)).Bitmap()}
	}
}

// usual returns the lines that had a spell about this hour in two earlier periods.
// One that has been down for too long is not among them, nor one that was still up long after that spell began.
func (d *diary) usual(now int64, r rhythm) (twice lineset.Set) {
	var spells []Cohort // those that go on, by their first hour
	byPeriod := make([]lineset.Set, r.periods+2)
	for hour := now - r.periods*r.period - day; hour < now; hour++ {
		down := d.lines[entry{topicNights, hour}]
		for i, s := range spells {
			over, ago := s.Lines.Without(down), (now+earlier-s.Onset)/r.period
			if spells[i].Lines = s.Lines.Without(over); hour-s.Onset <= r.longest && now-ago*r.period < hour+later {
				if due := s.Onset + ago*r.period + stayingUp; due < now {
					over = over.In(d.lines[entry{topicNights, due}].Word)
				}
				byPeriod[ago] = byPeriod[ago].Union(over)
			}
		}
		spells = append(spells, Cohort{hour, down.Without(d.lines[entry{topicNights, hour - 1}])})
		spells = slices.DeleteFunc(spells, func(s Cohort) bool { return len(s.Lines) == 0 })
	}
	var once lineset.Set
	for _, lines := range byPeriod[1 : r.periods+1] {
		once, twice = once.Union(lines), twice.Union(lines.In(once.Word))
	}
	overdue := twice
	for hour := now - r.longest; hour < now; hour++ {
		overdue = overdue.In(d.lines[entry{topicNights, hour}].Word)
	}
	return twice.Without(overdue)
}

func (t *Tracker) asleep() lineset.Set {
	return lineset.Select(64*len(t.sleepers.Bitmap), t.sleepers.Word).In(t.active.Word).In(t.history.down)
}

// noteNight writes down the lines that are asleep, and those that are down in a place that has paged gradually or could.
func (t *Tracker) noteNight() {
	if t.window%young != 0 {
		return
	}
	down, watched := t.down(all), map[site]bool{}
	asleep, dropped := t.asleep(), map[site]bool{}
	for rank, d := range t.worstPorts([]part{{nil, Cohort{Lines: asleep}}}, 1) {
		if rank >= mostAsleep {
			dropped[d.site] = true
		}
	}
	noted := []Cohort{{Lines: asleep.Where(func(line uint32) bool { return !dropped[t.topology.holding(line)] })}}
	for _, c := range t.cases {
		if c.Gradual && c.Lines > 0 && c.site.tier <= tierNode {
			watched[c.site], down = true, append(down, c.parts(math.MinInt64, t.history.down)...)
		}
	}
	ports := t.worstPorts(down, t.policy.PageLines)
	for _, d := range ports[:min(len(ports), mostPorts)] {
		watched[d.site] = true
	}
	for _, p := range down {
		if len(watched) > 0 {
			noted = append(noted, Cohort{Lines: p.Lines.Where(func(line uint32) bool {
				return watched[t.topology.holding(line)] || watched[t.topology.from(tierNode, line)]
			})})
		}
	}
	t.diary.note(entry{topicNights, t.sleepers.hour}, nightsKept+1, LinesOf(noted))
}

// worstPorts returns the ports that have at least so many of some lines, the greatest share first.
func (t *Tracker) worstPorts(parts []part, least int) []*district {
	ports := slices.DeleteFunc(t.topology.takeCensus(parts).tiers[tierPort], func(d *district) bool { return d.lines < least })
	slices.SortStableFunc(ports, func(a, b *district) int { return b.lines*a.size - a.lines*b.size })
	return ports
}

// houseSleepers gives a ticket to a port or node that would page but for its habit, since that may be a fault that returns daily.
// Young lines stay loose, and a place's own warning keeps its lines, so that no page comes later for it.
func (s side) houseSleepers(c *cluster) {
	asleep := cluster{site: c.site}
	for _, p := range c.parts {
		alone := p.from == nil || p.from.gathers() || p.from.site.tier == tierLine
		if p = p.with(s.oldLines(p).In(s.sleepers.Word)); alone && !p.empty() {
			asleep.parts = append(asleep.parts, p)
		}
	}
	if s.nightly = true; c.site.tier <= tierNode {
		s.houseSlow(&asleep)
	}
}

// moreThanAsleep reports whether a place, which has so many lines in service, has lost several that are usually up.
// If it has no line left, one of those will do, and so will several of any kind that failed together.
func (t *Tracker) moreThanAsleep(c *cluster, inService int) bool {
	const several = 3
	awake := c.lines
	for _, p := range c.parts {
		awake -= p.Lines.CountIn(t.sleepers.Word)
	}
	if c.lines >= inService && awake < c.lines {
		return awake > 0 || c.lines-t.old(c) >= several
	}
	return awake >= several && notable(awake, inService) && t.mostlyOld(c)
}
