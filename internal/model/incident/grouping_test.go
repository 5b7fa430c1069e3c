package incident_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
)

func TestOneCauseIsOneIncidentInItsFirstWindow(t *testing.T) {
	for name, c := range map[string]struct {
		lines []uint32
		want  []string
	}{
		"a line":       {span(50, 1), []string{"fault open warning line line-50 1"}},
		"part of port": {span(port, 5), []string{"fault open warning port region-0/node-0/port-1 5"}},
		"a port":       {span(port, port), []string{"fault open critical port region-0/node-0/port-1 48"}},
		"two ports":    {span(port, 2*port), []string{"fault open critical node region-0/node-0 96"}},
		"a node":       {span(node, node), []string{"fault open critical node region-0/node-1 960"}},
		"thinly, node": {every(16, node, 60), []string{"fault open critical node region-0/node-1 60"}},
		"a region":     {span(region, region), []string{"fault open critical region region-1 96000"}},
		"everything":   {span(0, 2*region), []string{"fault open critical network 192000"}},
		"a port and a stray line": {append(span(port, port), 500),
			[]string{"fault open critical port region-0/node-0/port-1 48", "fault open warning line line-500 1"}},
		"ports of two nodes": {append(span(0, port), span(node, port)...),
			[]string{"fault open critical port region-0/node-0/port-0 48", "fault open critical port region-0/node-1/port-0 48"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 2*region)
			s.play(1, seen{clear: c.lines})
			s.expect(c.want...)
		})
	}
}

func TestLevelsThatTheInventoryLeavesOutAreSkipped(t *testing.T) {
	builder := topology.NewBuilder(nil)
	for n := range 1000 {
		place := topology.Place{}
		if n < 500 {
			place.Node = "n" + strconv.Itoa(n/50)
		}
		if _, err := builder.Add("l"+strconv.Itoa(n), place); err != nil {
			t.Fatal(err)
		}
	}
	s := newScene(t, 1000)
	s.epoch = epochOf(t, builder.Build())
	s.play(1, seen{clear: append(span(50, 40), 700, 900)})
	s.expect("fault open critical node n1 40", "fault open warning line l700 1", "fault open warning line l900 1")
}

func TestGrowingKeepsTheID(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(2, seen{clear: span(0, 1)})
	s.play(2, seen{clear: span(0, port)})
	s.expect("fault open critical port region-0/node-0/port-0 48")
	s.play(2, seen{clear: span(0, node)})
	s.expect("fault open critical node region-0/node-0 960")
	if i := s.saved[0]; s.times(1, incident.EventEscalated) != 1 || i.Origin.Level != incident.LevelLine || i.Escalated.IsZero() {
		t.Errorf("events %v, origin %v, escalated %v", s.events[1], i.Origin, i.Escalated)
	}
}

func TestMergingKeepsTheIncidentThatPaged(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(1, seen{clear: span(500, 1)})
	s.play(1, seen{clear: append(span(0, port), 500)})
	s.play(1, seen{clear: span(0, node)})
	s.expect("fault merged warning line line-500 0", "fault open critical node region-0/node-0 960")
	if s.saved[0].MergedInto != 2 {
		t.Errorf("merged into %d", s.saved[0].MergedInto)
	}
}

func TestWeakEvidenceMustPersist(t *testing.T) {
	s := newScene(t, 10*node)
	for n := range 100 {
		s.play(1, seen{weak: every(1009, n*7, 8)}) // False alerts are always new.
	}
	s.play(3, seen{weak: span(9000, 1)})
	s.expect()
	s.play(1, seen{weak: span(9000, 1)})
	s.expect("fault open warning line line-9000 1")
}

func TestAPortPersistsThoughItsLinesTakeTurns(t *testing.T) {
	s := newScene(t, 10*node)
	for n := range 4 {
		s.expect()
		s.play(1, seen{weak: span(4*n, 4)})
	}
	s.expect("fault open critical port region-0/node-0/port-0 16")
}

func TestAStormIsSummarisedAndHidesNothing(t *testing.T) {
	s := newScene(t, 2*region)
	scattered := every(331, 5*node, 500)
	s.play(1, seen{clear: slices.Concat(scattered, span(0, port))})
	s.expect("fault open critical port region-0/node-0/port-0 48", "fault open critical network 500")
	if !slices.Equal(s.saved[1].Members, scattered) {
		t.Error("the summary does not list every scattered line")
	}
	s.play(1, seen{clear: slices.Concat(scattered, span(0, port), span(20*node+port, 20), span(3*node, 1))})
	if cut := s.holder(20*node + port); cut.ID != 3 || !cut.Paging() || s.holder(3*node).ID != 2 {
		t.Errorf("later faults made the incidents %q", s.titles())
	}
}

