package incident_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A page belongs to its reason: a place, or the lines that meet one rule.

// label gives lines their labels, each as NAME=VALUE, and sets the policy.
func (s *scene) label(policy string, labels map[string][]uint32) {
	byLine, draft := map[uint32][]facts.Label{}, facts.NewDraft()
	for text, lines := range labels {
		name, value, _ := strings.Cut(text, "=")
		for _, line := range lines {
			byLine[line] = append(byLine[line], facts.Label{Name: name, Value: value})
		}
	}
	for line, own := range byLine {
		slices.SortFunc(own, func(a, b facts.Label) int { return strings.Compare(a.Name, b.Name) })
		must.Do(draft.Put(line, facts.Patch{Labels: own}))
	}
	s.labels = draft.Table()
	s.tracker.SetRules(must.Get(incident.ParseRules([]byte(policy))))
}

// expectPages compares the pages that fire, each as "scope lines reason", and how many have rung in all.
func (s *scene) expectPages(rung int, want ...string) {
	s.t.Helper()
	var got []string
	for _, i := range s.saved {
		if i.Paging() && i.Kind != incident.Outage && !s.muted[i.ID] {
			got = append(got, strings.TrimSpace(fmt.Sprint(i.Scope, " ", i.Lines, " ", i.PagedFor)))
		}
		if i.Kind == incident.Outage {
			rung += i.pages
		}
	}
	if !slices.Equal(got, want) || s.pages() != rung {
		s.t.Fatalf("%d pages have rung, want %d. These fire:\n%q, want\n%q\nof %q", s.pages(), rung, got, want, s.titles())
	}
}

const byHospital = "page: [{label: tier=hospital}]"

func withHospitals(t *testing.T, policy string, lines ...uint32) *scene {
	s := newScene(t, 60*node)
	s.label(policy, map[string][]uint32{"tier=hospital": lines})
	return s
}

func TestARulesPageTakesNoOtherOutageOfItsPlace(t *testing.T) {
	s, bank, dead := newScene(t, 10*node), every(node, 1, 4), span(7*node, node)
	s.label("page: [{by: customer, share: 75%, lines: 4}, {label: tier=hospital}]", map[string][]uint32{"customer=bank": bank, "tier=hospital": {9 * node}})
	s.play(8, seen{clear: bank})
	s.play(1, seen{clear: slices.Concat(bank, dead, span(9*node, 1))})
	s.expectPages(3, "region region-0 4 customer=bank", "node region-0/node-7 960", "line line-8640 1 tier=hospital")
}

func TestANodeThatDiesJustAfterItsHospitalPagesAndSoDoesTheHospital(t *testing.T) {
	s := withHospitals(t, byHospital, 5)
	s.play(2, seen{clear: span(5, 1)})
	s.play(40, seen{clear: span(0, node)})
	s.expectPages(2, "line line-5 1 tier=hospital", "node region-0/node-0 959")
}

func TestARuleTakesNoLineThatAPlaceNeedsForItsPage(t *testing.T) {
	for _, later := range []int{2, 100} {
		s := withHospitals(t, byHospital, 0)
		s.play(later, seen{clear: span(0, 9)})
		s.play(1, seen{clear: span(0, 10)})
		s.expectPages(2, "port region-0/node-0/port-0 9", "line line-0 1 tier=hospital")
	}
}

func TestEachCableHasItsOwnPageAndNoEmptyTicket(t *testing.T) {
	s, first, second := newScene(t, 10*node), every(node, 1, 4), every(node, 4*node+port, 4)
	s.label("page: [{by: cable, share: 75%, lines: 4}]", map[string][]uint32{"cable=K1": first, "cable=K2": second})
	s.play(60, seen{clear: first})
	s.play(1, seen{clear: slices.Concat(first, second)})
	s.expectPages(2, "region region-0 4 cable=K1", "region region-0 4 cable=K2")
	if len(s.saved) != 2 {
		t.Errorf("the incidents are %q", s.titles())
	}
}

func TestALabelsLinesCountTogetherInAnyCase(t *testing.T) {
	s := newScene(t, 10*node)
	s.label("page: [{label: tier=hospital, lines: 2}]", map[string][]uint32{"tier=hospital": {0}, "tier=Hospital": {1}})
	s.play(1, seen{clear: span(0, 3)})
	s.expectPages(1, "port region-0/node-0/port-0 2 tier=hospital")
}

func TestAStormLeavesAHospitalItsOnePage(t *testing.T) {
	s, storm := withHospitals(t, byHospital, 0), every(5*port+1, port, 75)
	s.play(2, seen{clear: span(0, 1)})
	for lines := 55; lines <= len(storm); lines++ {
		s.play(1, seen{clear: append(span(0, 1), storm[:lines]...)})
	}
	s.expectPages(2, "line line-0 1 tier=hospital", "region region-0 75")
}

// The log ends an acknowledgement when Struck moves on.
func TestARulesPageIsStruckAgainByAsFewLinesAsItsRuleNames(t *testing.T) {
	for _, well := range []int{8, 100} {
		s, down := withHospitals(t, byHospital, 0), seen{clear: span(0, 1)}
		s.play(5, down)
		s.play(80, seen{})
		s.play(5, down)
		s.play(well, seen{})
		before := s.saved[0]
		s.play(1, down)
		if after := s.saved[0]; before.State != incident.Recovering || after.Struck != s.window || after.pages-before.pages != well/100 || len(s.saved) != 1 {
			t.Errorf("after %d well windows: %+v", well, after.Incident)
		}
	}
}

