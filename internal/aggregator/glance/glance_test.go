package glance_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/glance"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

var lines = flag.Int("lines", 200_000, "the size of the benchmark's network")

// flatten lists the lines, faulty lines, blind lines and silenced lines of every area, by its path.
func flatten(a *glance.Area, path string, into map[string][4]int) {
	into[path] = [4]int{a.Lines, a.Faulty, a.Blind, a.Silenced}
	for _, part := range a.Parts() {
		flatten(a.Part(part.Name), path+"/"+part.Name, into)
	}
}

func TestASurveyAgreesWithACountOfEveryLine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		name := func(others ...string) string { return append(others, "", "a", "b")[random.IntN(3+len(others))] }
		var inventory *topology.Inventory
		for range 2 { // The second retires some lines, and moves most.
			builder := topology.NewBuilder(inventory)
			for _, line := range random.Perm(60)[:40] {
				must.Get(builder.Add(fmt.Sprint(line), topology.Place{Region: name(), Node: name(), Port: name()}))
			}
			inventory = builder.Build()
		}
		silences := make([]incident.Silence, random.IntN(8))
		for n := range silences {
			silences[n].Place = incident.Place{Region: name("-", ""), Node: name("-", ""), Port: name("-", ""), Line: name("", "", "1", "1", "2")}
		}
		record, late, want := &wire.Record{Summary: wire.Summary{AllBlind: seed%5 == 0}}, []wire.Alert(nil), map[string][4]int{}
		for _, line := range inventory.ActiveIDs() {
			at, is := inventory.Place(line), [4]int{1}
			blind := record.AllBlind || random.IntN(3) == 0
			if blind && !record.AllBlind {
				record.Blind = append(record.Blind, line)
			}
			switch faulty := random.IntN(3) == 0; {
			case faulty && blind:
				late, is[1] = append(late, wire.Alert{Line: line}), 1
			case faulty:
				record.Alerts, is[1] = append(record.Alerts, wire.Alert{Line: line}), 1
			case blind:
				is[2] = 1
			}
			own := incident.Place{Region: at.Region, Node: at.Node, Port: at.Port, Line: inventory.Name(line)}
			if slices.ContainsFunc(silences, func(s incident.Silence) bool { return s.Place.Holds(own) }) {
				is[3] = 1
			}
			full := "/" + cmp.Or(at.Region, "-") + "/" + cmp.Or(at.Node, "-") + "/" + cmp.Or(at.Port, "-")
			for _, path := range []string{"", full[:2], full[:4], full} {
				was := want[path]
				want[path] = [4]int{was[0] + is[0], was[1] + is[1], was[2] + is[2], was[3] + is[3]}
			}
		}
		got := map[string][4]int{}
		if flatten(glance.Survey(inventory, record, late, incident.IndexSilences(silences), nil), "", got); !maps.Equal(got, want) {
			t.Fatalf("seed %d:\n%v, want\n%v", seed, got, want)
		}
	}
}

func BenchmarkSurvey(b *testing.B) {
	inventory := topology.SyntheticInventory(*lines)
	silences := make([]incident.Silence, 100)
	for n := range silences {
		silences[n].Place.Node = fmt.Sprint("node-", n)
	}
	for _, every := range []int{100, 1} {
		record := new(wire.Record)
		for line := 0; line < *lines; line += every {
			record.Alerts = append(record.Alerts, wire.Alert{Line: uint32(line)})
		}
		b.Run(fmt.Sprintf("%d%% faulty", 100/every), func(b *testing.B) {
			for b.Loop() {
				glance.Survey(inventory, record, nil, incident.IndexSilences(silences), nil)
			}
		})
	}
	network := glance.Survey(inventory, new(wire.Record), nil, incident.IndexSilences(silences), nil)
	b.Run("a region's nodes", func(b *testing.B) {
		for b.Loop() {
			network.Part("region-0").Parts()
		}
	})
}
