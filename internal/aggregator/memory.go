package aggregator

import (
	"context"
	"slices"

	"github.com/quorvet/quorvet/internal/aggregator/budget"
	"github.com/quorvet/quorvet/internal/model/state"
)

// bytesInShadow is what a line's facts and their index take, with an IPv6 address.
const bytesInShadow = 36

// bytesInBacklog is what the reports of missed windows may take for each line, up to their own bound of 32 MiB.
const bytesInBacklog, mostInBacklog = 16, 32 << 20

// imposed returns the temporary memory that the log has a voter hold.
func imposed(head *state.Head) (bytes int64) {
	if e := head.LargeEdit; e != nil {
		bytes += min(bytesInShadow*int64(e.Lines), budget.MostForEdit)
	}
	if slices.ContainsFunc(head.Missed, func(m state.MissedWindow) bool { return !m.Addendum }) {
		bytes += min(bytesInBacklog*int64(head.Current.Inventory.Len()), mostInBacklog)
	}
	return bytes
}

// chargeImposed keeps that on a budget until ctx ends.
func (s *Server) chargeImposed(ctx context.Context, memory budget.Budget) {
	for charged := int64(0); ctx.Err() == nil; {
		release := memory.Charge(charged)
		if head, err := s.store.Await(ctx, func(h *state.Head) bool { return imposed(h) != charged }); err == nil {
			charged = imposed(head)
		}
		release()
	}
}
