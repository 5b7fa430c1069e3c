package relay

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The relay is down all the while, so no duty ever shows it that the node was another's.
func TestANodeThatReturnsToARelayHasNoneOfItsOldStates(t *testing.T) {
	s := newSite(t, 3, 3)
	s.list("north east west", "south spare")
	s.polls("north", slices.Concat(east, west))
	s.write("north", samples("link", 1, slices.Concat(east, west)...))
	s.write("north", samples("link", 2, "east-1"))
	s.shows(0, "east-1")

	s.stops["north"]()
	var first []client.Relay
	for _, listed := range must.Get(s.operator.Relays(t.Context())).Items {
		first = append(first, listed.Relay)
	}
	second := []client.Relay{first[0], first[1]}
	second[0].Nodes, second[1].Nodes = []string{"west"}, []string{"east"}
	must.Get(s.operator.SetRelays(t.Context(), second))
	s.polls("south", east)
	s.write("south", samples("link", 1, east...))
	s.shows(len(west))

	must.Get(s.operator.SetRelays(t.Context(), first))
	for i := range 3 {
		s.stops[fmt.Sprint("collector-", i)]()
		must.Do(os.RemoveAll(s.data(fmt.Sprint("collector-", i))))
		s.startCollector(i)
	}
	s.startRelay("north")
	for range 2 { // They stay forgotten after a restart.
		s.shows(len(east))
		s.stops["north"]()
		s.startRelay("north")
	}
	s.write("north", samples("link", 1, east...))
	s.shows(0)
}

// A poller can follow the table before the relay has heard of it.
func TestARelayKeepsTheStatesThatCameJustBeforeItsNewTerm(t *testing.T) {
	data := t.TempDir()
	b := newBench(t, data)
	b.start()
	b.write(samples("link", 1, "a", "b", "c"))
	b.stop()
	b = newBench(t, data)
	b.start()
	b.write(samples("link", 2, "b"))
	b.adopt(wire.RelayDuty{
		Nodes: []string{"gained", "kept"}, Terms: map[string]int64{"gained": 7},
		Streams: []wire.RelayStream{{Version: 3, Lines: []string{"a", "b", "c"}, NodeOf: []int{0, 0, 1}}},
	})
	must.Do(b.saveDuty())
	b.stop()
	want := map[string]float64{"b link": 2, "c link": 1}
	for _, r := range []*Relay{b.Relay, newBench(t, data).Relay} {
		if held := heldBy(r); !maps.Equal(held, want) {
			t.Errorf("it holds %v", held)
		}
	}
}

func TestACollectorThatWasDownAsItsRelayLeftKeepsNoneOfItsStates(t *testing.T) {
	s := newSite(t, 3, 3)
	all := slices.Concat(east, west)
	s.list("north east west")
	s.polls("north", all)
	s.write("north", samples("link", 1, east...))
	s.shows(0)
	for i := range 3 {
		s.stops[fmt.Sprint("collector-", i)]()
	}
	s.write("north", samples("link", 2, "east-1"))
	must.Get(s.operator.SetRelays(t.Context(), []client.Relay{}))
	for i := range 3 {
		s.startCollector(i)
		s.polls(fmt.Sprint("collector-", i), all)
	}
	s.shows(len(east))
	for i := range 3 {
		s.write(fmt.Sprint("collector-", i), samples("link", 1, east...))
	}
	s.shows(0)
}

// A crash leaves the log of states as it is, beside the baselines of the last save.
func TestACrashBringsBackNoStateOfARelayThatHasLeft(t *testing.T) {
	s := newSite(t, 1, 1)
	const name = "collector-0"
	all := slices.Concat(east, west)
	s.list("north east west")
	s.polls("north", all)
	s.write("north", samples("link", 1, east...))
	s.shows(0)
	s.stops[name]()
	s.write("north", samples("link", 2, "east-1"))
	must.Get(s.operator.SetRelays(t.Context(), []client.Relay{}))
	s.startCollector(0)
	s.polls(name, all)
	s.shows(len(east))
	s.write(name, samples("link", 1, "east-0"))
	crashed := map[string][]byte{}
	for _, file := range []string{"states", "baselines"} { // In this order, a save between the two loses nothing.
		if text, err := os.ReadFile(filepath.Join(s.data(name), file)); err == nil {
			crashed[file] = text
		}
	}
	s.stops[name]()
	for file, text := range crashed {
		must.Do(os.WriteFile(filepath.Join(s.data(name), file), text, 0o600))
	}
	s.startCollector(0)
	s.shows(len(east) - 1)
}
