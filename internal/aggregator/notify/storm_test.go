package notify_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/state"
)

func TestAPageDoesNotWaitBehindTheTicketsOfAStorm(t *testing.T) {
	const cabinets = 2000
	lines, storm := incidentstest.Cabinets(cabinets)
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.NewOf(t, lines)
		n, managers := newNotifier(t, c, "a")
		m, commit := managers["a"], n.Commit
		n.Commit = func(ctx context.Context, command state.Command) ([]byte, error) {
			if set := command.(*state.SetNotices); len(set.Notices) >= cabinets-1 {
				t.Errorf("one command sets the notices of %d incidents", len(set.Notices))
			}
			return commit(ctx, command)
		}
		c.Lead()
		c.Go(n.Lead)
		c.Play(2)
		m.with(func() { m.delay = 4 * time.Second }) // The tickets take eight posts.
		c.Play(2, storm...)
		c.Play(1, append(incidentstest.Lines(0, incidentstest.CabinetLines, 1), storm...)...)
		time.Sleep(9 * time.Second)
		if page := fmt.Sprint("QuorvetFault critical ", cabinets); !m.find(page).firing(time.Now()) {
			t.Errorf("%s has not come", page)
		}
	})
}
