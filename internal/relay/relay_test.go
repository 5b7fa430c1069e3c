package relay

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/support/must"
)

var east, west = linesOf("east"), linesOf("west")

func TestOneWriteReachesTheWholeCommittee(t *testing.T) {
	s := newSite(t, 3, 3)
	s.list("north east west")
	s.polls("north", slices.Concat(east, west))
	s.shows(0)
	s.polls("north", slices.Concat(east, west), "west-2")
	s.shows(0, "west-2")

	if _, targets := s.request("north", http.MethodGet, "/targets?by=node", ""); strings.Count(targets, `"targets":`) != 2 || !strings.Contains(targets, `"targets":["west"]`) {
		t.Errorf("the targets are %s", targets)
	}
	if err := s.join("south", "south"); !errors.Is(err, join.ErrRefused) || !strings.Contains(err.Error(), "relays set") {
		t.Errorf("a relay that is not listed got %v", err)
	}
}

func TestARelayIsTrustedForItsOwnNodesOnly(t *testing.T) {
	s := newSite(t, 3, 3)
	s.list("north east", "south west")
	s.polls("south", west)
	s.polls("north", east)
	s.shows(0)
	if _, lines := s.request("north", http.MethodGet, "/lines", ""); !slices.Equal(strings.Fields(lines), east) {
		t.Errorf("it was told of %q", lines)
	}
	// It lies as a thief of its key could: it puts another's lines in its stream.
	liar := s.relays["north"]
	liar.mu.Lock()
	for _, stream := range liar.streams {
		stream.setLines(slices.Concat(east, west), &liar.shelf)
	}
	liar.mu.Unlock()
	s.write("north", samples("link", 1, "east-1", "west-1"))
	s.shows(0)
	s.write("north", samples("link", 2, "east-1", "west-1"))
	s.shows(0, "east-1")

	holder := relays.Identity("north")
	must.Do(s.operator.Revoke(t.Context(), client.Revocation{Role: string(holder.Role), Name: holder.Name}))
	s.shows(len(east))
}

func TestAKeyThatWasReplacedFeedsNobody(t *testing.T) {
	s := newSite(t, 3, 3)
	s.list("north east west")
	s.polls("north", slices.Concat(east, west))
	s.shows(0)
	must.Do(s.join("north", "elsewhere"))
	s.shows(len(east) + len(west))
}

func TestStatesOutlastRestartsOfEitherSide(t *testing.T) {
	s := newSite(t, 3, 3)
	all := slices.Concat(east, west)
	s.list("north east west")
	s.polls("north", all)
	s.write("north", samples("link", 1, all...))
	s.shows(0)

	// The change is confirmed while no member listens. The relay restarts, and its queue runs out.
	for i := range 3 {
		s.stops[fmt.Sprint("collector-", i)]()
	}
	s.write("north", samples("link", 2, "east-1"))
	s.stops["north"]()
	s.startRelay("north")
	s.relays["north"].mu.Lock()
	s.relays["north"].dropFrames()
	s.relays["north"].mu.Unlock()
	must.Do(os.RemoveAll(s.data("collector-2")))
	for i := range 3 {
		s.startCollector(i)
	}
	s.shows(0, "east-1")
	s.stops["collector-0"]() // The one that lost its disk now makes the majority.
	s.shows(0, "east-1")
	s.startCollector(0)

	s.write("north", samples("link", 1, "east-1"))
	s.shows(0)
	s.stops["north"]()
	s.shows(len(all))

	// A relay that has lost its disk may have lost a change. Polls alone do not make the lines healthy.
	must.Do(os.RemoveAll(s.data("north")))
	s.startRelay("north")
	s.write("north", samples("link", 1, east...))
	s.shows(len(west))
}

// A new collector reaches its relay before it has the config that says which series are states.
func TestAConfigThatComesLateStillBringsTheStates(t *testing.T) {
	s := newSite(t, 3, 3)
	all := slices.Concat(east, west)
	s.list("north east west")
	s.polls("north", all)
	s.write("north", samples("link", 1, all...))
	s.write("north", samples("link", 2, "east-1"))
	s.shows(0, "east-1")

	s.unconfigured = true
	for i := range 3 {
		s.stops[fmt.Sprint("collector-", i)]()
		must.Do(os.RemoveAll(s.data(fmt.Sprint("collector-", i))))
	}
	north := s.relays["north"]
	north.mu.Lock()
	north.dropFrames()
	north.mu.Unlock()
	for i := range 3 {
		s.startCollector(i)
	}
	s.until("they have read what the relay holds", func(w *client.Window) bool {
		_, metrics := s.request("north", http.MethodGet, "/metrics", "")
		return w.AlertCount == 0 && strings.Contains(metrics, "\nquorvet_relay_connected_seats 3\n")
	})
	must.Get(s.operator.SetMetricConfig(t.Context(), "", config))
	s.shows(0, "east-1")
}