func TestTheTailOfAnOldIncidentSwallowsNoNewFault(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(5, seen{clear: span(0, node)})
	s.play(60, seen{clear: span(0, 1)})
	s.play(1, seen{clear: append(span(port, port), 0)})
	s.expect("fault resolved critical node region-0/node-0 0", "fault open warning line line-0 1", "fault open critical port region-0/node-0/port-1 48")
}

func TestACutThatStopsTheSamplesPages(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(1, seen{blind: span(0, port)})
	s.play(10, seen{})
	s.expect() // One window is a blip.
	s.play(2, seen{blind: span(0, port)})
	s.expect("blind open critical port region-0/node-0/port-0 48")
	s.play(500, seen{blind: span(0, port)})
	s.expect("blind open critical port region-0/node-0/port-0 48")
	s.play(30, seen{blind: span(0, 1)}) // Someone has switched theirs off.
	s.expect("blind resolved critical port region-0/node-0/port-0 0")
}

func TestACutTakesInLinesThatLoseTheirVerdictsOneByOne(t *testing.T) {
	s := newScene(t, 10*node)
	for n := range port {
		s.play(1, seen{blind: span(0, n+1)})
	}
	s.play(1, seen{blind: span(0, port)})
	s.expect("blind open critical port region-0/node-0/port-0 48")
}

func TestModemsThatAreOffPageNobody(t *testing.T) {
	s := newScene(t, 10*node)
	s.tracker = incident.NewTracker(incident.DefaultPolicy(), schedule)
	always := append(every(50, 0, 10*node/50), span(node, port)...) // One port was never connected.
	for n := range 200 {
		s.play(1, seen{blind: append(every(211, 7, n/5), always...)})
	}
	s.expect()
	if s.commits != 0 {
		t.Errorf("%d windows had changes", s.commits)
	}
}

func TestNewLinesAreNotNewlyBlind(t *testing.T) {
	s := newScene(t, 9*node)
	s.epoch = epochOf(t, topology.SyntheticInventory(10*node))
	s.play(20, seen{blind: span(9*node, node)})
	s.expect()
}

func TestADarkCommitteePages(t *testing.T) {
	s := newScene(t, 2*region)
	s.play(10, seen{blind: every(571, 0, 300)})
	s.expect("blind open critical network 300")
}

func TestAllCollectorsDownIsOneIncident(t *testing.T) {
	s := newScene(t, 10*node)
	for range 5 {
		record := s.record(seen{})
		record.AllBlind = true
		s.step(record)
	}
	s.expect("blind open critical region region-0 9600")
}

func TestACutThatAlertsAndSilencesPagesOnce(t *testing.T) {
	for _, lines := range [][2]int{{20, 28}, {4, 44}} {
		s := newScene(t, 10*node)
		if s.play(60, seen{clear: span(0, lines[0]), blind: span(lines[0], lines[1])}); s.pages() != 1 {
			t.Errorf("%v: %q", lines, s.titles())
		}
	}
	s := newSmallPortsOf(t, 12, 4)
	if s.play(5, seen{clear: span(0, 6), blind: span(6, 6)}); s.pages() != 1 {
		t.Errorf("a small port: %q", s.titles())
	}
}

func TestBlindnessThatOutlastsItsFaultPages(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(60, seen{clear: span(0, 20), blind: span(20, 28)})
	s.play(20, seen{blind: span(20, 28)})
	s.expect("fault resolved critical port region-0/node-0/port-0 0", "blind open critical port region-0/node-0/port-0 28")
}

// BenchmarkStorm times the first window of a storm on every line, and the next.
func BenchmarkStorm(b *testing.B) {
	s := newScene(b, 2_000_000)
	first := s.record(seen{clear: span(0, 2_000_000)})
	step := func(tracker *incident.Tracker, record incident.Window) {
		if _, err := tracker.Step(record, s.epoch); err != nil {
			b.Fatal(err)
		}
	}
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			step(incident.NewTracker(incident.DefaultPolicy(), schedule), first)
		}
	})
	b.Run("first, lines in no order", func(b *testing.B) {
		builder := topology.NewBuilder(nil)
		for _, line := range rand.New(rand.NewPCG(1, 1)).Perm(2_000_000) {
			if _, err := builder.Add(s.epoch.Inventory.Name(uint32(line)), s.epoch.Inventory.Place(uint32(line))); err != nil {
				b.Fatal(err)
			}
		}
		epoch := epochOf(b, builder.Build())
		for b.Loop() {
			if _, err := incident.NewTracker(incident.DefaultPolicy(), schedule).Step(first, epoch); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("next", func(b *testing.B) {
		step(s.tracker, first)
		for b.Loop() {
			first.Window++
			step(s.tracker, first)
		}
	})
}
