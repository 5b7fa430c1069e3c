package api_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// BenchmarkDelivery times from a record's being applied until all the readers
// hold it decoded. The readers share the server's cores.
func BenchmarkDelivery(b *testing.B) {
	const lines = 2_000_000
	c := apitest.New(b, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: 1})
	for _, load := range []struct{ alerts, readers int }{{6000, 1}, {6000, 8}, {lines, 1}, {lines, 8}} {
		alerts := apitest.Scatter(load.alerts, lines)
		readers := make([]*client.Client, load.readers)
		for i := range readers {
			readers[i] = c.Client(principal.Reader)
			must.Get(readers[i].Status(b.Context()))
		}
		b.Run(fmt.Sprintf("alerts=%d/readers=%d", load.alerts, load.readers), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				window := c.DecideAfter(0, alerts, nil)
				b.StartTimer()
				var reading sync.WaitGroup
				for _, reader := range readers {
					reading.Go(func() {
						if _, err := reader.Window(b.Context(), window); err != nil {
							b.Error(err)
						}
					})
				}
				reading.Wait()
			}
		})
	}
}
