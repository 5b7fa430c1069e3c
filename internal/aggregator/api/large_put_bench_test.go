package api_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

var putLines = flag.Int("put-lines", 2_000_000, "how many lines BenchmarkAPutOfEveryAddress has")

// BenchmarkAPutOfEveryAddress times the client, the API, the planner and one replica in memory, together.
func BenchmarkAPutOfEveryAddress(b *testing.B) {
	c := apitest.New(b, apitest.Options{Inventory: topology.SyntheticInventory(*putLines), Replicas: 1})
	editor, order := c.Client(principal.Editor), rand.Perm(*putLines)
	for round := 1; b.Loop(); round++ {
		b.StopTimer()
		var edit client.InventoryEdit
		for i, line := range order {
			edit.Put = append(edit.Put, client.LinePut{Line: fmt.Sprint("line-", line), Address: new(fmt.Sprintf("2001:db8:%x::%x:%x", round, i>>16, i&0xffff))})
		}
		b.StartTimer()
		if result := must.Get(editor.EditInventory(b.Context(), edit)); result.Changed.Count != *putLines {
			b.Fatalf("%d lines changed", result.Changed.Count)
		}
	}
}
