package aggregator_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

// restoreBefore takes a backup, makes a change, loses every disk, and restores on aggregator 1.
// If uninformed, that one's folder is from before the change too. Nothing runs afterwards.
func restoreBefore(t *testing.T, c *simcluster.Cluster, uninformed bool, change func()) {
	var backup bytes.Buffer
	must.Get(c.Operator().Backup(t.Context(), &backup, false))
	change()
	time.Sleep(2 * time.Second)
	for _, a := range c.Aggregators {
		a.PowerOff()
		a.Disk = simcluster.NewDisk()
	}
	if uninformed {
		must.Do(os.Remove(filepath.Join(folder.AggregatorDir(c.Dir, 1), "revoked.json")))
	}
	must.Do(c.Aggregators[1].Restore(backup.Bytes()))
}

func start(aggregators []*simcluster.Aggregator) {
	for _, a := range aggregators {
		a.Start()
	}
}

func TestARestoreBringsBackNoAggregatorThatWasRemoved(t *testing.T) {
	for name, test := range map[string]struct {
		uninformed bool
		running    int
	}{"it is dead": {false, 4}, "it still runs": {false, 5}, "only the other folders know": {true, 5}} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{}, func(t *testing.T, c *simcluster.Cluster) {
				const removed = 4
				restoreBefore(t, c, test.uninformed, func() {
					must.Do(c.Operator(1).ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: removed}))
				})
				start(c.Aggregators[:test.running])
				reader := c.Client(identity.Reader, 1)
				c.Await("the restored cluster to serve", func() bool {
					_, err := reader.Raw(t.Context(), "/v1/incidents")
					return err == nil
				})
				if row, member := must.Get(reader.Status(t.Context())).Aggregator(removed); member {
					t.Errorf("it is a member again: %+v", row)
				}
				again := client.Membership{Action: "add", Index: removed, Address: c.Aggregators[removed].Address}
				if err := c.Operator(1).ChangeMembers(t.Context(), again); !errors.Is(err, client.ErrConflict) {
					t.Errorf("adding it again gave %v", err)
				}
			})
		})
	}
}

func revokeReader(t *testing.T, c *simcluster.Cluster) {
	reader := must.Get(c.Client(identity.Reader).Me(t.Context()))
	must.Do(c.Operator().Revoke(t.Context(), client.Revocation{Role: "reader", Name: reader.Name}))
}

func TestARevokedTokenIsNotServedForAMomentAfterARestore(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		restoreBefore(t, c, true, func() { revokeReader(t, c) })
		start(c.Aggregators)
		reader, err := c.Client(identity.Reader, 1), client.ErrUnavailable
		for began := time.Now(); errors.Is(err, client.ErrUnavailable) && time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
			_, err = reader.Raw(t.Context(), "/v1/incidents")
		}
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("the first answer was %v", err)
		}
	})
}

// It has no state to consult, yet answers status and vouch.
func TestAnAggregatorThatLostItsDiskRefusesARevokedToken(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		restoreBefore(t, c, false, func() { revokeReader(t, c) })
		start(c.Aggregators[:1])
		if _, err := c.Client(identity.Reader, 0).Status(t.Context()); !errors.Is(err, client.ErrDenied) {
			t.Errorf("status gave %v", err)
		}
	})
}
