package aggregator_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// interruptRemovals adds aggregators that never run, and has each removed while something happens a little later than the time before.
func interruptRemovals(t *testing.T, interrupt func(t *testing.T, c *simcluster.Cluster, leader, index int, after time.Duration) (refused bool)) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		for _, a := range c.Aggregators {
			a.SetSyncTime(5 * time.Millisecond)
		}
		removals := 0
		for index := 3; index < 20; index++ {
			add := client.Membership{Action: "add", Index: index, Address: fmt.Sprintf("spare-%d:7400", index)}
			must.Do(c.Operator().ChangeMembers(t.Context(), add))
			refused := interrupt(t, c, c.Leader(), index, time.Duration(index-3)*4*time.Millisecond)
			time.Sleep(3 * time.Second)
			if _, member := must.Get(c.Operator(c.Leader()).Status(t.Context())).Aggregator(index); member {
				must.Do(c.Operator().ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: index}))
				continue
			}
			if removals++; refused {
				t.Errorf("the removal of %d was refused, and made", index)
			}
			if err := c.Operator().ChangeMembers(t.Context(), add); !errors.Is(err, client.ErrConflict) {
				t.Errorf("aggregator %d was removed, and adding it again gave %v", index, err)
			}
		}
		if removals == 0 {
			t.Error("no removal came far enough")
		}
	})
}

func TestARemovalThatMeetsAnElectionIsNotRefusedAndMade(t *testing.T) {
	lengthy.Test(t)
	interruptRemovals(t, func(t *testing.T, c *simcluster.Cluster, leader, index int, after time.Duration) bool {
		s := newScript(t, c, false)
		s.to = (leader + 1) % 3
		s.send(http.MethodGet, "/v1/position", "")
		time.AfterFunc(after, func() { time.AfterFunc(1200*time.Millisecond, c.Aggregators[leader].Freeze()) })
		code := s.send(http.MethodPost, "/v1/aggregators", fmt.Sprintf(`{"action": "remove", "index": %d}`, index))
		return code != http.StatusOK && code != http.StatusGatewayTimeout
	})
}

func TestAnInterruptedRemovalStillRevokes(t *testing.T) {
	lengthy.Test(t)
	interruptRemovals(t, func(t *testing.T, c *simcluster.Cluster, leader, index int, after time.Duration) bool {
		operator := c.Operator(leader)
		must.Get(operator.Retention(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), after)
		defer cancel()
		_ = operator.ChangeMembers(ctx, client.Membership{Action: "remove", Index: index})
		return false
	})
}

func TestARemovalMustNotNameAnothersAddress(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		err := c.Operator().ChangeMembers(t.Context(), client.Membership{Action: "remove", Address: c.Aggregators[2].Address})
		if left := must.Get(c.Operator(1).Status(t.Context())).Aggregators; !errors.Is(err, client.ErrConflict) || len(left) != 3 {
			t.Errorf("got %v, and %d are left", err, len(left))
		}
	})
}

// An aggregator that starts ends the leader's term, and so may cut into any request.
func TestAChangeThatMeetsAnAggregatorsStartHasAKnownOutcome(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		for range 2 {
			if err := c.Operator(0).ChangeMembers(t.Context(), client.Membership{Action: "promote", Index: addAggregator(t, c)}); err != nil {
				t.Errorf("promoting a new aggregator: %v", err)
			}
		}
		time.Sleep(5 * time.Second)
		for _, a := range c.Aggregators {
			a.SetSyncTime(5 * time.Millisecond)
		}
		for range 5 {
			leader := c.Leader()
			operator, restarted := c.Operator(leader), c.Aggregators[(leader+1)%5]
			restarted.Stop()
			restarted.Start()
			for began := time.Now(); time.Since(began) < 3*time.Second; {
				if err := operator.Retain(t.Context(), client.Retention{}); err != nil {
					t.Errorf("during a start: %v", err)
				}
			}
		}
	})
}