func TestARuleThatIsRemovedBringsBackNoPage(t *testing.T) {
	s := withHospitals(t, byHospital, 0)
	s.play(5, seen{clear: span(0, 1)})
	s.play(30, seen{})
	s.tracker.SetRules(incident.Rules{})
	s.play(5, seen{clear: span(0, 1)})
	s.expect("fault resolved critical line line-0 0", "fault open warning line line-0 1")
}

func TestALineThatJoinsAPlacesPagePagesForItsLabel(t *testing.T) {
	s := withHospitals(t, byHospital, 20, 21, 22)
	s.play(3, seen{clear: span(0, 20)})
	s.play(3, seen{clear: span(0, 21)})
	s.play(100, seen{clear: span(0, 22)}) // The same outage shows on another.
	s.expectPages(2, "port region-0/node-0/port-0 20", "port region-0/node-0/port-0 2 tier=hospital")
	s.play(100, seen{clear: span(0, 23)})
	s.expectPages(3, "port region-0/node-0/port-0 20", "port region-0/node-0/port-0 2 tier=hospital", "line line-22 1 tier=hospital")
}

func TestANodeThatIsPolledInPiecesDoesNotPageForEachSplitter(t *testing.T) {
	s := newCarrier(t, 10*node, "page: [{by: splitter, share: 75%, lines: 4}]")
	for piece := range 30 {
		s.play(1, seen{clear: span(0, 32*(piece+1))})
	}
	s.play(40, seen{clear: span(0, node)})
	s.expectPages(1, "node region-0/node-0 960")
}

func TestARulesPageThatOutlastsItsSilenceIsHeardWhileItsRuleIsMet(t *testing.T) {
	for left, want := range map[int][]string{6: {"port region-0/node-0/port-0"}, 5: nil} {
		s := newCarrier(t, 10*node, "page: [{by: splitter, share: 75%, lines: 4}]")
		play := s.plan(20*schedule.Window, incident.Plan{})
		play(10, seen{clear: span(0, 8)})
		play(60, seen{clear: span(0, left)})
		if !slices.Equal(s.heard(), want) {
			t.Errorf("with %d lines left, %q are heard of %q", left, s.heard(), s.titles())
		}
	}
}

func TestAPageThatIsFoundAfterwardsHasThePolicysLabels(t *testing.T) {
	s := newScene(t, 10*node)
	s.label("alert_labels: [team]", map[string][]uint32{"team=north": span(0, node)})
	began := s.window + 1
	s.play(40, seen{deferred: true})
	s.play(1, seen{})
	s.commit(s.tracker.Late(began, true, s.clearAlerts(span(0, port))))
	if found := s.saved[1]; !found.Past || found.Labels["team"] != "north" {
		t.Errorf("%+v", found.Incident)
	}
}

func TestAFaultThatIsFoundAfterwardsPagesByARuleUnlessItsLineWasOff(t *testing.T) {
	for _, off := range [][]uint32{nil, {5}} {
		s := withHospitals(t, byHospital, 5)
		began := s.window + 1
		s.offFrom(began, off)
		s.play(40, seen{deferred: true})
		s.play(1, seen{})
		for after := range int64(5) {
			s.commit(s.tracker.Late(began+after, true, s.clearAlerts([]uint32{5, node})))
		}
		if len(off) > 0 {
			s.expectPages(0)
			continue
		}
		s.expectPages(1, "line line-5 0 tier=hospital")
		if len(s.saved) != 3 || !slices.Equal(s.saved[2].Ever, []uint32{node}) {
			t.Errorf("the incidents are %q", s.titles())
		}
	}
}

func TestALargeIncidentGetsNoLabelThatOneOfItsLinesLacks(t *testing.T) {
	random := rand.New(rand.NewPCG(18, 1))
	for range 10 {
		s, odd := newScene(t, 10*node), uint32(2*node+random.IntN(node))
		s.label("alert_labels: [tier]", map[string][]uint32{"tier=home": lineset.Without(span(0, 3*node), []uint32{odd})})
		s.play(1, seen{clear: span(0, 2*node-1)})
		before := s.holder(0).Labels["tier"]
		s.play(1, seen{clear: span(0, 3*node)})
		if after := s.holder(0).Labels["tier"]; before != "home" || after != "" {
			t.Errorf("the label is %q, and with line %d %q", before, odd, after)
		}
	}
}

func TestAShareGoesByTheLabelsAsTheyAreNow(t *testing.T) {
	const policy = "page: [{by: splitter, share: 75%}]"
	for _, sizes := range [][2]int{{4, 200}, {200, 4}} {
		s := newScene(t, 10*node)
		s.label(policy, map[string][]uint32{"splitter=S": span(0, sizes[0])})
		s.play(2, seen{clear: span(0, 1)})
		s.label(policy, map[string][]uint32{"splitter=S": span(0, sizes[1])})
		if s.play(1, seen{clear: span(0, 3)}); s.pages() != 4/sizes[1] {
			t.Errorf("%d pages for 3 lines of %d", s.pages(), sizes[1])
		}
	}
}

func BenchmarkAStormWith50000LinesThatPageAlone(b *testing.B) {
	vips := every(40, 0, 50_000)
	for b.Loop() {
		b.StopTimer()
		s := newScene(b, 2_000_000)
		s.label("page: [{label: tier=vip}]", map[string][]uint32{"tier=vip": vips})
		w := s.record(seen{clear: vips})
		b.StartTimer()
		must.Get(s.tracker.Step(w, s.epoch))
	}
}
