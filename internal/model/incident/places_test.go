package incident_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A town has two regions. Each has two nodes of 128 lines and one of 64, in ports of 16.
func newTown(t *testing.T) *scene {
	s, builder := newScene(t, 640), topology.NewBuilder(nil)
	for line := range uint32(640) {
		must.Get(builder.Add(s.epoch.Inventory.Name(line), topology.Place{
			Region: []string{"north", "south"}[line/320], Node: fmt.Sprint("olt-", line/320*3+line%320/128), Port: fmt.Sprint("p", line%320%128/16),
		}))
	}
	s.epoch = epochOf(t, builder.Build())
	return s
}

func silenceOf(place incident.Place) []incident.Silence { return []incident.Silence{{Place: place}} }

func TestTwoUnrelatedFaultsInOneRegionAreTwoIncidents(t *testing.T) {
	for _, after := range []int{0, 3, 60} {
		s := newTown(t)
		s.play(after, seen{clear: span(0, 128)})
		s.play(5, seen{clear: append(span(0, 176), 300)})
		s.expect("fault open critical node north/olt-0 128", "fault open critical node north/olt-1 48", "fault open warning line line-300 1")
	}
}

func TestSilencedLinesTakeNoPartInGrouping(t *testing.T) {
	for name, c := range map[string]struct {
		work  incident.Place
		lines int
		cut   string
	}{
		"a node": {incident.Place{Node: "olt-0"}, 128, "node north/olt-1"}, "a port": {incident.Place{Node: "olt-0", Port: "p0"}, 16, "node north/olt-0"},
	} {
		for _, after := range []int{0, 3, 60} {
			s := newTown(t)
			s.silences = silenceOf(c.work)
			s.play(after, seen{clear: span(0, c.lines)})
			s.play(5, seen{clear: span(0, c.lines+48)})
			s.silences = nil
			s.play(5, seen{clear: span(0, c.lines+48)})
			if work, cut := s.holder(0), s.holder(uint32(c.lines)); work.Lines != c.lines || cut.Lines != 48 || cut.Scope.String() != c.cut || !cut.Paging() {
				t.Errorf("%s, %d windows before: %q", name, after, s.titles())
			}
		}
	}
}

func TestASilenceThatComesLateTakesItsLinesOutOfTheIncident(t *testing.T) {
	s := newTown(t)
	s.play(5, seen{clear: span(0, 48)})
	s.silences = silenceOf(incident.Place{Node: "olt-0", Port: "p0"})
	s.play(50, seen{clear: span(0, 48)})
	s.expect("fault open critical node north/olt-0 32", "fault open critical port north/olt-0/p0 16")
	if got := s.saved[0].Headline(); got != "32 lines faulty in node north/olt-0" {
		t.Error(got)
	}
}

func TestAPlacePagesAgainWhenTenNewLinesHaveJoined(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(60, seen{clear: span(0, 20)})
	for lines := 21; lines <= 30; lines++ {
		if s.pages() != 1 {
			t.Fatalf("it paged again with %d lines", lines-1)
		}
		s.play(40, seen{clear: span(0, lines)})
	}
	if len(s.saved) != 1 || s.pages() != 2 {
		t.Errorf("%d pages, and the incidents are %q", s.pages(), s.titles())
	}
}

func TestLinesThatWereNeverMeasuredOpenAnIncident(t *testing.T) {
	for want, dark := range map[string][]uint32{"network 615": span(25, 615), "region south 300": span(320, 300)} {
		s := newTown(t)
		s.tracker = incident.NewTracker(incident.DefaultPolicy(), schedule)
		s.play(incident.Memory-1, seen{blind: dark})
		s.expect() // It may be the warm-up.
		s.play(100, seen{blind: dark})
		s.expect("blind open critical " + want)
		if s.play(30, seen{blind: every(50, 330, 6)}); s.saved[0].State != incident.Resolved || len(s.saved) != 1 {
			t.Errorf("once they are measured, the incidents are %q", s.titles())
		}
	}
}

func TestAnIncidentNamesItsWorstPlacesAndTheirOnsets(t *testing.T) {
	s := newTown(t)
	s.play(2, seen{clear: span(128, 48)})
	first := s.window - 1
	s.play(1, seen{clear: slices.Concat(span(0, 176), span(256, 32))})
	i := s.holder(0)
	if want := "north/olt-0 (128 of 128), north/olt-1 (48 of 128), north/olt-2 (32 of 64)"; i.Where() != want || i.Size != 320 {
		t.Errorf("%q is in %q, of %d lines", i.Title(), i.Where(), i.Size)
	}
	var got []string
	for _, row := range incident.Breakdown(incident.Whereabouts{Inventory: s.epoch.Inventory}, incident.LevelNode, i.cohorts, nil) {
		got = append(got, fmt.Sprint(row.Node, " ", row.Now, "/", row.Size, " +", row.Onset-first))
	}
	if want := []string{"olt-0 128/128 +2", "olt-1 48/128 +0", "olt-2 32/64 +2"}; !slices.Equal(got, want) {
		t.Errorf("its nodes are %q", got)
	}
}

func TestAStormPagesThoughScatteredFaultsHaveJustDoneSo(t *testing.T) {
	s := newSmallCarrier(t)
	s.play(15, seen{clear: every(97, 0, 140)})
	if s.play(1, seen{clear: span(0, smallCarrier)}); s.pages() != 2 {
		t.Errorf("%d pages, and the incidents are %q", s.pages(), s.titles())
	}
}

func TestAFaultThatASilenceHadSplitPagesWhenThatEnds(t *testing.T) {
	t.Parallel()
	for _, before := range []int{0, 3} {
		for _, lasts := range []int{3, 100} {
			s, cut := newScene(t, 10*node), seen{clear: append(span(0, 7), span(port, 7)...)}
			s.play(before, cut)
			s.silences = silenceOf(incident.Place{Node: "node-0", Port: "port-0"})
			s.play(lasts, cut)
			s.silences = nil
			if s.play(1, cut); !s.holder(0).Paging() || s.holder(0).Lines != 14 {
				t.Errorf("silenced after %d windows, for %d: %q", before, lasts, s.titles())
			}
		}
	}
}

func TestTheEndOfASilenceJoinsNoFaultsThatBeganFarApart(t *testing.T) {
	t.Parallel()
	s, both := newScene(t, 10*node), seen{clear: append(span(0, 7), span(port, 7)...)}
	s.silences = silenceOf(incident.Place{Node: "node-0", Port: "port-0"})
	s.play(40, seen{clear: span(0, 7)})
	s.play(5, both)
	s.silences = nil
	if s.play(40, both); s.pages() > 0 {
		t.Errorf("%q", s.titles())
	}
}

func TestTheLastModemThatIsOffAfterSilencedWorkGetsATicket(t *testing.T) {
	t.Parallel()
	s := newTown(t)
	s.silences = silenceOf(incident.Place{Node: "olt-0"})
	s.play(6, seen{clear: span(0, 128)})
	s.play(6, seen{clear: span(0, 1)})
	s.expect("fault recovering critical node north/olt-0 0", "fault open warning line line-0 1")
}
