package incident_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
)

func TestALabelsPageTakesBackItsLinesAndItsPortsOthers(t *testing.T) {
	s := withHospitals(t, "page: [{label: tier=hospital, lines: 3}]", span(0, 4)...)
	s.play(35, seen{clear: span(0, 3)})
	for _, down := range [][]uint32{{1, 2}, {0, 1, 2}, {0, 2}, {0, 1, 2}, {0, 1}, {0, 1, 3}} {
		s.play(10, seen{clear: down})
	}
	s.play(40, seen{clear: []uint32{0, 1, 3}})
	s.expectPages(1, "port region-0/node-0/port-0 3 tier=hospital")
	s.play(10, seen{})
	if s.play(1, seen{clear: span(0, 3)}); s.saved[0].Struck != s.window {
		t.Errorf("three fail again, and the page is %+v", s.saved[0].Incident)
	}
}

func TestTenLinesStrikeARulesPageWhateverItsShare(t *testing.T) {
	s, cable := newScene(t, 10*node), every(4*port, 0, 24)
	s.label("page: [{by: cable, share: 75%, lines: 4}]", map[string][]uint32{"cable=K": cable})
	s.play(33, seen{clear: cable})
	s.play(11, seen{clear: cable[:12]})
	if s.play(1, seen{clear: cable}); s.holder(0).Struck != s.window {
		t.Errorf("the page is %+v", s.holder(0).Incident)
	}
}

func TestARulesPageKeepsItsPlaceWhileItsOutageLasts(t *testing.T) {
	s := newScene(t, 10*node)
	s.label("page: [{by: customer, lines: 4}]", map[string][]uint32{"customer=K": append(span(0, 5), node)})
	s.play(5, seen{clear: append(span(0, 4), node)})
	s.play(10, seen{clear: span(0, 4)})
	s.play(1, seen{clear: span(0, 5)})
	s.expectPages(1, "region region-0 5 customer=K")
}

func TestANodeThatIsPolledInPiecesPagesOnceForItsHospitals(t *testing.T) {
	for seed := range uint64(5) {
		s, lines := labelTown(t, ""), span(0, 128)
		rand.New(rand.NewPCG(seed, 3)).Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
		s.label(byHospital, map[string][]uint32{"tier=hospital": {lines[33], lines[46], lines[59], lines[85], lines[124]}})
		for down := 16; down <= len(lines); down += 4 {
			s.play(1, seen{clear: lines[:down]})
		}
		s.expectPages(2, "node north/olt-0 123", "node north/olt-0 5 tier=hospital")
	}
}

func TestWorkThatIsDoneInTimeLeavesAHospitalsPageAlone(t *testing.T) {
	s := newScene(t, 10*node)
	s.label(byHospital, map[string][]uint32{"tier=hospital": {0}, "model=F": span(1, 9)})
	s.play(2, seen{clear: span(0, 1)})
	play := s.plan(20*schedule.Window, incident.Plan{Label: facts.Label{Name: "model", Value: "F"}})
	play(3, seen{clear: span(0, 1)})
	play(14, seen{clear: span(0, 10)})
	play(40, seen{clear: span(0, 1)})
	s.expectPages(1, "line line-0 1 tier=hospital")
}

func TestAPowerCutOutlastsItsSilenceOnlyWithEnoughLinesForOne(t *testing.T) {
	for left, muted := range map[int]bool{1: true, port: false} {
		s := newScene(t, 10*node)
		play := s.plan(20*schedule.Window, incident.Plan{})
		play(17, seen{off: span(0, 3*port)})
		if play(20, seen{off: span(0, left)}); s.muted[1] != muted || len(s.saved) != 1 {
			t.Errorf("with %d lines off, muted is %t: %q", left, s.muted[1], s.titles())
		}
	}
}

func TestAHospitalThatFailedWithItsPortHasNoPageAfterwards(t *testing.T) {
	s := withHospitals(t, byHospital, 0, node)
	began := s.window + 1
	s.play(40, seen{deferred: true})
	s.play(1, seen{clear: span(1, port-1)})
	s.commit(s.tracker.Late(began, true, s.clearAlerts(slices.Concat(span(0, port), span(node, 1)))))
	s.expectPages(2, "port region-0/node-0/port-0 47", "line line-960 0 tier=hospital")
}

func TestALineThatIsMovedStaysInItsRulesPageAndDoesNotWidenIt(t *testing.T) {
	s := labelTown(t, townRules)
	s.play(8, seen{clear: span(4, 4)})
	s.edit(s.epoch.Inventory, func(line uint32, at *topology.Place) bool {
		if line == 4 {
			at.Port = "p1"
		}
		return true
	})
	s.play(40, seen{clear: span(4, 4)})
	s.expectPages(1, "port north/olt-0/p0 4 splitter=S1")
}

