package admin

import (
	"context"
	"errors"

	"github.com/quorvet/quorvet/internal/identity"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
)

const (
	// recent is for how many windows an alert or a blind spell keeps a line where it is.
	recent = 40
	// longestLookBack bounds how much of a drawn-out warm-up is read.
	longestLookBack = 400
)

// resuming reports whether no window has been decided since a restore. Nothing
// then says which lines are in trouble, so no step may be planned or activated.
func resuming(head *state.Head) bool { return errors.Is(head.Absent(head.Last), state.ErrLost) }

// situation reads which lines were in trouble lately, or during the staged epoch's warm-up.
func (o *Office) situation(ctx context.Context, head *state.Head) (placement.Situation, error) {
	lines := head.Current.Inventory.Len()
	s := placement.Situation{Alerting: make([]bool, lines), Blind: make([]bool, lines), Excluded: excluded(head)}
	from := head.Last - recent + 1
	if head.Next != nil {
		from = max(head.Last-longestLookBack, min(from, head.Next.Change.Ready-head.Next.Change.WarmUp-1))
	}
	for window := from; window <= head.Last; window++ {
		if head.Absent(window) != nil {
			continue
		}
		record, err := o.store.Record(window)
		if err != nil {
			return s, err
		}
		for _, alert := range record.Alerts {
			s.Alerting[alert.Line] = true
		}
		for _, line := range record.Blind {
			s.Blind[line] = true
		}
		for line := 0; record.AllBlind && line < lines; line++ {
			s.Blind[line] = true
		}
		if window == head.Last && record.Epoch == head.Current.Number {
			if s.Backers, err = o.backers(ctx, head.Current, record); err != nil {
				return s, err
			}
		}
	}
	return s, nil
}

// excluded returns the collectors that are quarantined or revoked.
func excluded(head *state.Head) map[uint32]bool {
	ids := map[uint32]bool{}
	for id, collector := range latest(head).Collectors {
		_, quarantined := head.Quarantined[uint32(id)]
		if quarantined || head.IsRevoked(identity.Identity{Role: identity.Collector, Name: collector.Name}) {
			ids[uint32(id)] = true
		}
	}
	return ids
}
