package state_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// BenchmarkLargeStorm times each step from a graded set of the large size to its labelled record.
func BenchmarkLargeStorm(b *testing.B) {
	const lines = 20_000_000
	r := statetest.New(b, tenSeconds, must.Get(placement.Synthetic(lines, 9, 3, placement.Key{})), firstWindow)
	r.Must(b, &state.Retain{Windows: 1})
	for _, storm := range []struct {
		name  string
		share float64
		ports int
	}{{"all", 1, 0}, {"half", 0.5, 0}, {"ports", 1, lines / topology.LinesPerPort}} {
		random, alerted := rand.New(rand.NewPCG(80, 4)), lineset.NewBitmap(lines)
		var grades []byte
		var annex wire.Annex
		for line := range uint32(lines) {
			if random.Float64() < storm.share {
				alerted.Add(line)
				grades = append(grades, byte(random.IntN(4)))
			}
		}
		for port := range uint32(storm.ports) {
			annex.Places = append(annex.Places, wire.PlaceAlert{Place: wire.DegradedPort(port).Dead(), E: 250})
		}
		packed := wire.AppendGraded(nil, alerted.AppendPacked(nil), grades, []wire.Strength{50, 140, 235, 250})
		decide := state.NewPackedDecide(0, 1, packed, nil, nil, 0).With(annex)
		var label state.Command
		steps := []func(){
			func() {
				decide.Window = r.Head().Last + 1
				r.Must(b, decide)
			},
			func() { label = r.Seal(&state.AppendRecord{Window: decide.Window}) },
			func() { r.Must(b, label) },
		}
		for timed, name := range []string{"decide", "seal", "label"} {
			b.Run(storm.name+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					for i, step := range steps {
						if i != timed {
							b.StopTimer()
						}
						step()
						b.StartTimer()
					}
				}
			})
		}
	}
}
