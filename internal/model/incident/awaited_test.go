package incident_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// pollEvery is how many windows pass between two polls of a line's state.
const pollEvery = 6

// losePings has each line lose a share of its pings, one a window. Its cause is awaited from a loss to the next answer or poll.
func (s *scene) losePings(share float64, seed uint64) {
	s.causes = func(window int64, lines lineset.Set) map[uint32]wire.Cause {
		causes := map[uint32]wire.Cause{}
		for line := range lines.All() {
			lost := rand.New(rand.NewPCG(seed, uint64(window)<<32|uint64(line))).Float64() < share
			if polled := (window+int64(line))%pollEvery == 0; lost && !polled {
				causes[line] = wire.CauseAwaited
			}
		}
		return causes
	}
}

// windowsToPage plays what each window says until something pages, and gives up after 40.
func (s *scene) windowsToPage(window func(n int) seen) int {
	for n := 1; n < 40; n++ {
		s.play(1, window(n))
		for _, c := range s.saved {
			if c.Paging() {
				return n
			}
		}
	}
	return 40
}

func TestALossyPortsPageWaitsForOnePollAtMost(t *testing.T) {
	off := span(node, 1)
	for name, window := range map[string]func(n int) seen{
		"clear": func(int) seen { return seen{off: off, clear: span(0, port)} },
		"weak":  func(int) seen { return seen{off: off, weak: span(0, port)} },
		"weak, and then clear": func(n int) seen {
			if n < 4 {
				return seen{off: off, weak: span(0, port)}
			}
			return seen{off: off, clear: span(0, port)}
		},
		"more and more lines": func(n int) seen { return seen{off: off, clear: span(0, min(port, 12+n))} },
	} {
		unheld, slowest := newScene(t, 10*node).windowsToPage(window), 0
		for seed := range uint64(20) {
			s := newScene(t, 10*node)
			s.losePings(0.3+0.03*float64(seed), seed)
			slowest = max(slowest, s.windowsToPage(window))
		}
		t.Logf("%s: %d windows at worst, and %d with no causes", name, slowest, unheld)
		if slowest > unheld+pollEvery+2 { // Lines whose alerts begin two windows apart fail together.
			t.Errorf("%s: the page is too late", name)
		}
	}
}

func TestALineWhosePollHasComeWaitsAgainInItsNextOutage(t *testing.T) {
	s, street := newScene(t, 10*node), span(0, port)
	s.play(2, seen{off: span(node, 1), weak: street})
	s.answer("")
	s.play(1, seen{off: span(node, 1), weak: street})
	s.play(8, seen{})
	s.answer(wire.CauseAwaited)
	s.play(5, seen{clear: street})
	s.expect()
}

func TestALossyPortThatIsBlindWaitsForOnePollAtMost(t *testing.T) {
	blind := func(int) seen { return seen{blind: span(0, port)} }
	unheld := newScene(t, 10*node).windowsToPage(blind)
	s := newScene(t, 10*node)
	s.losePings(0.5, 1)
	if got := s.windowsToPage(blind); got > unheld+pollEvery || unheld == 40 {
		t.Errorf("it pages after %d windows, and after %d with no causes", got, unheld)
	}
}
