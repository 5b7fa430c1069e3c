package admin

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A stalledDesk holds its first command for so many windows.
type stalledDesk struct {
	*desk
	windows int
}

func (d *stalledDesk) Submit(ctx context.Context, command state.Command) ([]byte, error) {
	for ; d.windows > 0; d.windows-- {
		time.Sleep(d.store.Head().Schedule.Window)
		d.pass(1, 0)
	}
	return d.desk.Submit(ctx, command)
}

func TestAnEditThatWasStalledIsInForceWithinThreeWindows(t *testing.T) {
	for _, windows := range []int{3, 6, 25} {
		synctest.Test(t, func(t *testing.T) {
			d := &stalledDesk{newDesk(t, 6, 3), windows}
			planner := New(d.replica.Store, d, slog.New(slog.DiscardHandler))
			result := must.Get(planner.Patch(t.Context(), client.InventoryEdit{Put: client.LinePuts{{Line: "new"}}}, state.Mark{}))
			if wait := result.FirstWindow - d.store.Head().Last; wait > 3 {
				t.Errorf("after a stall of %d windows, it takes %d more", windows, wait)
			}
		})
	}
}
