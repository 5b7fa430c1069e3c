package state_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// BenchmarkStorm times each step from a storm's ranked alerts to its labelled record.
func BenchmarkStorm(b *testing.B) {
	const lines = 2_000_000
	epoch := must.Get(placement.Synthetic(lines, 9, 3, placement.Key{}))
	for name, share := range map[string]float64{"all": 1, "half": 0.5, "tenth": 0.1} {
		var alerts []wire.Alert
		var undecided []uint32
		for line := range uint32(lines) {
			if rand.Float64() < share {
				alerts = append(alerts, wire.Alert{Line: line, E: wire.Strength(rand.IntN(256))})
			} else if name == "tenth" {
				undecided = append(undecided, line)
			}
		}
		b.Run(name+"/encode", func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(must.Get(state.Encode(state.NewDecide(1, 1, alerts, nil, undecided, 0))))), "bytes")
			}
		})
		for timed, step := range []string{"decide", "settle"} {
			b.Run(name+"/"+step, func(b *testing.B) {
				r := statetest.New(b, tenSeconds, epoch, firstWindow)
				r.Must(b, &state.Retain{Windows: 1})
				decide := state.NewDecide(0, 1, alerts, nil, undecided, 0)
				for b.Loop() {
					decide.Window = r.Head().Last + 1
					for i, command := range []state.Command{decide, &state.AppendRecord{Window: decide.Window}} {
						if i != timed {
							b.StopTimer()
						}
						r.Must(b, command)
						b.StartTimer()
					}
				}
			})
		}
	}
}
