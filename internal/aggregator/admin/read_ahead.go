package admin

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// A putRow is a row that has been read, with its line's name as it was sent.
type putRow struct {
	topology.Row
	sent string
}

// A rowBatch ends with an error if the next row cannot be read.
type rowBatch struct {
	rows []putRow
	err  error
}

// readAhead yields the rows, which another goroutine reads meanwhile. A long list is in any order, and would spend most of its time
// waiting for memory, so the lines of some rows are first fetched together. It pauses while a window needs the processor.
func (o *Planner) readAhead(ctx context.Context, head *state.Head, puts Puts) iter.Seq2[putRow, error] {
	const fetchedTogether = 64
	return func(yield func(putRow, error) bool) {
		batches, unwanted := make(chan rowBatch, 2), make(chan struct{})
		var reading sync.WaitGroup
		defer reading.Wait()
		defer close(unwanted)
		reading.Go(func() { readBatches(puts, batches, unwanted) })
		var names []string
		var ids []uint32
		for batch := range batches {
			if len(batch.rows) == batchRows {
				o.yield(ctx)
			}
			for some := range slices.Chunk(batch.rows, fetchedTogether) {
				names = names[:0]
				for _, row := range some {
					names = append(names, row.Line)
				}
				ids = head.Newest().Inventory.Prefetch(ids[:0], names)
				head.Facts.Prefetch(ids)
				for _, row := range some {
					if !yield(row, nil) {
						return
					}
				}
			}
			if batch.err != nil {
				yield(putRow{}, batch.err)
				return
			}
		}
	}
}

const batchRows = 1024

func readBatches(puts Puts, batches chan<- rowBatch, unwanted <-chan struct{}) {
	defer close(batches)
	var batch rowBatch
	send := func() bool {
		select {
		case batches <- batch:
			return batch.err == nil
		case <-unwanted:
			return false
		}
	}
	defer func() { // The server would survive a panic on the request's own goroutine.
		if failure := recover(); failure != nil {
			batch.err = fmt.Errorf("the rows cannot be read: %v", failure)
			send()
		}
	}()
	var number uint32
	for put, err := range puts {
		number++
		if err != nil {
			batch.err = fmt.Errorf("put %d: %w", number, err)
		} else if row, err := readPut(put); err != nil {
			batch.err = putError(number, put.Line, err)
		} else {
			batch.rows = append(batch.rows, putRow{row, put.Line})
		}
		if batch.err == nil && len(batch.rows) < batchRows {
			continue
		}
		if !send() {
			return
		}
		batch.rows = make([]putRow, 0, batchRows)
	}
	send()
}
