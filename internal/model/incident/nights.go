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
	// A line may go off so much earlier than it did before, and come on so much later.
	earlier, later = 3, 1
)

// mostPorts bounds the ports that are watched before they have paged, and so the diary's size.
const mostPorts = 4096

// A rhythm is how often spells repeat, and the longest that can.
type rhythm struct{ period, longest int64 }

var nights, weekends = rhythm{day, 18}, rhythm{week, 4 * day}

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

// usual returns the lines that had a spell about this hour in two earlier periods. One that has been down for too long is not among them.
func (d *diary) usual(now int64, r rhythm) (twice lineset.Set) {
	var spells []Cohort // those that go on, by their first hour
	byPeriod := make([]lineset.Set, (nightsKept+earlier)/r.period+1)
	for hour := now - nightsKept; hour < now; hour++ {
		down := d.lines[entry{topicNights, hour}]
		for i, s := range spells {
			over, ago := s.Lines.Without(down), (now+earlier-s.Onset)/r.period
			if spells[i].Lines = s.Lines.Without(over); hour-s.Onset <= r.longest && now-ago*r.period < hour+later {
				byPeriod[ago] = byPeriod[ago].Union(over)
			}
		}
		spells = append(spells, Cohort{hour, down.Without(d.lines[entry{topicNights, hour - 1}])})
		spells = slices.DeleteFunc(spells, func(s Cohort) bool { return len(s.Lines) == 0 })
	}
	var once lineset.Set
	for _, lines := range byPeriod[1:] {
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
	noted := []Cohort{{Lines: t.asleep()}}
	for _, c := range t.cases {
		if c.Gradual && c.Lines > 0 && c.site.tier <= tierNode {
			watched[c.site], down = true, append(down, c.parts(math.MinInt64, t.history.down)...)
		}
	}
	ports := slices.DeleteFunc(t.topology.takeCensus(down).tiers[tierPort], func(d *district) bool { return d.lines < t.policy.PageLines })
	slices.SortStableFunc(ports, func(a, b *district) int { return b.lines*a.size - a.lines*b.size })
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
