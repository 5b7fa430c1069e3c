package incident_test

import (
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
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