func TestStatesDoNotOutlastTheirRelaysPlaceInTheTable(t *testing.T) {
	s := newSite(t, 3, 3)
	all := slices.Concat(east, west)
	s.list("north east west")
	s.polls("north", all)
	s.write("north", samples("link", 1, east...))
	s.shows(0)
	s.stops["north"]()
	s.shows(len(all))

	// Any link may have failed since. Polls that go straight to the collectors say nothing of that.
	must.Get(s.operator.SetRelays(t.Context(), []client.Relay{}))
	for i := range 3 {
		s.polls(fmt.Sprint("collector-", i), all)
	}
	s.shows(len(east))
	for i := range 3 {
		s.write(fmt.Sprint("collector-", i), samples("link", 1, east...))
	}
	s.shows(0)
}

func TestAVerdictDoesNotStandAfterAPollThatTheQueueHasLost(t *testing.T) {
	s := newSite(t, 3, 3)
	all := slices.Concat(east, west)
	s.list("north east west")
	s.polls("north", all)
	slowPoll := func(ago time.Duration, value int, lines ...string) {
		s.write("north", strings.ReplaceAll(samples("slow", value, lines...), "\n", fmt.Sprintln("", time.Now().Add(-ago).UnixNano())))
	}
	for _, ago := range []time.Duration{15 * time.Minute, 10 * time.Minute, 5 * time.Minute} {
		slowPoll(ago, 1, all...)
		s.shows(0)
	}

	// The next poll shows a fault, and is confirmed while the members are away for longer than the queue reaches.
	for i := range 3 {
		s.stops[fmt.Sprint("collector-", i)]()
	}
	slowPoll(0, 2, "east-1")
	north := s.relays["north"]
	north.mu.Lock()
	north.dropFrames()
	north.mu.Unlock()
	for i := range 3 {
		s.startCollector(i)
	}
	s.shows(1)
	slowPoll(0, 1, "east-1")
	s.shows(0)
}

func TestOneOfThreeRelaysChangesNoVerdict(t *testing.T) {
	s := newSite(t, 6, 6)
	all := slices.Concat(east, west)
	s.list("a east west", "b east west", "c east west")
	told := map[string]bool{}
	for name, relay := range s.relays {
		s.polls(name, all)
		for member := range relay.duty.Load().members {
			told[member] = true
		}
		if known := len(relay.duty.Load().members); known != 2 {
			t.Errorf("relay %s knows of %d members", name, known)
		}
	}
	if len(told) != 6 {
		t.Errorf("the relays feed %v", told)
	}
	s.shows(0)
	s.polls("a", all, "west-0", "west-1") // It hides one fault, and makes two up.
	s.polls("b", all, "east-3")
	s.polls("c", all, "east-3")
	s.shows(0, "east-3")
	s.stops["a"]()
	s.shows(0, "east-3")

	// With no aggregator to ask, both sides find each other from what they have saved.
	for _, name := range []string{"aggregator", "b", "collector-0", "collector-1", "collector-2", "collector-3", "collector-4", "collector-5"} {
		s.stops[name]()
	}
	s.startRelay("b")
	for i := range 6 {
		s.startCollector(i)
	}
	s.eventually("its third is connected", func() bool {
		_, metrics := s.request("b", http.MethodGet, "/metrics", "")
		return strings.Contains(metrics, "\nquorvet_relay_connected_seats 2\n")
	})
}

func TestStatusAndEvidenceCountIndependentSources(t *testing.T) {
	s := newSite(t, 3, 3)
	counts := func(want ...client.SourceCount) {
		t.Helper()
		s.eventually(fmt.Sprint("the sources are ", want), func() bool { return slices.Equal(must.Get(s.operator.Status(t.Context())).Sources, want) })
	}
	counts(client.SourceCount{Sources: 3, Lines: 8})
	s.list("north east")
	s.polls("north", east)
	counts(client.SourceCount{Sources: 1, Lines: 4}, client.SourceCount{Sources: 3, Lines: 4})

	brokers := must.Get(kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "telemetry")))
	t.Cleanup(brokers.Close)
	s.kafka = &kafka.Config{Brokers: brokers.ListenAddrs(), Topic: "telemetry", Format: feed.Influx, Naming: feed.DefaultNaming()}
	for i := range 2 {
		s.stops[fmt.Sprint("collector-", i)]()
		s.startCollector(i)
	}
	counts(client.SourceCount{Sources: 1, Lines: 4}, client.SourceCount{Sources: 2, Lines: 4})
	for line, want := range map[string]int{"east-0": 1, "west-0": 2} {
		if got := must.Get(s.operator.Evidence(t.Context(), line, client.FromLatest)).Sources; got != want {
			t.Errorf("%s has %d sources", line, got)
		}
	}
}

func TestARelayThatLeavesTheTableHasNoTargets(t *testing.T) {
	s := newSite(t, 3, 3)
	s.list("north east west")
	s.list("south east west")
	s.eventually("it has dropped its nodes", func() bool {
		_, targets := s.request("north", http.MethodGet, "/targets", "")
		health, _ := s.request("north", http.MethodGet, "/readyz", "")
		return !strings.Contains(targets, "east") && health == http.StatusServiceUnavailable
	})
}
