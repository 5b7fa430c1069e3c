package incidents

import (
	"context"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// sharedAtOnce is about how many lines are asked about in a window.
const sharedAtOnce = 1024

// endSharedOutages asks about the faulty lines that are blind at a shared address, and ends the faults of those whose address answers again.
// If there are too many, they take turns.
func (p *pass) endSharedOutages(ctx context.Context, w *wire.Record) error {
	head := p.Store.Head()
	if head.Faults == nil || w.Window != head.Last {
		return nil
	}
	var due []uint32
	for _, line := range w.Blind {
		if head.Faults.Has(line) && head.Facts.Target(line).Shared {
			due = append(due, line)
		}
	}
	if len(due) == 0 {
		return nil
	}
	turns := int64(len(due)/sharedAtOnce + 1)
	asked := lineset.SetOf(due...).Where(func(line uint32) bool { return (int64(line)+w.Window)%turns == 0 })
	answering := p.blindBecause(ctx, asked, func(_ uint32, why wire.Reason) bool { return why.Metric == wire.AddressAnswers })
	if answering.Len() == 0 {
		return nil
	}
	_, err := p.Commit(ctx, &state.EndSharedOutage{Lines: answering.IDs()})
	return err
}
