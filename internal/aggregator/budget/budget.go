// Package budget shares a voter's temporary memory among reports, answers, large edits and backlogs.
//
// Reports and answers wait for theirs, in order. A large edit or a backlog cannot, since the log brings it.
// It is charged at once, and the others then wait for longer. The present window takes none, so it never waits.
package budget

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// These are enough for 2 million lines. With more, a piece of work counts as its most, and so runs beside as little else.
const (
	// Size holds the largest report beside one name's answers.
	Size = MostForReport + MostForAnswers
	// MostForReport is for counting one by line, and for its answer.
	MostForReport = 120 << 20
	// MostForAnswers is for those that the tokens of one name are still taking.
	MostForAnswers = 48 << 20
	// MostForEdit is for planning a large one, and as much again for building it.
	MostForEdit = 72 << 20
)

// A Budget counts bytes.
type Budget struct{ *semaphore.Weighted }

// New returns one of a size.
func New(size int64) Budget { return Budget{semaphore.NewWeighted(size)} }

// Charge takes bytes that are in use whether or not they fit, until release is called. If they do not, nobody who asks later gets any before them.
func (b Budget) Charge(bytes int64) (release func()) {
	if b.TryAcquire(bytes) {
		return func() { b.Release(bytes) }
	}
	ctx, cancel := context.WithCancel(context.Background())
	taken := make(chan bool, 1)
	go func() { taken <- b.Acquire(ctx, bytes) == nil }()
	return func() {
		if cancel(); <-taken {
			b.Release(bytes)
		}
	}
}
