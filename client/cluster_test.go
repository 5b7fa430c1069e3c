package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// firstHeard follows sets in the background. Its result stops that, and says when each set came.
func firstHeard(t *testing.T, reader *client.Client, from int64) (stop func() map[int64]time.Time) {
	must.Do(reader.LoadNames(t.Context()))
	ctx, cancel := context.WithCancel(t.Context())
	heard := make(chan map[int64]time.Time)
	go func() {
		times := map[int64]time.Time{}
		for set, err := range reader.FollowSets(ctx, from) {
			if err != nil {
				t.Error(err)
				break
			}
			times[set.Number] = time.Now()
		}
		heard <- times
	}()
	return func() map[int64]time.Time { cancel(); return <-heard }
}

func TestAFollowerHasEachSetAsSoonAsAnyReplicaServesIt(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		from := c.Schedule.At(time.Now())
		follower := firstHeard(t, c.Client(principal.Reader), from)
		var pinned []func() map[int64]time.Time
		for _, index := range c.Indexes() {
			pinned = append(pinned, firstHeard(t, c.Client(principal.Reader, index), from))
		}
		for _, fail := range []func(*simcluster.Aggregator) (undo func()){
			func(a *simcluster.Aggregator) func() { a.Kill(); return a.Start },
			func(a *simcluster.Aggregator) func() { return c.Isolate(a.Index) },
			(*simcluster.Aggregator).Freeze,
		} {
			leader := c.Aggregators[c.Leader()]
			time.Sleep(time.Until(c.Schedule.Close(c.Schedule.At(time.Now()))))
			undo := fail(leader)
			time.Sleep(21 * time.Second)
			undo()
			c.Await("the cluster to be whole", c.Whole)
		}
		got := follower()
		for replica, stop := range pinned {
			times := stop()
			for window, at := range times {
				if late := got[window].Sub(at); got[window].IsZero() || late > 50*time.Millisecond {
					t.Errorf("window %d came %v after replica %d served it", window, late, replica)
				}
			}
		}
		if len(got) < 6 {
			t.Errorf("only %d sets came", len(got))
		}
	})
}

func TestPublishedMeansThatAReaderHadTheSetInTime(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		reader := c.Client(principal.Reader)
		stop := firstHeard(t, reader, c.Schedule.At(time.Now()))
		for _, sync := range []time.Duration{3 * time.Second, 6 * time.Second, 0} {
			for _, a := range c.Aggregators[:3] {
				a.SetSyncTime(sync)
			}
			time.Sleep(time.Minute)
		}
		labels := map[client.WindowStatus]int{}
		for window, at := range stop() {
			summary, err := reader.Summary(t.Context(), window, time.Minute)
			if err != nil {
				t.Fatal(err)
			}
			labels[summary.Status]++
			if took := at.Sub(c.Schedule.Close(window)); summary.Status == client.Published && took > wire.Deadline {
				t.Errorf("window %d is published, and was read after %v", window, took)
			}
		}
		if labels[client.Published] == 0 || labels[client.Deferred] == 0 {
			t.Errorf("the labels were %v, which tests only one side", labels)
		}
	})
}
