package aggregator

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/cores"
)

// Go cannot interrupt a goroutine in the middle of a large copy, and its garbage collector spins on a second thread until
// it can. This file keeps such pauses from looking like failures. journal/pauses-and-elections.md has the measurements.

const (
	// leastThreads leaves some for heartbeats while two copies and the garbage collector hold theirs.
	leastThreads = 6
	// pausePerLine is how long work on every line may still stop the whole process.
	pausePerLine = 55 * time.Nanosecond
)

// wirePauses lets the kernel, which can interrupt anything, share out a small machine's cores.
func (s *Server) wirePauses() {
	if s.PaceGarbage {
		cores.UseThreads(leastThreads)
	}
	s.chores = append(s.chores, s.expectPauses)
}

func (s *Server) expectedPause() time.Duration { return time.Duration(s.patience.Load()) }

// expectPauses keeps s.patience up to date, until ctx ends. A start is work on every line too.
func (s *Server) expectPauses(ctx context.Context) {
	for heavy := time.Now(); clock.Tick(ctx, pulse) == nil; {
		head, patience := s.store.Head(), time.Duration(0)
		if head.Current == nil {
			continue
		}
		if len(head.Missed) > 0 {
			heavy = time.Now()
		}
		if time.Since(heavy) < aftermath || s.strain() != calm {
			patience = time.Duration(head.Current.Rule.Lines) * pausePerLine
		}
		s.patience.Store(int64(patience))
	}
}
