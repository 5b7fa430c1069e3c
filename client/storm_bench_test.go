package client_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// BenchmarkLargeSet times from a set of 20 million alerts being applied until five readers have it from one replica. To see what its
// link costs, run it in a network namespace after: tc qdisc add dev lo root tbf rate 1gbit burst 256kb latency 1s
func BenchmarkLargeSet(b *testing.B) {
	const lines, readers = 20_000_000, 5
	c := apitest.New(b, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: 1})
	reader, all := c.Client(principal.Reader), lineset.AppendPacked(nil, apitest.Lines(0, lines))
	must.Do(reader.LoadNames(b.Context()))
	for _, storm := range []struct {
		name         string
		weak, middle float64
	}{{"varied", 0.39, 0.43}, {"outage", 0.0005, 0.0005}} {
		indexes := make([]byte, lines)
		for i := range indexes {
			if draw := rand.Float64(); draw >= storm.weak+storm.middle {
				indexes[i] = 2
			} else if draw >= storm.weak {
				indexes[i] = 1
			}
		}
		b.Run(storm.name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				window := c.Head().Last + 1
				c.Commit(state.NewPackedDecide(window, 1, wire.AppendGraded(nil, all, indexes, []wire.Strength{40, 138, 238}), nil, nil, 0))
				b.StartTimer()
				var reading sync.WaitGroup
				for range readers {
					reading.Go(func() { must.Get(reader.Set(b.Context(), window, time.Minute)) })
				}
				reading.Wait()
				b.StopTimer()
				c.Commit(&state.AppendRecord{Window: window})
				b.StartTimer()
			}
		})
	}
}