func TestALineThatStillWaitsIsNotFoundAfterwards(t *testing.T) {
	for _, policy := range []string{byHospital, "ticket_after: 1h"} {
		s := withHospitals(t, policy, 0)
		play := s.play
		if policy == byHospital {
			play = s.plan(time.Hour, incident.Plan{UpTo: 10 * time.Minute})
		}
		play(8, seen{clear: span(0, 1)})
		missed := s.window + 5
		play(40, seen{deferred: true})
		play(1, seen{clear: span(0, 1)})
		if s.commit(s.tracker.Late(missed, true, s.clearAlerts(span(0, 1)))); len(s.saved) != 1 {
			t.Errorf("with %s: %q", policy, s.titles())
		}
	}
}

func TestARulesPageGoesOnThoughItsPortNeedsItsLines(t *testing.T) {
	s := withHospitals(t, byHospital, 0)
	s.play(2, seen{clear: span(0, 1)})
	s.play(100, seen{clear: span(0, 10)})
	s.expectPages(2, "line line-0 1 tier=hospital", "port region-0/node-0/port-0 9")
	s.play(40, seen{clear: span(0, 1)})
	s.expectPages(2, "line line-0 1 tier=hospital")
}

func TestScatteredFaultsHideNoLinesOfAPortFromALabelsRule(t *testing.T) {
	s := newScene(t, 100*node)
	s.label("page: [{label: tier=vip, lines: 3}]", map[string][]uint32{"tier=vip": span(0, 3)})
	others := every(2*node, node, 40)
	s.play(2, seen{clear: others})
	s.play(60, seen{clear: slices.Concat(span(0, 3), others)})
	s.expectPages(1, "port region-0/node-0/port-0 3 tier=vip")
}

func TestOneLineKeepsNoPageOpenOnceTheRulesLinesThatMadeItsTenAreRepaired(t *testing.T) {
	s := newCarrier(t, 10*node, "page: [{by: splitter, share: 75%, lines: 4}]")
	s.play(2, seen{clear: span(0, 8)})
	s.play(60, seen{clear: span(0, 10)})
	s.expectPages(2, "port region-0/node-0/port-0 8 splitter=S0", "port region-0/node-0/port-0 2")
	s.play(30, seen{clear: span(8, 2)})
	if s.expectPages(2); s.holder(8).Lines != 1 {
		t.Errorf("%q", s.titles())
	}
}

func TestAPortsPageCountsARulesLinesUntilTheyLeaveItsPage(t *testing.T) {
	for name, c := range map[string]struct {
		windows int
		seen
	}{"a blip": {2, seen{clear: span(8, 4)}}, "off": {45, seen{clear: span(8, 4), off: span(0, 6)}}} {
		s, all := newCarrier(t, 10*node, "page: [{by: splitter, lines: 5}]"), seen{clear: append(span(0, 6), span(8, 4)...)}
		s.play(2, seen{clear: span(0, 6)})
		s.play(60, all)
		s.play(c.windows, c.seen)
		if s.play(5, all); len(s.saved) != 2 || s.pages() != 2 || s.saved[1].Flaps > 0 {
			t.Errorf("%s: %d pages of %q", name, s.pages(), s.titles())
		}
	}
}

func TestAStrayTicketOfTheNodeHidesNoSplitterInAPortsPage(t *testing.T) {
	s := newCarrier(t, 10*node, "page: [{by: splitter, lines: 6}]")
	down := slices.Concat(span(0, 8), span(8, 4), span(port, 1))
	s.play(2, seen{clear: span(0, 8)})
	s.play(70, seen{clear: down})
	for n := range 6 {
		down = append(down, uint32(16+n))
		s.play(3, seen{clear: down})
	}
	if page := s.holder(16); page.PagedFor != "splitter=S2" {
		t.Errorf("%q", s.titles())
	}
}

func TestOneLinesSilenceDoesNotEndAPageThatCountsARulesLines(t *testing.T) {
	s, down := newCarrier(t, 10*node, "page: [{by: splitter, lines: 4}]"), seen{clear: span(0, 10)}
	s.play(8, seen{clear: span(0, 8)})
	s.play(45, down)
	s.label("page: [{by: splitter, lines: 4}]", map[string][]uint32{"splitter=S0": span(0, 8), "work=today": {8}})
	s.playUnder([]incident.Silence{s.silenceFor(20, incident.Place{}, incident.Plan{Label: facts.Label{Name: "work", Value: "today"}})}, 45, down)
	s.expectPages(2, "port region-0/node-0/port-0 8 splitter=S0", "port region-0/node-0/port-0 2")
}

func TestARulesLinesThatHavePagedTheirPortDoNotCountAgainForTheirNode(t *testing.T) {
	s := labelTown(t, "")
	s.label("page: [{by: splitter, lines: 6}]", map[string][]uint32{"splitter=S1": span(0, 8)})
	s.play(35, seen{clear: span(0, 8)})
	s.play(40, seen{clear: span(0, 11)})
	s.play(60, seen{clear: append(span(0, 11), span(32, 3)...)})
	s.expectPages(2, "port north/olt-0/p0 8 splitter=S1", "port north/olt-0/p0 3")
}
