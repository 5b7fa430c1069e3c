package state_test

import (
	"fmt"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
)

// BenchmarkDefer is a replica's first work after an outage, with 20 million lines.
func BenchmarkDefer(b *testing.B) {
	r := faultsReplica(b, 20_000_000, 210, 21)
	for _, windows := range []int64{3, 30} {
		b.Run(fmt.Sprint(windows, " windows"), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				play(b, r, 1, nil, nil)
				b.StartTimer()
				r.Must(b, &state.Defer{Through: r.Head().Last + windows, NowMS: 1 << 60})
			}
		})
	}
}

// BenchmarkFirstOwners is what a window's first step needs after a start, or a change of members.
func BenchmarkFirstOwners(b *testing.B) {
	setup := state.Setup{Sites: placement.Sites{}}
	for id := uint64(1); id <= 42; id++ {
		setup.Aggregators = append(setup.Aggregators, state.Aggregator{ID: id, Merger: id > 9})
		setup.Sites[id] = fmt.Sprint("site-", id%3)
	}
	for b.Loop() {
		head := state.Published(setup)
		for committee := range 4304 {
			head.Owners(committee)
		}
	}
}
