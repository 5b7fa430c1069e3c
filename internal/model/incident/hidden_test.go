package incident_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// These are real faults that a power cut, a held ticket or planned work could hide.

func TestACutThatIsPolledInPiecesIsNotTakenForLostGasps(t *testing.T) {
	s, off := newScene(t, 10*node), slices.Concat(span(0, 16), span(port, 3*port))
	for piece := range 4 {
		s.play(1, seen{off: off, clear: span(16, 8*(piece+1))})
	}
	if page := s.holder(16); s.pages() != 1 || page.Kind != incident.Fault || page.Lines != 32 {
		t.Errorf("%d pages: %q", s.pages(), s.titles())
	}
}

// cutInPieces plays a node's power cut, whose every port takes so many windows to poll.
func cutInPieces(t *testing.T, pieces uint32, seed uint64) *scene {
	s, cut := newScene(t, 10*node), powerCut(span(0, node), seed)
	for piece := range pieces {
		unpolled := func(line uint32) bool { return line%pieces > piece }
		s.play(1, seen{off: slices.DeleteFunc(slices.Clone(cut.off), unpolled), clear: slices.DeleteFunc(slices.Clone(cut.clear), unpolled)})
	}
	s.play(40, cut)
	return s
}

// Chance can put many lost gasps on one port, so about one such cut in a hundred does page.
func TestAPowerCutThatIsPolledInPiecesSeldomPages(t *testing.T) {
	lengthy.Test(t)
	pages := 0
	for seed := range uint64(40) {
		pages += cutInPieces(t, 30, seed).pages()
	}
	if pages > 2 {
		t.Errorf("40 power cuts made %d pages", pages)
	}
}

// With the slowest polls, chance may still put too many lost gasps among the first lines of one port.
func TestTheFirstLostGaspsOfAPowerCutThatIsPolledSlowlyWaitForIt(t *testing.T) {
	for pieces, mostTickets := range map[uint32]int{6: 0, 30: 2} {
		tickets := 0
		for seed := range uint64(10) {
			tickets += len(cutInPieces(t, pieces, 100+seed).saved) - 1
		}
		if tickets > mostTickets {
			t.Errorf("10 power cuts in %d pieces have %d other incidents", pieces, tickets)
		}
	}
}

func TestABrokenLineWaitsAMinuteAtMostForNeighboursThatGoOffWithIt(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(7, seen{off: every(port, 1, 4), clear: span(0, 1)})
	if s.holder(0).Kind != incident.Fault {
		t.Errorf("%q", s.titles())
	}
}

func TestABrokenLineDoesNotWaitAmongHouseholdsThatComeAndGo(t *testing.T) {
	s := newScene(t, 10*node)
	households := func() []uint32 { return every(31, int(s.window%31), 30) }
	for range 10 {
		s.play(1, seen{off: households()})
	}
	s.play(1, seen{off: households(), clear: span(node-1, 1)})
	s.expect("fault open warning line line-959 1")
}

func TestAHeldTicketComesThoughAPowerCutIsBesideIt(t *testing.T) {
	broken, off := span(0, 1), span(1, 3*port)
	for name, first := range map[string]seen{"it broke earlier": {clear: broken}, "it broke later": {off: off}} {
		s := newCarrier(t, 10*node, "ticket_after: 10m")
		s.play(12, first)
		if s.play(61, seen{off: off, clear: broken}); s.holder(0).Kind != incident.Fault {
			t.Errorf("%s: its incident is of the kind %q", name, s.holder(0).Kind)
		}
	}
}

func TestLostGaspsJoinTheirPowerCutUnderABriefSilence(t *testing.T) {
	s := newScene(t, 10*node)
	s.plan(time.Hour, incident.Plan{UpTo: 10 * time.Minute})(100, powerCut(span(0, 6*port), 1))
	s.expect("power open warning node region-0/node-0 288")
}

func TestTicketAfterHoldsNoPageForAWeakFault(t *testing.T) {
	s := newCarrier(t, 10*node, carriersPolicy)
	if s.play(6, seen{weak: span(hospital, 1)}); s.pages() != 1 {
		t.Errorf("%q", s.titles())
	}
}

func TestScatteredModemsThatAFirmwareWaveHasKilledPageOnceTheirTimeIsUp(t *testing.T) {
	for _, length := range []time.Duration{time.Minute, 4 * time.Hour} {
		s, killed := newCarrier(t, 40*node, "ticket_after: 1h"), seen{clear: every(52, 1, 700)}
		play := s.plan(length, incident.Plan{Label: facts.Label{Name: "model", Value: "F1"}, UpTo: 10 * time.Minute})
		play(60, killed)
		s.expect()
		if play(1, killed); len(s.heard()) != 1 {
			t.Errorf("work of %v: %q", length, s.titles())
		}
	}
}

func TestANodeThatStaysBlindPagesOnceWhenItsExcuseEnds(t *testing.T) {
	dark := seen{blind: span(0, node)}
	for name, story := range map[string]func(*scene){
		"a brief silence": func(s *scene) { s.plan(time.Hour, incident.Plan{UpTo: 10 * time.Minute})(200, dark) },
		"a power cut": func(s *scene) {
			s.play(20, seen{off: dark.blind})
			s.play(200, dark)
		},
	} {
		s := newScene(t, 10*node)
		if story(s); !slices.Equal(s.heard(), []string{"node region-0/node-0"}) {
			t.Errorf("after %s: %d pages", name, s.pages())
		}
	}
}

// Pings stop a poll before a line is known to be off, and the late lists of a missed window have only alerts.
func TestAPowerCutWhollyInsideAnOutageOfTheClusterPagesOnlyForARealFaultInIt(t *testing.T) {
	cut, deadPort := powerCut(span(0, node), 1), span(2*port, port)
	for name, c := range map[string]struct {
		seen
		pages bool
	}{
		"a node":            {cut, false},
		"a third of a port": {seen{off: span(0, 12)}, false},
		"with a dead port":  {cut.withDead(deadPort), true},
		"no power cut":      {seen{clear: span(0, node)}, true},
	} {
		s, asks := newScene(t, 10*node), 0
		s.wereOff = func(_ int64, lines lineset.Set) lineset.Set {
			asks++
			return lines.Where(func(line uint32) bool { return slices.Contains(c.off, line) })
		}
		began := s.window + 5
		s.play(60, seen{deferred: true})
		s.play(1, seen{})
		for after := range int64(50) {
			alerting := c.clear
			if after < 3 {
				alerting = slices.Sorted(slices.Values(slices.Concat(c.clear, c.off)))
			}
			s.commit(s.tracker.Late(began+after, true, s.clearAlerts(slices.Sorted(slices.Values(alerting)))))
		}
		if pages := slices.ContainsFunc(s.saved, func(i saved) bool { return i.Past && i.Paging() }); pages != c.pages || asks > 20 {
			t.Errorf("%s: after %d questions the incidents are %q", name, asks, s.titles())
		}
	}
}
