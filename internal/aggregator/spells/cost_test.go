package spells

import (
	"runtime"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAReportOfLinesThatHaveAllMovedTakesLittleMoreThanItsRows(t *testing.T) {
	const lines = 100_000
	was := placement.SyntheticInventory(lines)
	editor := placement.NewEditor(was)
	for id := range uint32(lines) {
		at := was.Place(id)
		at.Node += "-renamed"
		must.Get(editor.Add(was.Name(id), at))
	}
	now, q := editor.Build(), Query{From: schedule.Start(first), To: schedule.Start(first + 10), By: ByLine}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	counted := newTally(q, schedule, was, now, nil)
	for id := range uint32(lines) {
		counted.put(id, now.PlaceIndex(id), counted.start(first+5))
	}
	counted.finish()
	rows := counted.report(q).Len()
	runtime.ReadMemStats(&after)
	if each := int(after.TotalAlloc-before.TotalAlloc) / rows; rows != 2*lines || each > 70 {
		t.Errorf("each of %d rows takes %d bytes", rows, each)
	}
}
