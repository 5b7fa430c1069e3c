package admin

import (
	"context"
	"errors"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

// guardedDesk submits as an aggregator does.
type guardedDesk struct{ *desk }

func (d guardedDesk) Submit(ctx context.Context, command state.Command) ([]byte, error) {
	return d.replica.Commit(must.Get(state.Guard(ctx, command)))
}

func TestAnEvacuationIsMadeWholeOrNotAtAll(t *testing.T) {
	d := newDesk(t, 21, 7)
	d.cluster = guardedDesk{d}
	now := func() context.Context { return state.WithPosition(t.Context(), d.store.Position()) }
	evacuate := func(ctx context.Context) error {
		_, err := d.Change(ctx, client.ChangeRequest{Evacuate: []int{0}, AcceptRisks: true}, state.Mark{})
		return err
	}
	late := now()
	must.Get(d.cluster.Submit(now(), &state.Release{Collectors: []uint32{1}}))
	if err, head := evacuate(late), d.store.Head(); !errors.Is(err, state.ErrOvertaken) || head.Next != nil || len(head.Quarantined) != 0 {
		t.Fatalf("an overtaken evacuation gave %v, staged %v and quarantined %d", err, head.Next != nil, len(head.Quarantined))
	}
	late = now()
	if err, head := evacuate(now()), d.store.Head(); err != nil || head.Next == nil || len(head.Quarantined) != 7 {
		t.Fatalf("a timely one gave %v, staged %v and quarantined %d", err, head.Next != nil, len(head.Quarantined))
	}
	if _, err := d.cluster.Submit(late, &state.Release{Collectors: []uint32{1}}); !errors.Is(err, state.ErrOvertaken) {
		t.Errorf("a release from before it gave %v", err)
	}
}

func TestAWarmUpOfCenturiesIsRefused(t *testing.T) {
	d := newDesk(t, 21, 7)
	err := d.change(client.ChangeRequest{Rotate: true, WarmUpMS: 1e15, AcceptRisks: true})
	if _, invalid := errors.AsType[Invalid](err); !invalid || d.store.Head().Next != nil {
		t.Errorf("got %v", err)
	}
}
