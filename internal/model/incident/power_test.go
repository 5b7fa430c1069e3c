package incident_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// powerCut is some lines without power, of which a tenth have lost their dying gasps.
func powerCut(lines []uint32, seed uint64) (cut seen) {
	draw := rand.New(rand.NewPCG(seed, 1))
	for _, line := range lines {
		if draw.IntN(10) == 0 {
			cut.clear = append(cut.clear, line)
		} else {
			cut.off = append(cut.off, line)
		}
	}
	return cut
}

// withDead adds some lines that alert, and are not off.
func (w seen) withDead(lines []uint32) seen {
	w.clear, w.off = slices.Concat(w.clear, lines), lineset.Without(w.off, lines)
	return w
}

func (s *scene) answer(cause wire.Cause) {
	s.causes = func(_ int64, lines lineset.Set) map[uint32]wire.Cause {
		causes := map[uint32]wire.Cause{}
		for line := range lines.All() {
			causes[line] = cause
		}
		return causes
	}
}

func TestHouseholdsThatAreOffOpenNothing(t *testing.T) {
	s := newScene(t, 20*node)
	s.play(40, seen{off: every(30, 0, 20*node/30)})
	s.play(40, seen{})
	s.expect()
}

func TestAPowerCutAcrossNodesIsOneWarningWithItsLostGasps(t *testing.T) {
	for seed := range uint64(20) {
		s, street := newScene(t, 10*node), span(node-3*port-15, 6*port)
		s.play(100, powerCut(street, seed))
		s.expect("power open warning region region-0 288")
		s.play(6, seen{clear: powerCut(street, seed).clear}) // They are the last to start.
		s.play(60, seen{off: street[100:101]})               // One household has switched off.
		s.expect("power resolved warning region region-0 0")
	}
}

func TestAPortThatLosesItsSignalPagesBeforeDuringAndAfterAPowerCut(t *testing.T) {
	cut, dead := powerCut(span(0, 6*port), 1), span(port, port)
	for name, story := range map[string][]seen{
		"before":                   {{clear: dead}, cut.withDead(dead)},
		"in the same moment":       {cut.withDead(dead)},
		"during":                   {cut, cut.withDead(dead)},
		"as the power returns":     {cut, {clear: dead}},
		"ten live lines, later on": {{off: span(port, port-10)}, {off: span(port, port-10), clear: dead[port-10:]}},
	} {
		s := newScene(t, 10*node)
		s.answer(wire.SignalLost)
		for _, w := range story[:len(story)-1] {
			s.play(12, w)
		}
		s.play(1, story[len(story)-1])
		page := s.holder(dead[port-1])
		if s.pages() != 1 || !page.Paging() || page.Scope.Level != incident.LevelPort || page.Cause != wire.SignalLost {
			t.Errorf("%s: %q", name, s.titles())
		}
	}
}

func TestABrokenFibreInAPowerCutGetsItsOwnTicketOnceItCanBeToldApart(t *testing.T) {
	street, broken := span(0, 4*port), uint32(7)
	cut := seen{off: lineset.Without(street, []uint32{broken})}
	for name, story := range map[string][]seen{
		"it breaks later":               {cut, cut.withDead([]uint32{broken})},
		"it stays down after the power": {cut.withDead([]uint32{broken}), {clear: []uint32{broken}}},
	} {
		s := newScene(t, 10*node)
		for _, w := range story {
			s.play(42, w)
		}
		if s.holder(broken).Scope.Level != incident.LevelLine || s.pages() > 0 {
			t.Errorf("%s: %q", name, s.titles())
		}
	}
}

func TestBeingOffEndsNoFaultAndKeepsNoRepairedIncidentOpen(t *testing.T) {
	s, dim := newScene(t, 10*node), span(0, port)
	s.play(6, seen{clear: append(dim, node)})
	s.play(90, seen{off: append(dim, node)})
	s.expect("fault open critical port region-0/node-0/port-0 48", "fault open warning line line-960 1")
	s.play(30, seen{off: append(dim[:3:3], node)})
	s.expect("fault resolved critical port region-0/node-0/port-0 0", "fault open warning line line-960 1")
}

func TestLinesThatAreSlowToGiveVerdictsAfterAPowerCutDoNotPage(t *testing.T) {
	s, street := newScene(t, 10*node), span(0, 4*port)
	s.play(6, seen{off: street})
	s.play(24, seen{blind: street})
	if s.play(60, seen{}); s.pages() > 0 {
		t.Error(s.titles())
	}
}

func TestPagesAndTicketsWaitForThePollThatCanBringTheCause(t *testing.T) {
	street := span(0, 6*port)
	for after, want := range map[*seen]string{
		new(powerCut(street, 1)): "power open warning node region-0/node-0 288",
		{clear: street}:          "fault open critical node region-0/node-0 288",
	} {
		s := newScene(t, 10*node)
		s.answer(wire.CauseAwaited)
		s.play(12, seen{clear: street})
		s.expect()
		s.answer(wire.SignalLost)
		s.play(1, *after)
		s.expect(want)
	}
}

