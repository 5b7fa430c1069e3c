package incident_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASmallCutThatBeganInAnOutageOfTheClusterIsNoLostGasps(t *testing.T) {
	both := seen{clear: slices.Concat(span(0, 8), span(port, 8)), off: slices.Concat(span(8, port-8), span(port+8, port-8))}
	for name, c := range map[string]struct {
		powerLater int64
		want       []string
	}{
		"the power went later":          {40, []string{"node region-0/node-0"}},
		"it went in the same moment":    {0, nil},
		"the collectors have forgotten": {1000, nil},
	} {
		s := newScene(t, 10*node)
		cut := s.window + 5
		s.offFrom(cut+c.powerLater, both.off)
		s.play(90, seen{deferred: true})
		s.play(1, both)
		s.commit(s.tracker.Late(cut, true, s.clearAlerts(both.clear)))
		if s.play(100, both); !slices.Equal(s.heard(), c.want) {
			t.Errorf("%s: %q", name, s.titles())
		}
	}
}

func TestHouseholdsThatHaveLongBeenOffAreNoPowerCutWhateverPollsAreLost(t *testing.T) {
	households := every(3, 0, port/3)
	for seed := range uint64(10) {
		s, draw := newScene(t, 2*node), rand.New(rand.NewPCG(seed, 0))
		for n := range households {
			s.play(10, seen{off: households[:n+1]})
		}
		s.play(incident.Memory, seen{off: households})
		for range 5 {
			s.play(1+draw.IntN(40), []seen{{blind: households}, {undecided: households}}[draw.IntN(2)])
			s.play(1+draw.IntN(40), seen{off: households})
		}
		if slices.ContainsFunc(s.saved, func(i saved) bool { return i.Kind == incident.Power }) {
			t.Errorf("seed %d: %q", seed, s.titles())
		}
	}
}

func TestAPowerCutThatBeganWhileItsPollerWasAwayIsFound(t *testing.T) {
	s, street := newScene(t, 10*node), span(0, 6*port)
	s.play(60, seen{blind: street})
	s.play(1, powerCut(street, 1))
	if cut := s.holder(0); cut.Kind != incident.Power || cut.Lines != len(street) {
		t.Error(s.titles())
	}
}

func TestAPowerCutLeavesOutTheHouseholdsThatWentOffMinutesBefore(t *testing.T) {
	s, households := newScene(t, 10*node), span(3*port, 4)
	s.play(12, seen{off: households})
	s.play(60, seen{off: slices.Concat(span(0, 2*port), households)})
	s.expect("power open warning node region-0/node-0 96")
	s.play(20, seen{off: households})
	s.expect("power resolved warning node region-0/node-0 0")
}

func TestTheWorstPlaceOfAnIncidentThatIsOverIsNotTheLastToRecover(t *testing.T) {
	large, small := span(0, port), span(port, port/2)
	for _, down := range []func([]uint32) seen{func(l []uint32) seen { return seen{off: l} }, func(l []uint32) seen { return seen{clear: l} }} {
		s := newScene(t, 10*node)
		s.play(10, down(slices.Concat(large, small)))
		s.play(10, down(small))
		s.play(30, seen{})
		if got, want := s.saved[0].Where(), "region-0/node-0/port-0 (48 of 48), region-0/node-0/port-1 (24 of 48)"; got != want {
			t.Errorf("%s: the worst are %s", s.saved[0].Kind, got)
		}
	}
}

// A last-down cause keeps a line off when its fibre is cut, so the others of its port are all that alert.
func TestLinesThatAreOffDoNotPutTheBlameOnTheirNeighboursSplitter(t *testing.T) {
	s, draft := newScene(t, 10*node), facts.NewDraft()
	for line := range uint32(node) {
		must.Do(draft.Put(line, facts.Patch{Labels: []facts.Label{
			{Name: "feeder", Value: fmt.Sprint(line / port)}, {Name: "splitter", Value: fmt.Sprint(line / 8)},
		}}))
	}
	s.labels = draft.Table()
	for lines := 1; lines <= port-12; lines++ {
		s.play(4, seen{off: span(12, lines)})
	}
	if s.play(1, seen{off: span(12, port-12), clear: span(0, 12)}); s.holder(0).Shared.Label != "feeder" {
		t.Errorf("it blames %v", s.holder(0).Shared)
	}
}

