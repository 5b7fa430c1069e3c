package census

import (
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestACollectorIsNotBlindForLinesThatItIsOnlyLearning(t *testing.T) {
	t.Parallel()
	head := newReplica(t, 100, 3, 3).Head()
	for _, c := range []struct {
		blind, learning int
		want            string
	}{{100, 100, "learning"}, {100, 90, "learning"}, {100, 89, "blind"}, {50, 100, "learning"}, {10, 100, "ok"}} {
		books := make([]Book, 5)
		books[0].Reported(0, closed, last, c.blind)
		books[0].Told(0, closed, wire.About{Blind: [3]wire.BlindReason{{Lines: 100, Why: "it has stopped"}, {Lines: uint32(c.learning), Why: wire.Learning}}})
		list := NewList(head, closed, pagesOf(books))
		if rows := list.Select(client.FleetQuery{State: c.want}); len(rows) != 1 || len(list.Public(rows[0]).States) != 1 || rows[0].Blind != c.blind {
			t.Errorf("%+v: the states are %v", c, list.Summary(list.rows).States)
		}
	}
}
