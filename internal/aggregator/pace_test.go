package aggregator_test

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestOneTokensFloodIsSlowedAndHoldsUpNoOther(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		const callers, each = 20, 200
		var served atomic.Int64
		var calls sync.WaitGroup
		reader, began := c.Operator(), time.Now()
		for range callers {
			calls.Go(func() {
				for range each {
					if _, err := reader.Status(t.Context()); err == nil {
						served.Add(1)
					}
				}
			})
		}
		time.Sleep(time.Second)
		other, asked := c.Client(principal.Reader), time.Now()
		for range 10 {
			must.Get(other.Me(t.Context()))
		}
		waited := time.Since(asked)
		calls.Wait()
		if took := time.Since(began); served.Load() != callers*each || took < 2900*time.Millisecond || waited > 100*time.Millisecond {
			t.Errorf("one token was served %d times in %v, and another ten times in %v", served.Load(), took, waited)
		}
	})
}

func TestOneTokensLongPollsAreBounded(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		var refused atomic.Int64
		var calls sync.WaitGroup
		reader, path := c.Client(principal.Reader), fmt.Sprintf("/v1/windows/%d?wait=30s", c.Schedule.At(time.Now())+2)
		for range 4100 {
			time.Sleep(time.Millisecond)
			calls.Go(func() {
				if _, err := reader.Raw(t.Context(), path); err != nil && strings.Contains(err.Error(), "requests under way") {
					refused.Add(1)
				}
			})
		}
		if time.Sleep(time.Second); refused.Load() != 4 {
			t.Errorf("%d of 4,100 were refused", refused.Load())
		}
		calls.Wait()
	})
}

func TestARevocationEndsRequestsThatAwaitTheirTurn(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		var served atomic.Int64
		var calls sync.WaitGroup
		reader, operator := c.Client(principal.Reader), c.Operator()
		who := must.Get(reader.Me(t.Context()))
		must.Get(operator.Me(t.Context()))
		for range 100 {
			calls.Go(func() {
				for {
					if _, err := reader.Me(t.Context()); err != nil {
						return
					}
					served.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		must.Do(operator.Revoke(t.Context(), client.Revocation{Role: who.Role, Name: who.Name}))
		time.Sleep(10 * time.Millisecond) // Answers that were on their way arrive.
		before := served.Load()
		if calls.Wait(); before < 1500 || served.Load() != before {
			t.Errorf("%d were served before the revocation, and %d after it", before, served.Load()-before)
		}
	})
}
