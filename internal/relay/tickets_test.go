//go:build integration

package relay

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestATicketForWeakerLightOutlastsItsCommitteeAndEndsWithTheRepair(t *testing.T) {
	s := newSite(t, 3, 3)
	s.list("north east west")
	light := func(eastern, windows int) {
		s.mu.Lock()
		s.polled["north"] = func() string {
			return samples("rx_power_dbm", eastern, east...) + samples("rx_power_dbm", -20, west...)
		}
		s.mu.Unlock()
		passed := 0
		s.until("the time has passed", func(*client.Window) bool { passed++; return passed >= windows })
	}
	expect := func(states ...string) {
		t.Helper()
		var tickets []client.Incident
		for i, err := range s.operator.Incidents(t.Context(), client.IncidentQuery{Kind: "degraded"}) {
			tickets = append(tickets, must.Get(i, err))
		}
		if len(tickets) != 1 || !slices.Contains(states, tickets[0].State) {
			t.Fatalf("the tickets are %+v, and one should be %v", tickets, states)
		}
	}
	light(-20, 26)
	light(-21, 6)
	expect("open")
	north := s.relays["north"]
	north.mu.Lock()
	north.dropFrames() // Or the new collectors would be given the level from before the fall.
	north.mu.Unlock()
	for i := range 3 {
		s.stops[fmt.Sprint("collector-", i)]()
		must.Do(os.RemoveAll(s.data(fmt.Sprint("collector-", i))))
		s.startCollector(i)
	}
	light(-21, 40)
	expect("open")
	light(-20, 10)
	expect("recovering", "resolved")
}
