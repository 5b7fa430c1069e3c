package state_test

import (
	"flag"
	"runtime"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// stageShuffle gives lines to other committees, and seats to other collectors.
func stageShuffle(t testing.TB, r *statetest.Replica) {
	head := r.Head()
	draft := placement.NewDraft(head.Newest().Epoch, head.Staged())
	must.Do(draft.Rotate(placement.Key{byte(head.Last)}, 0))
	draft.Regroup()
	r.Must(t, must.Get(state.NewChangeEpoch(head, state.Plan{Staged: must.Get(draft.Step(placement.Constraints{}))})))
}

func TestALinesWatchersAreThoseThatItHadThroughEditsMovesAndCheckpoints(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	r, epochs, moved := faultsReplica(t, 1024, 15, 5), map[int64]*placement.Epoch{}, 0
	for i := range 60 {
		for range i % 3 {
			swapLine(t, r)
		}
		switch head := r.Head(); {
		case i%10 == 0:
			stageShuffle(t, r)
		case i%10 == 5:
			r.Must(t, &state.Activate{Epoch: head.Next.Move(), First: head.Last + 3})
		case i%12 == 1:
			r.Must(t, must.Get(state.NewCheckpoint(head)))
		}
		epochs[r.Head().Last+1] = r.Head().Current.Epoch
		play(t, r, 1, nil, nil)
	}
	head := r.Head()
	epochs[head.Last+1] = head.Current.Epoch
	for from := head.Oldest; from <= head.Last; from += 7 {
		r = r.Restarted(t)
		for line := range uint32(head.Current.Inventory.Len()) {
			var want [][]uint32
			now, _, active := head.Current.Position(line)
			for window := head.Last + 1; window >= from; window-- {
				c, _, watched := epochs[window].Position(line)
				members := epochs[window].Committees[c].Members
				if watched && !slices.ContainsFunc(want, func(later []uint32) bool { return slices.Equal(later, members) }) {
					want = append(want, members)
				}
				if active && watched && c != now {
					moved++
				}
			}
			if got := must.Get(r.WatchersSince([]uint32{line}, from)); !slices.EqualFunc(got, want, slices.Equal) {
				t.Fatalf("line %d has had %v since window %d, want %v", line, got, from, want)
			}
		}
	}
	if moved == 0 {
		t.Error("no line went to another committee")
	}
}

var watchedLines = flag.Int("watched-lines", 100_000, "lines in BenchmarkFirstGraphAfterMoves")

// Every fourth of the moves is followed by a checkpoint.
func BenchmarkFirstGraphAfterMoves(b *testing.B) {
	r := faultsReplica(b, *watchedLines, *watchedLines/167, 21)
	for i := range 16 {
		stageShuffle(b, r)
		r.Must(b, &state.Activate{Epoch: r.Head().Next.Move(), First: r.Head().Last + 2})
		if play(b, r, 2, nil, nil); i%4 == 3 {
			r.Must(b, must.Get(state.NewCheckpoint(r.Head())))
		}
	}
	heap := func() float64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return float64(memory.HeapAlloc) / (1 << 20)
	}
	var before float64
	for b.Loop() {
		b.StopTimer()
		r = r.Restarted(b)
		before = heap()
		b.StartTimer()
		must.Get(r.WatchersSince([]uint32{7}, r.Head().Oldest))
	}
	b.ReportMetric(heap()-before, "MiB-held")
	runtime.KeepAlive(r)
}
