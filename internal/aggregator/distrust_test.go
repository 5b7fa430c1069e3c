package aggregator_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// removeFirst leaves aggregator 1 alone.
func removeFirst(t *testing.T, c *simcluster.Cluster, notice string) {
	c.Await("the removal", func() bool {
		return c.Operator(1).ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: 0, Notice: notice}) == nil
	})
	c.Aggregators[0].PowerOff()
}

// learnsToRefuse reports whether a reader with the first ca.pem refuses a key, once aggregator 1 has answered it.
func learnsToRefuse(t *testing.T, c *simcluster.Cluster, stolen *identity.Credentials) bool {
	time.Sleep(time.Minute)
	reader := c.Client(principal.Reader, 1)
	must.Get(reader.Me(t.Context()))
	poseAs(t, c, c.Aggregators[0], stolen, "http/1.1")
	time.Sleep(time.Second) // It starts to listen.
	return refused(reader.Pin(c.Aggregators[0].Address).Me(t.Context()))
}

func TestTheLastAggregatorStillProvesARemovalAfterARestore(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 2, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		stolen := steal(t, folder.AggregatorDir(c.Dir, 0))
		restoreBefore(t, c, false, func() { removeFirst(t, c, must.Get(must.Get(folder.LoadOperator(c.Dir)).SignRemoval(0))) })
		if start(c.Aggregators[1:]); !learnsToRefuse(t, c, stolen) {
			t.Error("the reader trusts the removed key")
		}
	})
}

func TestAnUnprovedRemovalHoldsBackNoProofOfARenewal(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 2, Mergers: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		home, dir := must.Get(folder.LoadOperator(c.Dir)), folder.AggregatorDir(c.Dir, 1)
		stolen := steal(t, dir)
		removeUnproved(t, c)
		time.Sleep(time.Second)
		must.Do(home.WriteAggregator(home.Aggregators[1]))
		renewal := client.Renewal{Certificates: []string{string(must.Get(os.ReadFile(filepath.Join(dir, identity.CertFile))))}}
		c.Await("the renewal", func() bool { return c.Operator(1).FinishRenewal(t.Context(), renewal) == nil })
		if !learnsToRefuse(t, c, stolen) {
			t.Error("the reader trusts the old key")
		}
	})
}

func TestALoneAggregatorProvesARemovalWithoutANotice(t *testing.T) {
	lengthy.Test(t)
	for name, restored := range map[string]bool{"at once": false, "after a restore": true} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 2, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				if restored {
					restoreBefore(t, c, false, func() { removeFirst(t, c, "") })
					start(c.Aggregators[1:])
				} else {
					removeFirst(t, c, "")
				}
				if !learnsToRefuse(t, c, steal(t, folder.AggregatorDir(c.Dir, 0))) {
					t.Error("the reader trusts the removed key")
				}
			})
		})
	}
}

// removeUnproved leaves aggregator 1 alone. The last to go is a merger that is down.
func removeUnproved(t *testing.T, c *simcluster.Cluster) {
	c.Aggregators[2].PowerOff()
	removeFirst(t, c, "")
	c.Await("the merger's removal", func() bool {
		return c.Operator(1).ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: 2}) == nil
	})
}

// Take two worlds in which a reader reaches only aggregator 1, whose key alone has signed that another was removed. In the first that is
// true: the leaver was down or ran 0.5.0, and the root key was not used. In the second a thief has signed it. The reader's input is the same.
func TestLimitARemovalThatOnlyOneKeyHasSignedIsNotBelieved(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 2, Mergers: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		if removeUnproved(t, c); learnsToRefuse(t, c, steal(t, folder.AggregatorDir(c.Dir, 2))) {
			t.Error("the reader took one aggregator's word")
		}
	})
}
