package admin

import (
	"context"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
)

// readAhead yields the same rows, a batch at a time. A long list is in any order, and would spend most of its time waiting
// for memory, so each batch's lines are first fetched together. It pauses while a window needs the processor.
func (o *Planner) readAhead(ctx context.Context, head *state.Head, rows Puts) Puts {
	const batchRows, betweenPauses = 64, 4096
	return func(yield func(client.LinePut, error) bool) {
		var batch []client.LinePut
		var names []string
		var ids []uint32
		flush := func() bool {
			ids = head.Newest().Inventory.Prefetch(ids[:0], names)
			head.Facts.Prefetch(ids)
			for _, row := range batch {
				if !yield(row, nil) {
					return false
				}
			}
			batch, names = batch[:0], names[:0]
			return true
		}
		count := 0
		for row, err := range rows {
			if err != nil {
				_ = flush() && yield(row, err)
				return
			}
			if count++; count%betweenPauses == 0 {
				o.yield(ctx)
			}
			batch, names = append(batch, row), append(names, row.Line)
			if len(batch) == batchRows && !flush() {
				return
			}
		}
		flush()
	}
}
