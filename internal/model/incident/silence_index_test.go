package incident_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnIndexOfSilencesAgreesWithTryingEach(t *testing.T) {
	const lines = 600
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 76))
		pick := func(names ...string) string { return names[random.IntN(len(names))] }
		rows := []string{"line,region,node,port,model,tier"}
		for line := range lines {
			rows = append(rows, fmt.Sprintf("L%d,%s,%s,%s,%s", line, pick("north,a", "north,b", "south,a", ",d", ","), pick("p1", "p2", ""), pick("", "F1", "f1", "Käse", "\u212aÄSE"), pick("", "gold")))
		}
		inventory := must.Get(topology.ReadInventory(strings.NewReader(strings.Join(rows, "\n")), nil))
		labels, silences := inventory.Listed, make([]incident.Silence, 1+random.IntN(12))
		for n := range silences {
			s := &silences[n]
			s.ID, s.Place = uint64(n+1), incident.Place{Region: pick("", "", "north", "-"), Node: pick("", "", "a", "-"), Port: pick("", "", "p1", "-")}
			if random.IntN(8) == 0 {
				s.Place.Line = fmt.Sprint("L", random.IntN(lines))
			}
			if random.IntN(3) == 0 {
				s.Label = []facts.Label{{Name: "model", Value: "F1"}, {Name: "model", Value: "käse"}, {Name: "tier", Value: "GOLD"}}[random.IntN(3)]
			}
			if random.IntN(2) == 0 {
				s.Listed = incident.ListOf(lineset.Select(lines-63, func(int) uint64 { return random.Uint64() }).IDs()...)
			}
		}
		index := incident.IndexSilences(silences)
		silenced, counted, anyHeld := index.Lines(inventory, labels), 0, make([]bool, len(silences))
		index.CountByPlace(inventory, labels, func(_ uint32, lines int) { counted += lines })
		for line := range uint32(lines) {
			want := uint64(0)
			for n, s := range slices.Backward(silences) {
				if s.HoldsLine(inventory, labels, line) {
					want, anyHeld[n] = s.ID, true
				}
			}
			if got := index.Cover(lineset.SetOf(line), inventory, labels).By; got != want || silenced.Has(line) != (want != 0) {
				t.Fatalf("seed %d: line %d is under silence %d, want %d", seed, line, got, want)
			}
		}
		if counted != len(silenced.IDs()) {
			t.Fatalf("seed %d: %d lines are counted, of %d", seed, counted, len(silenced.IDs()))
		}
		for n := range silences {
			if silences[n].HoldsAny(inventory, labels) != anyHeld[n] {
				t.Fatalf("seed %d: silence %d is wrong about holding a line", seed, n+1)
			}
		}
	}
}

func TestASilenceRecursAtItsHourFromAnyYear(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 76))
	for range 500 {
		from := time.Date(random.IntN(5000), 1, 10, 19, 0, 0, 0, time.UTC)
		day := time.Date(5000+random.IntN(4999), 3, 1+random.IntN(28), 0, 0, 0, 0, time.UTC)
		daily := []incident.Silence{{From: from, Until: from.Add(time.Hour), Plan: incident.Plan{Every: 24 * time.Hour}}}
		at := day.Add(time.Duration(random.IntN(24*60)) * time.Minute)
		if inForce := len(incident.InForce(daily, at)) > 0; inForce != (at.Hour() == 19) || daily[0].Next(at).Until.Before(at) {
			t.Fatalf("from %v, it is in force at %v: %v", from, at, inForce)
		}
		if turns := daily[0].Turns(day, day.AddDate(0, 0, 3)); len(turns) != 4 {
			t.Fatalf("from %v, it has %d turns around %v", from, len(turns), day)
		}
		since, until := incident.Steady(daily, at)
		if hours := until.Sub(since).Hours(); at.Before(since) || !at.Before(until) || hours != 1 && hours != 23 {
			t.Fatalf("from %v, it is steady from %v to %v, around %v", from, since, until, at)
		}
	}
}
