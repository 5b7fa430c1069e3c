//go:build integration

package relay

import (
	"slices"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

// It allows no blind window during the move, so it needs a quiet machine.
func TestARelayFollowsEditsAndMoves(t *testing.T) {
	s := newSite(t, 6, 3)
	all := slices.Concat(east, west, []string{"east-4"})
	s.list("north east west")
	s.polls("north", all)
	s.write("north", samples("link", 1, all...))
	s.shows(0)

	// These states are sent once, and one of them before the inventory has its line.
	s.write("north", samples("link", 2, "east-4", "west-0"))
	must.Get(s.operator.EditInventory(t.Context(), client.InventoryEdit{Put: client.LinePuts{{Line: "east-4", Node: new("east")}}, Retire: []string{"west-3"}, AcceptRisks: true}))
	s.shows(0, "east-4", "west-0")

	// With no spare, that closes a committee. Its lines go to members that have never been sent their states.
	if streams := s.relays["north"].duty.Load().Streams; len(streams) != 2 {
		t.Fatalf("the streams are %v", streams)
	}
	must.Get(s.operator.Change(t.Context(), client.ChangeRequest{Remove: []string{"collector-0"}, WarmUpMS: 2000, AcceptRisks: true}))
	s.until("one committee has all the lines", func(w *client.Window) bool {
		if w.BlindLines > 0 || w.AlertCount != 2 {
			t.Errorf("during the move, a window is %+v", w)
		}
		return len(s.relays["north"].duty.Load().Streams) == 1
	})
	s.shows(0, "east-4", "west-0")
}