func TestLinesThatARepairLeavesDownKeepTheirCause(t *testing.T) {
	for _, left := range []int{1, 2, 5} {
		s := newScene(t, 10*node)
		s.answer(wire.SignalLost)
		s.play(60, seen{clear: span(0, port)})
		s.play(60, seen{clear: span(0, left)})
		if ticket := s.holder(0); ticket.Paging() || ticket.Cause != wire.SignalLost {
			t.Errorf("%d lines: %q", left, s.titles())
		}
	}
}

func TestAnswersThatAreMissedDoNotEndTheWaitForACause(t *testing.T) {
	street := span(0, 4*port)
	for seed := range uint64(20) {
		s, draw := newScene(t, 2*node), rand.New(rand.NewPCG(seed, 0))
		for range 4 {
			s.answer(wire.CauseAwaited)
			s.play(1, seen{clear: street})
			s.answer(wire.CauseUnanswered)
			s.play(draw.IntN(7), seen{clear: street})
		}
		s.play(1, seen{off: street})
		s.expect("power open warning node region-0/node-0 192")
	}
}

func TestSilenceHoldsAPageForAMinuteAtMostAndBeginsNoWait(t *testing.T) {
	for awaited, want := range []int{1, 7} {
		s, dead := newScene(t, 2*node), seen{clear: span(0, port)}
		s.answer(wire.CauseAwaited)
		s.play(awaited, dead)
		s.answer(wire.CauseUnanswered)
		if got := s.windowsToPage(func(int) seen { return dead }); got != want || s.holder(0).Cause != "" {
			t.Errorf("after %d windows of waiting, it pages in %d more: %q", awaited, got, s.titles())
		}
	}
}

// Modems that are slow to start go from off to blind too, but their states are still polled.
func TestANodeThatGoesDarkInAPowerCutPagesOnceAfterTwoMinutes(t *testing.T) {
	for stopped, pages := range map[bool]int{true: 1, false: 0} {
		s, cut := newScene(t, 10*node), powerCut(span(0, node), 1)
		playDark := func(windows int) {
			for range windows {
				w := s.record(seen{blind: span(0, node)})
				w.Unpolled = func(lines lineset.Set) lineset.Set { return lines.Where(func(uint32) bool { return stopped }) }
				s.step(w)
			}
		}
		s.play(10, cut)
		playDark(11)
		s.expectPages(0)
		if playDark(1); s.pages() != pages {
			t.Errorf("its samples have stopped: %t, and the incidents are %q", stopped, s.titles())
		}
		playDark(6)
		s.play(60, cut)
		if power := s.holder(0); s.pages() != pages || power.Kind != incident.Power || power.Lines != node {
			t.Errorf("its samples had stopped: %t, and once they are back the incidents are %q", stopped, s.titles())
		}
	}
}

// On an evening, households that have lost their gasps come too fast to be listed.
func TestAHoldAddsNoTicketsForAnEveningsLostGasps(t *testing.T) {
	for _, policy := range []string{"", "ticket_after: 5m"} {
		s, standing, households := newScene(t, 200*node), every(4*port, 1, 1000), every(node, 0, 180)
		s.label(policy, nil)
		s.play(80, seen{clear: standing}) // Beside these, the evening is no surge.
		for window := range 130 {
			s.play(1, seen{clear: slices.Concat(standing, households[:min(2*window, len(households))])})
		}
		if tickets := slices.DeleteFunc(s.saved, func(i saved) bool { return i.Scope.Level != incident.LevelLine }); len(tickets) != 48 {
			t.Errorf("under %q, %d lines have tickets", policy, len(tickets))
		}
	}
}

func TestLostGaspsDoNotPageAsTheirDarkNodeIsPolledAgain(t *testing.T) {
	for _, dark := range []int{13, 16, 20, 23} {
		s, cut := newScene(t, 10*node), powerCut(span(0, node), 1)
		s.play(40, cut)
		for range dark {
			w := s.record(seen{blind: span(0, node)})
			w.Unpolled = func(lines lineset.Set) lineset.Set { return lines }
			s.step(w)
		}
		if s.play(100, cut); s.pages() != 1 || s.holder(cut.clear[0]).Kind != incident.Power {
			t.Errorf("after %d dark windows: %q", dark, s.titles())
		}
	}
}

func TestAShortPowerCutDoesNotPageIfItsNodeStopsListingOnlyTheModemsThatAreOff(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(5, seen{off: span(0, port)})
	for range 25 {
		w := s.record(seen{blind: span(0, port)})
		w.Unpolled = func(lines lineset.Set) lineset.Set { return lines }
		s.step(w)
	}
	s.play(40, seen{})
	s.expectPages(0)
}
