package census

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestACollectorsLastWordHoldsInAnyOrderOfArrival(t *testing.T) {
	t.Parallel()
	head := newReplica(t, 3, 3, 3).Head()
	for seed := range uint64(500) {
		random, books, now, want := rand.New(rand.NewPCG(seed, 0)), make([]Book, 3), closed, ""
		for run := range 1 + random.Uint32N(3) {
			var words []wire.About
			for number := range 1 + random.Uint32N(4) {
				want = fmt.Sprint(run, ".", number)
				for range 1 + random.IntN(3) {
					words = append(words, wire.About{Config: want, Edition: wire.Edition{Run: run + 1, Number: number + 1}})
				}
			}
			now = now.Add(time.Second)
			for _, i := range random.Perm(len(words)) {
				now = now.Add(time.Duration(random.IntN(2)) * time.Millisecond)
				books[random.IntN(len(books))].Told(0, now, wire.DecodeAbout(words[i].Frame()[wire.HeaderSize:]))
			}
		}
		if rows := NewList(head, now, pagesOf(books)).Select(client.FleetQuery{Config: want}); len(rows) != 1 {
			t.Fatalf("seed %d: %d collectors are listed with the last config, %s", seed, len(rows), want)
		}
	}
}
