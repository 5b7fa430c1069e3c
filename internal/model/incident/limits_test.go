package incident_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A fault that spreads to those lines at that poll gives the same alerts, and must page. Once all have shown, nothing is news.
func TestLimitAWeakFaultOnSlowPollsPagesAgainForLinesThatShowLate(t *testing.T) {
	t.Parallel()
	s, draw, lines := newScene(t, 10*node), rand.New(rand.NewPCG(1, 1)), span(0, 4*port)
	if s.weakPolls(6, lines, draw); s.pages() < 2 {
		t.Errorf("%d pages: %q", s.pages(), s.titles())
	}
	s.weakPolls(20, lines, draw)
	before := s.pages()
	if s.weakPolls(20, lines, draw); s.pages() > before {
		t.Errorf("%d pages, and then %d: %q", before, s.pages(), s.titles())
	}
}

// A new fault of that line alone gives the same alerts. In the incident, it would be hidden or keep the page open.
func TestLimitALineThatShowsAnIncidentsFaultLateGetsItsOwnTicket(t *testing.T) {
	t.Parallel()
	s := newScene(t, 10*node)
	s.play(20, seen{clear: span(1, node-1)})
	s.play(10, seen{})
	if s.play(12, seen{clear: span(0, 1)}); s.holder(0).Scope.Level != incident.LevelLine || s.saved[0].Paging() {
		t.Errorf("a line that is polled after its node's repair: %q", s.titles())
	}

	s, broken := summarised(t, 7)
	if s.play(1, seen{clear: append(broken.clear, 7)}); s.holder(7).Scope.Level != incident.LevelLine {
		t.Errorf("a modem that was off: %q", s.titles())
	}
}

// Noise that strikes the same scattered lines at once each evening gives the same alerts, and must page.
func TestLimitASuddenRiseInModemsThatAreOffPagesEachEvening(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for kind, down := range ways {
		s, off := newScene(t, 20*node), every(2*port+1, 0, 60)
		for evening := range 4 {
			s.pass(8, down(off))
			if s.play(16*hour, seen{}); s.pages() != evening+1 {
				t.Errorf("%s: %d pages in %d evenings", kind, s.pages(), evening+1)
			}
		}
	}
}

// Subscribers who switch their modems off give the same alerts, and nine of those must wake nobody.
func TestLimitAPortThatDiesLineByLinePagesOnlyOnceTenAreDown(t *testing.T) {
	s := newTown(t)
	for lines := 1; lines <= 10; lines++ {
		if s.play(40, seen{clear: span(0, lines)}); s.pages() != lines/10 {
			t.Errorf("%d pages for %d lines", s.pages(), lines)
		}
	}
}
