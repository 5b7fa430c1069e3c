package aggregator

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/aggregator/reason"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// readerWhys is about how many lines a second readers may have collectors asked.
const readerWhys = 50

func (s *Server) wireReasons() { s.readerWhys = rate.NewLimiter(readerWhys, readerWhys) }

// whyBegan asks the line's present committee. A member that has joined since the window has no reason to give.
func (s *Server) whyBegan(ctx context.Context, window int64, line uint32) wire.Reason {
	head := s.store.Head()
	near, _ := s.holders(head, head.Latest, line)
	q := s.question(head.Last+1, line, nil)
	q.Window = window
	return s.reasons.AskInTurn(ctx, near, q)
}

// Why implements api.Cluster. Readers' questions are paced, and wait for a window that is being gathered.
func (s *Server) Why(ctx context.Context, window int64, line uint32, said []wire.Testimony) wire.Reason {
	if q := s.question(window, line, said); len(q.Collectors) < q.Majority || s.readerWhys.Wait(ctx) != nil || s.yield(ctx) != nil {
		return wire.Reason{}
	}
	return s.why(ctx, window, line, said)
}

// why returns what a majority of a line's collectors give as its reason in a recent window, or none.
func (s *Server) why(ctx context.Context, window int64, line uint32, said []wire.Testimony) wire.Reason {
	near, _ := s.holders(s.store.Head(), window, line)
	return s.reasons.Ask(ctx, near, s.question(window, line, said))
}

// question is for the collectors that said that the line was an outlier. If what they said
// is not known, it is for all that count in the window, which must be one of the newest.
func (s *Server) question(window int64, line uint32, said []wire.Testimony) reason.Question {
	head := s.store.Head()
	q := reason.Question{Window: window, Line: head.Current.Inventory.Name(line), Majority: len(said)/2 + 1}
	for _, testimony := range said {
		if testimony.Verdict == wire.Outlier {
			q.Collectors = append(q.Collectors, testimony.Collector)
		}
	}
	active := head.EpochFor(window)
	if committee, _, ok := active.Position(line); ok && said == nil && window >= active.First {
		q.Majority = active.Merger.Need()
		for seat, collector := range active.Committees[committee].Members {
			if head.Excluded(active, committee)>>seat&1 == 0 {
				q.Collectors = append(q.Collectors, collector)
			}
		}
	}
	return q
}
