package api_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/api/apitest"
	"github.com/quorvet/quorvet/internal/identity"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// BenchmarkDelivery times from a record's being applied until all the readers
// hold it decoded. The readers share the server's cores.
func BenchmarkDelivery(b *testing.B) {
	const lines = 2_000_000
	c := apitest.New(b, apitest.Options{Inventory: placement.SyntheticInventory(lines), Replicas: 1})
	random := rand.New(rand.NewPCG(1, 2))
	for _, load := range []struct{ alerts, readers int }{{6000, 1}, {6000, 8}, {lines, 1}, {lines, 8}} {
		alerts, step := make([]wire.Alert, load.alerts), lines/load.alerts
		for i := range alerts {
			alerts[i] = wire.Alert{Line: uint32(i*step + random.IntN(step)), E: wire.Strength(128 + random.IntN(128))}
		}
		readers := make([]*client.Client, load.readers)
		for i := range readers {
			readers[i] = c.Client(identity.Reader)
			must(readers[i].Status(b.Context()))(b)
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

// BenchmarkVerify compares a year of 10 s windows on three replicas.
func BenchmarkVerify(b *testing.B) {
	c := apitest.New(b, apitest.Options{})
	for range 3_153_600 / state.MaxAbandoned {
		through := c.Head().Last + state.MaxAbandoned
		c.Commit(&state.Abandon{Through: through, NowMS: c.Head().Schedule.Close(through + 9).UnixMilli()})
	}
	reader := c.Client(identity.Reader)
	for b.Loop() {
		found := must(reader.Verify(b.Context(), client.VerifyOptions{Contents: 1000}))(b)
		b.ReportMetric(float64(must(found.Windows, found.Err())(b)), "windows")
	}
}
