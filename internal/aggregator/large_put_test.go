package aggregator_test

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"testing"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The manual allows a voter 120 bytes for each line that has no address. The cluster has a process of its own, so no other test adds to its heap.
func TestALargePutStaysWithinTheStatedMemory(t *testing.T) {
	const lines, budget = 50_000, 120
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Lines: lines, Collectors: 18, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		var edit client.InventoryEdit
		for id := range lines {
			edit.Put = append(edit.Put, client.LinePut{Line: fmt.Sprint("line-", id), Labels: map[string]string{"tier": "a"}})
		}
		grown := heapGrowth(func() { must.Get(c.Operator().EditInventory(t.Context(), edit)) }) / lines
		if grown > budget {
			t.Errorf("a label of one letter takes %d bytes for each line", grown)
		}
	})
}

// heapGrowth returns by how many bytes the live heap was larger at its peak during some work than before it.
func heapGrowth(work func()) int64 {
	live := func() int64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	runtime.GC()
	var peak atomic.Int64
	var done atomic.Bool
	var afterEachCollection func(before int64)
	afterEachCollection = func(before int64) {
		if peak.Store(max(peak.Load(), live()-before)); !done.Load() {
			runtime.AddCleanup(new([64]byte), afterEachCollection, before)
		}
	}
	afterEachCollection(live())
	work()
	done.Store(true)
	return peak.Load()
}
