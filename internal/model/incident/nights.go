package incident

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A business park's first night looks just like a port that dies line by line, so it pages. But its lines are down at the
// same hours day after day. The diary has, by hour, the lines that were down in such pages, or as they usually are.
// A line's spell is a run of hours that have it. Sudden outages are left out, so they teach nothing.

// These are hours of the clock, whatever the window.
const (
	day, week  = 24, 7 * 24
	nightsKept = 3*week + day
	// A line may go off so much earlier than it did before, and come on so much later.
	earlier, later = 3, 1
)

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

// noteNight writes this hour's lines in the diary.
func (t *Tracker) noteNight(asleep lineset.Set) {
	down := []Cohort{{Lines: asleep}}
	for _, c := range t.cases {
		if c.Gradual && c.site.tier <= tierNode {
			for _, p := range c.parts(math.MinInt64, t.history.down) {
				down = append(down, p.Cohort)
			}
		}
	}
	t.diary.note(entry{topicNights, t.sleepers.hour}, nightsKept+1, LinesOf(down))
}

// cutOff reports whether a place that has no line left is more than asleep:
// it has lost one that is usually up, or several together.
func (t *Tracker) cutOff(c *cluster) bool {
	return c.lines-t.old(c) >= 3 || slices.ContainsFunc(c.parts, func(p part) bool { return p.Lines.CountIn(t.sleepers.Word) < p.Lines.Len() })
}