func TestLinesThatAreBlindWhileTheirPollersHearOfAPowerCutDoNotPage(t *testing.T) {
	s, street := newScene(t, 10*node), span(0, 4*port)
	s.answer(wire.PowerLost)
	s.play(8, seen{blind: street})
	s.play(1, seen{off: street})
	s.expect("power open warning node region-0/node-0 192")
}

func TestAThirdOfACommitteeDelaysNoFaultAndHidesNoBlindLine(t *testing.T) {
	s := newScene(t, 10*node)
	s.answer(wire.PowerLost)
	if s.play(1, seen{clear: span(0, port)}); s.pages() != 1 {
		t.Errorf("a fault: %q", s.titles())
	}
	if s.play(30, seen{clear: span(0, port), blind: span(node, port)}); s.pages() != 2 {
		t.Errorf("blind lines: %q", s.titles())
	}
}

// In each window 80 households go off, and as many come back, as on an evening.
func BenchmarkAWindowWithLinesOff(b *testing.B) {
	for _, off := range []int{0, 100_000} {
		b.Run(fmt.Sprint(off), func(b *testing.B) {
			s, households := newScene(b, 2_000_000), rand.New(rand.NewPCG(1, 1)).Perm(2_000_000)
			next := func() incident.Window {
				var lines []uint32
				for n := range off {
					lines = append(lines, uint32(households[(80*int(s.window)+n)%len(households)]))
				}
				return s.record(seen{off: lines, clear: span(7, 1)})
			}
			for range 2 * incident.Memory {
				s.step(next())
			}
			for b.Loop() {
				b.StopTimer()
				w := next()
				b.StartTimer()
				s.step(w)
			}
		})
	}
}

func TestAPowerCutThatBeganInAnOutageOfTheClusterIsNotFoundAfterwards(t *testing.T) {
	s, street := newScene(t, 10*node), span(0, 4*port)
	began := s.window + 1
	s.play(12, seen{deferred: true})
	s.play(1, powerCut(street, 1))
	s.commit(s.tracker.Late(began, true, s.clearAlerts(street)))
	s.expect("outage open critical network 0", "power open warning node region-0/node-0 192")
}

// One ping a window takes several windows to be a clear fault. The last sixth of this street has yet to be polled.
func TestWeakAlertsWaitForThePollThatCanBringTheirCause(t *testing.T) {
	street, unpolled := span(0, 6*port), every(6, 0, port)
	polled := slices.DeleteFunc(slices.Clone(street), func(line uint32) bool { return line%6 == 0 })
	s := newScene(t, 10*node)
	s.answer(wire.CauseAwaited)
	s.play(5, seen{off: polled, weak: unpolled})
	s.play(1, seen{off: street})
	s.expect("power open warning node region-0/node-0 288")
}

func TestWeakAlertsThatGoOnDoNotWaitForEver(t *testing.T) {
	s := newScene(t, 10*node)
	s.answer(wire.CauseAwaited)
	s.play(13, seen{off: span(node, 1), weak: span(0, port)})
	s.expect("fault open critical port region-0/node-0/port-0 48")
}

// No late list names the lines that are off. So lost gasps whose reports come late alert a window before their neighbours are off.
func TestLostGaspsThatAlertLateWaitForTheirNeighbours(t *testing.T) {
	street := span(0, 8*port)
	cut := powerCut(street, 1)
	for name, story := range map[string]struct {
		late       []uint32
		neighbours wire.Cause
		waits      bool
	}{
		"a power cut":                      {cut.clear, wire.CauseAwaited, true},
		"a dead port in it":                {cut.withDead(span(0, port)).clear, wire.CauseAwaited, false},
		"neighbours that are well":         {cut.clear, "", false},
		"only a third call neighbours off": {cut.clear, wire.PowerLost, false},
	} {
		begin := func() (*scene, func()) {
			s := newScene(t, 10*node)
			s.causes = func(_ int64, lines lineset.Set) map[uint32]wire.Cause {
				causes := map[uint32]wire.Cause{}
				for line := range lines.All() {
					if causes[line] = story.neighbours; slices.Contains(story.late, line) {
						causes[line] = wire.SignalLost
					}
				}
				return causes
			}
			return s, func() {
				s.play(1, seen{blind: street, undecided: street})
				s.late(s.window, story.late)
			}
		}
		s, playLate := begin()
		if playLate(); (s.pages() == 0) != story.waits {
			t.Errorf("%s: %q", name, s.titles())
		}
		if story.waits {
			for range incident.Memory {
				playLate()
			}
			if !s.holder(story.late[0]).Paging() {
				t.Errorf("reports that are always late: %q", s.titles())
			}
			s, playLate = begin()
			playLate()
			s.play(12, cut)
			s.expect("power open warning node region-0/node-0 384")
		}
	}
}
