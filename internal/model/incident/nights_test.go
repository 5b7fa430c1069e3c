package incident_test

import (
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const hour = 360

// park is a town in which the first lines of a port are switched off after work.
type park struct {
	*scene
	down    func([]uint32) seen
	offices []uint32
}

func eachPark(t *testing.T, offices int, test func(*testing.T, *park)) {
	t.Parallel()
	for kind, down := range ways {
		t.Run(string(kind), func(t *testing.T) {
			p := &park{newTown(t), down, span(0, offices)}
			p.play(40, seen{})
			test(t, p)
		})
	}
}

// pass lets hours go by in which nothing changes. It plays the first windows of each.
func (s *scene) pass(hours int, w seen) {
	for range hours {
		s.play(40, w)
		s.window += hour - 40
	}
}

// evening takes two hours, in which the offices close one by one.
func (p *park) evening() {
	for n := range p.offices {
		p.play(2*hour/len(p.offices), p.down(p.offices[:n+1]))
	}
}

// closed keeps the offices closed for so many hours, and then open until the next evening. It returns the pages of each such spell.
func (p *park) closed(spells ...int) (pages []int) {
	for _, hours := range spells {
		before := p.pages()
		p.evening()
		p.pass(hours-2, p.down(p.offices))
		p.pass(24-hours%24, seen{})
		pages = append(pages, p.pages()-before)
	}
	return pages
}

// Offices that close give the same alerts as a fault that comes on line by line each evening.
func TestAGradualFaultAtTheSameHoursPagesEachDay(t *testing.T) {
	lengthy.Test(t)
	eachPark(t, 12, func(t *testing.T, p *park) {
		for week := range 3 {
			if got := p.closed(14, 14, 14, 14, 62); !slices.Equal(got, []int{1, 1, 1, 1, 1}) {
				t.Errorf("week %d has the pages %v", week, got)
			}
		}
	})
}

func TestADailyFaultOnASmallShareOfAPortPagesEachDay(t *testing.T) {
	t.Parallel()
	p := &park{newScene(t, 2*node), ways[incident.Fault], span(0, 10)}
	if pages := p.closed(6, 6, 6, 6); !slices.Equal(pages, []int{1, 1, 1, 1}) {
		t.Errorf("the pages are %v, and the incidents %q", pages, p.titles())
	}
}

func TestAPortThatIsWhollyOffAtNightStillPagesForACutInTheEvening(t *testing.T) {
	eachPark(t, 16, func(t *testing.T, p *park) {
		if got := p.closed(12, 12, 12); !slices.Equal(got, []int{1, 1, 1}) {
			t.Errorf("the nights have the pages %v", got)
		}
		for n := range 13 {
			p.play(45, p.down(p.offices[:n+1]))
		}
		if p.play(8, p.down(p.offices)); p.pages() != 4 {
			t.Errorf("%d pages", p.pages())
		}
	})
}

func TestAPlaceThatIsAsleepHidesNoOutage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, outage := range map[string]struct {
		pages int
		last  uint32
		play  func(*park)
	}{
		"it is cut at night":              {1, 15, func(p *park) { p.evening(); p.play(8, p.down(span(0, 16))) }},
		"its offices fail together":       {1, 11, func(p *park) { p.play(2, p.down(p.offices)) }},
		"its offices fail slowly, by day": {1, 11, func(p *park) { p.pass(15, seen{}); p.evening() }},
		"its offices stay on, then fail":  {1, 11, func(p *park) { p.pass(7, seen{}); p.evening() }},
		"its other lines fail slowly": {1, 15, func(p *park) {
			p.evening()
			for n := range 4 {
				p.play(40, p.down(span(0, 13+n)))
			}
		}},
		"its neighbour fails slowly": {2, 25, func(p *park) {
			p.evening()
			for n := range 10 {
				p.play(40, p.down(slices.Concat(p.offices, span(16, n+1))))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			eachPark(t, 12, func(t *testing.T, p *park) {
				nights := len(p.closed(12, 12, 12))
				if outage.play(p); p.pages() != nights+outage.pages || !p.holder(outage.last).Paging() {
					t.Errorf("%d pages after %d nights: %q", p.pages(), nights, p.titles())
				}
				if p.play(30, seen{}); slices.ContainsFunc(p.saved, func(i saved) bool { return i.Paging() }) {
					t.Errorf("after the repair, %q", p.titles())
				}
			})
		})
	}
}

func TestLongOrSuddenOutagesAndOldNightsAreNoHabit(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, before := range map[string]func(*park){
		"long": func(p *park) { p.closed(5*24+12, 36) },
		"old":  func(p *park) { p.closed(12, 12, 12); p.window += 22 * 24 * hour },
		"rare": func(p *park) {
			for range 2 {
				p.closed(12)
				p.window += 9 * 24 * hour
			}
		},
		"repaired": func(p *park) { p.closed(12, 12); p.window += 8 * 24 * hour },
		"weekly, from another day": func(p *park) {
			for _, well := range []int64{3, 4} {
				p.closed(84)
				p.window += well * 24 * hour
			}
		},
		"sudden": func(p *park) {
			for range 3 {
				p.pass(12, p.down(p.offices))
				p.pass(12, seen{})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachPark(t, 12, func(t *testing.T, p *park) {
				if before(p); p.closed(12)[0] != 1 {
					t.Error("a slow death did not page once")
				}
			})
		})
	}
}
