package incident_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// failPolledAtRandom fails some lines beside the old faults. Each is polled at a moment of its own. It returns the live incidents.
func (s *scene) failPolledAtRandom(old, lines []uint32, poll int, seed uint64) []incident.Saved {
	draw, phases := rand.New(rand.NewPCG(seed, 3)), make([][]uint32, poll)
	for _, line := range lines {
		phase := draw.IntN(poll)
		phases[phase] = append(phases[phase], line)
	}
	down := slices.Clone(old)
	for _, polled := range phases {
		down = append(down, polled...)
		s.play(1, seen{clear: down})
	}
	s.play(40, seen{clear: down})
	return slices.DeleteFunc(slices.Clone(s.saved), func(i incident.Saved) bool { return !i.State.Live() })
}

func TestASmallStormThatReturnsOnSlowPollsIsOneIncident(t *testing.T) {
	for _, calm := range []int{8, 30} { // It is recovering, or resolved.
		for _, size := range []int{128, 240, node} {
			for _, poll := range []int{15, 30} {
				for seed := range uint64(20) {
					s, lines := newScene(t, 10*node), every(node/size, 0, size)
					s.play(150, seen{clear: lines})
					s.play(calm, seen{})
					if live := s.failPolledAtRandom(nil, lines, poll, seed); len(live) != 1 {
						t.Errorf("%d lines, calm for %d, polled every %d, seed %d: %q", size, calm, poll, seed, s.titles())
					}
				}
			}
		}
	}
}

func TestScatteredFaultsPageAfterAResolvedStormAsTheyWouldWithout(t *testing.T) {
	for _, few := range []int{smallCarrier / 40, smallCarrier / 25} {
		var pages [2]int
		for storms := range pages {
			s := newSmallCarrier(t)
			s.play(10, seen{clear: span(0, storms*smallCarrier)})
			s.play(80, seen{})
			s.play(40, seen{clear: every(smallCarrier/few, 0, few)})
			for _, i := range s.saved {
				if i.Severity == incident.Critical {
					pages[storms] += i.Flaps + 1
				}
			}
		}
		if pages[1] != pages[0]+1 {
			t.Errorf("%d faults page %d times, and %d times after a storm", few, pages[0], pages[1]-1)
		}
	}
}
