package incident_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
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

// The first two nights, and the first two Saturdays, are just like a port that dies line by line.
func TestAPlaceWhoseModemsAreOffEveryNightStopsPaging(t *testing.T) {
	eachPark(t, 12, func(t *testing.T, p *park) {
		for week, want := range [][]int{{1, 1, 0, 0, 1}, {0, 0, 0, 0, 1}, {0, 0, 0, 0, 0}, {0, 0, 0, 0, 0}, {0, 0, 0, 0, 0}} {
			if got := p.closed(14, 14, 14, 14, 62); !slices.Equal(got, want) {
				t.Errorf("week %d has the pages %v, want %v", week, got, want)
			}
		}
		p.closed(14)
		p.evening()
		if p.pass(15, p.down(p.offices)); p.pages() != 5 {
			t.Errorf("%d pages, though the offices are still down on Wednesday morning", p.pages())
		}
	})
}

func TestAPortThatIsWhollyOffAtNightStillPagesForACutInTheEvening(t *testing.T) {
	eachPark(t, 16, func(t *testing.T, p *park) {
		if got := p.closed(12, 12, 12); !slices.Equal(got, []int{1, 1, 0}) {
			t.Errorf("the nights have the pages %v", got)
		}
		for n := range 13 {
			p.play(45, p.down(p.offices[:n+1]))
		}
		if p.play(8, p.down(p.offices)); p.pages() != 3 {
			t.Errorf("%d pages", p.pages())
		}
	})
}

func TestAPlaceThatIsAsleepHidesNoOutage(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]func(*park){
		"it is cut at night":              func(p *park) { p.evening(); p.play(8, p.down(span(0, 16))) },
		"its offices fail together":       func(p *park) { p.play(2, p.down(p.offices)) },
		"its offices fail slowly, by day": func(p *park) { p.pass(15, seen{}); p.evening() },
		"its offices stay on, then fail":  func(p *park) { p.pass(7, seen{}); p.evening() },
		"its other lines fail slowly": func(p *park) {
			p.evening()
			for n := range 4 {
				p.play(40, p.down(span(0, 13+n)))
			}
		},
		"its neighbour fails slowly": func(p *park) {
			p.evening()
			for n := range 10 {
				p.play(40, p.down(slices.Concat(p.offices, span(16, n+1))))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachPark(t, 12, func(t *testing.T, p *park) {
				p.closed(12, 12, 12)
				if outage(p); p.pages() != 3 {
					t.Errorf("%d pages, want the first two nights' and one more", p.pages())
				}
				if p.play(30, seen{}); slices.ContainsFunc(p.saved, func(i saved) bool { return i.Paging() }) {
					t.Errorf("after the repair, %q", p.titles())
				}
			})
		})
	}
}

func TestLongOrSuddenOutagesAndOldNightsAreNoHabit(t *testing.T) {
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

// A fault that comes on line by line each evening gives the same alerts as offices that close.
func TestLimitAGradualFaultAtTheSameHoursEachDayGetsOnlyATicketFromItsThird(t *testing.T) {
	eachPark(t, 12, func(t *testing.T, p *park) {
		live := func() []saved {
			return slices.DeleteFunc(slices.Clone(p.saved), func(i saved) bool { return !i.State.Live() })
		}
		p.closed(12, 12)
		for range 2 {
			p.evening()
			p.pass(10, p.down(p.offices))
			if got := live(); len(got) != 1 || got[0].Lines != 12 || !strings.HasSuffix(got[0].Title(), "in port north/olt-0/p0, as on earlier days") {
				t.Fatalf("at night, %q", p.titles())
			}
			if p.pass(12, seen{}); len(live()) > 0 || p.pages() != 2 {
				t.Errorf("by day, %d pages and %q", p.pages(), p.titles())
			}
		}
	})
}

func TestADailyFaultOnASmallShareOfAPortKeepsItsTicket(t *testing.T) {
	t.Parallel()
	p := &park{newScene(t, 2*node), ways[incident.Fault], span(0, 10)}
	pages := p.closed(6, 6, 6)
	if !slices.Equal(pages, []int{1, 1, 0}) || !slices.ContainsFunc(p.saved, func(i saved) bool { return i.Nightly && i.Peak == 10 }) {
		t.Errorf("the pages are %v, and the incidents %q", pages, p.titles())
	}
}

func TestAChangeOfTheClocksPagesForNoPlaceThatIsAsleep(t *testing.T) {
	eachPark(t, 12, func(t *testing.T, p *park) {
		p.closed(12, 12)
		for _, shift := range []int{1, -1, -1} {
			p.evening()
			p.pass(10+shift, p.down(p.offices))
			p.pass(12, seen{})
			if p.closed(12, 12); p.pages() != 2 {
				t.Fatalf("%d pages after a shift of %d hours", p.pages(), shift)
			}
		}
	})
}

func TestTheHabitsOfOnlySoManyPortsAreKept(t *testing.T) {
	t.Parallel()
	s, off := newScene(t, 20_000*port), every(port, 0, 20_000)
	s.tracker.RecallSightings([]incident.Sighting{{Slot: 24, Lines: lineset.SetOf(off...)}, {Slot: 48, Lines: lineset.SetOf(off...)}})
	s.window = 72*hour - 1
	if s.play(1, seen{blind: off}); s.sighted[0].Lines.Len() != 16384 {
		t.Errorf("it has noted lines of %d ports", s.sighted[0].Lines.Len())
	}
}

// BenchmarkANewHour times the window that reads three weeks of nights, in which half of the modems of 10,000 ports were off.
func BenchmarkANewHour(b *testing.B) {
	const lines, days = 10_000 * port, 22
	s, random := newScene(b, lines), rand.New(rand.NewPCG(1, 1))
	nights := make([]incident.Sighting, 24*days)
	for line := uint32(0); line < lines; line += 2 {
		for night := range days {
			for at, until := 24*night+random.IntN(3), 24*night+9+random.IntN(3); at < until; at++ {
				nights[at].Slot = int64(at)
				nights[at].Lines.Push(line)
			}
		}
	}
	for b.Loop() {
		s.tracker, s.window, s.measured = incident.NewTracker(incident.DefaultPolicy(), schedule), 24*days*hour, lineset.Set(nil)
		s.tracker.RecallSightings(nights)
		s.play(1, seen{})
	}
}
