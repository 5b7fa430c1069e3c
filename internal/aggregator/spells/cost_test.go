package spells

import (
	"context"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAReportOfLinesThatHaveAllMovedTakesLittleMoreThanItsRows(t *testing.T) {
	const lines = 100_000
	was := topology.SyntheticInventory(lines)
	editor := topology.NewEditor(was)
	for id := range uint32(lines) {
		at := was.Place(id)
		at.Node += "-renamed"
		must.Get(editor.Add(was.Name(id), at))
	}
	now, q := editor.Build(), Query{From: schedule.Start(first), To: schedule.Start(first + 10), By: ByLine}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	counted := newTally(q, schedule, was, now, new(silences))
	for id := range uint32(lines) {
		counted.put(id, now.PlaceIndex(id), counted.start(first+5))
	}
	must.Do(counted.finish(t.Context().Err))
	rows := counted.report(q).Len()
	runtime.ReadMemStats(&after)
	if each := int(after.TotalAlloc-before.TotalAlloc) / rows; rows != 2*lines || each > 48 {
		t.Errorf("each of %d rows takes %d bytes", rows, each)
	}
}

// The heap is weighed between windows, so the result does not depend on when the garbage collector runs.
func TestAReportTakesNoMoreMemoryForEachStorm(t *testing.T) {
	const lines, budget = 50_000, 24
	inventory, random := topology.SyntheticInventory(lines), rand.New(rand.NewPCG(1, 2))
	r := found(t, inventory, 3)
	for range 16 {
		decide(t, r, inventory.ActiveIDs()[random.IntN(lines/10):], nil, nil)
		for range 1 + random.IntN(2) {
			decide(t, r, nil, nil, nil)
		}
	}
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The second empties the pools.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before, most := live(), 0
	weighing := Ledger{Store: r.Store, Yield: func(context.Context) error {
		most = max(most, (live()-before)/lines)
		return nil
	}}
	must.Get(weighing.Count(t.Context(), Query{From: schedule.Start(first), To: schedule.End(r.Head().Last), By: ByLine}))
	if most > budget {
		t.Errorf("a report by line takes %d bytes for each", most)
	}
}
