package aggregator_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// restoreBefore takes a backup, makes a change, loses every disk, and restores on aggregator 1.
// If uninformed, that one's folder is from before the change too. Nothing runs afterwards.
func restoreBefore(t *testing.T, c *simcluster.Cluster, uninformed bool, change func()) {
	var backup bytes.Buffer
	must.Get(c.Operator().Backup(t.Context(), &backup, false))
	change()
	wipe(c.Aggregators)
	if uninformed {
		must.Do(os.Remove(revokedPath(c, 1)))
	}
	must.Do(c.Aggregators[1].Restore(backup.Bytes()))
}

func start(aggregators []*simcluster.Aggregator) {
	for _, a := range aggregators {
		a.Start()
	}
}

func TestARestoreBringsBackNoAggregatorThatWasRemoved(t *testing.T) {
	lengthy.Test(t)
	for name, test := range map[string]struct {
		uninformed bool
		running    int
	}{"it is dead": {false, 4}, "it still runs": {false, 5}, "only the other folders know": {true, 5}, "it is dead, and only the other folders know": {true, 4}} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{}, func(t *testing.T, c *simcluster.Cluster) {
				const removed = 4
				restoreBefore(t, c, test.uninformed, func() {
					must.Do(c.Operator(1).ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: removed}))
				})
				start(c.Aggregators[:test.running])
				reader := c.Client(principal.Reader, 1)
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
	reader := must.Get(c.Client(principal.Reader).Me(t.Context()))
	must.Do(c.Operator().Revoke(t.Context(), client.Revocation{Role: "reader", Name: reader.Name}))
}

// firstAnswer reads until a reader is served or refused.
func firstAnswer(t *testing.T, c *simcluster.Cluster) error {
	reader, err := c.Client(principal.Reader, 1), client.ErrUnavailable
	for began := time.Now(); errors.Is(err, client.ErrUnavailable) && time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		_, err = reader.Raw(t.Context(), "/v1/incidents")
	}
	return err
}

func TestARevokedTokenIsNotServedForAMomentAfterARestore(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		restoreBefore(t, c, true, func() { revokeReader(t, c) })
		start(c.Aggregators)
		if err := firstAnswer(t, c); !errors.Is(err, client.ErrDenied) {
			t.Errorf("the first answer was %v", err)
		}
	})
}

// It has no state to consult, yet answers status and vouch.
func TestAnAggregatorThatLostItsDiskRefusesARevokedToken(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		restoreBefore(t, c, false, func() { revokeReader(t, c) })
		start(c.Aggregators[:1])
		if _, err := c.Client(principal.Reader, 0).Status(t.Context()); !errors.Is(err, client.ErrDenied) {
			t.Errorf("status gave %v", err)
		}
	})
}

func revokedPath(c *simcluster.Cluster, index int) string {
	return filepath.Join(folder.AggregatorDir(c.Dir, index), "revoked.json")
}

func TestARevocationIsInEveryFileWhenItIsConfirmed(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		for _, name := range []string{"ana", "bob"} {
			must.Do(c.Operator().Revoke(t.Context(), client.Revocation{Role: "reader", Name: name}))
			for index := range c.Aggregators {
				if text, _ := os.ReadFile(revokedPath(c, index)); !bytes.Contains(text, []byte("reader/"+name)) {
					t.Errorf("the file of aggregator %d lacks %s", index, name)
				}
			}
		}
		for index := range 2 { // A folder in its place cannot be replaced.
			must.Do(errors.Join(os.Remove(revokedPath(c, index)), os.MkdirAll(filepath.Join(revokedPath(c, index), "x"), 0o700)))
		}
		if err := c.Operator().Revoke(t.Context(), client.Revocation{Role: "reader", Name: "eve"}); !errors.Is(err, client.ErrUncertain) {
			t.Errorf("with one file of three, got %v", err)
		}
	})
}

func TestAnAggregatorThatARestoreLeftOutPassesOnItsRevocations(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		restoreBefore(t, c, false, func() {
			added := c.NewAggregator()
			must.Do(c.Operator(0).ChangeMembers(t.Context(), client.Membership{Action: "add", Index: 3, Address: added.Address}))
			home, member := must.Get(folder.LoadOperator(c.Dir)), folder.Member{Index: 3, Address: added.Address}
			must.Do(errors.Join(home.SetAggregators(append(home.Aggregators, member)), home.WriteAggregator(member)))
			added.Start()
			time.Sleep(5 * time.Second)
			revokeReader(t, c)
			for index := range 3 {
				c.Aggregators[index].PowerOff()
				must.Do(os.Remove(revokedPath(c, index)))
			}
		})
		start(c.Aggregators)
		if err := firstAnswer(t, c); !errors.Is(err, client.ErrDenied) {
			t.Errorf("the first answer was %v", err)
		}
	})
}

func TestOnlyThisClustersRevocationsCount(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		now := time.Now().UnixMilli()
		for _, test := range []struct {
			entry   string
			revoked bool
		}{
			{fmt.Sprintf(`{"at_ms": %d, "cluster": "another"}`, now), false},
			{fmt.Sprintf(`{"at_ms": %d}`, now-3600_000), false},
			{fmt.Sprintf(`{"at_ms": %d}`, now), true}, // As 4fb5333 wrote it.
		} {
			name := must.Get(c.Client(principal.Reader).Me(t.Context())).Name
			c.Aggregators[0].Stop()
			must.Do(os.WriteFile(revokedPath(c, 0), fmt.Appendf(nil, `{"reader/%s": %s}`, name, test.entry), 0o600))
			c.Aggregators[0].Start()
			time.Sleep(10 * time.Second)
			for index := range c.Aggregators {
				if _, err := c.Client(principal.Reader, index).Status(t.Context()); errors.Is(err, client.ErrDenied) != test.revoked {
					t.Errorf("with %s, aggregator %d gave %v", test.entry, index, err)
				}
			}
		}
	})
}

func TestAKeyFileThatCannotBeReadAdmitsNobodyAndSaysSo(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		old := c.Operator(0)
		must.Get(must.Get(folder.LoadOperator(c.Dir)).Rekey())
		warns := func(want string) {
			t.Helper()
			if got := must.Get(c.Operator(0).Status(t.Context())).Warnings; !strings.Contains(strings.Join(got, " "), want) {
				t.Errorf("status warns of %q, and not of %q", got, want)
			}
		}
		warns("rekey --finish")
		path := filepath.Join(folder.AggregatorDir(c.Dir, 0), "token.key")
		keys := must.Get(os.ReadFile(path))

		must.Do(os.Truncate(path, 0))
		time.AfterFunc(100*time.Millisecond, func() { must.Do(os.WriteFile(path, keys, 0o600)) })
		if _, err := old.Retention(t.Context()); err != nil {
			t.Errorf("in the middle of a copy: %v", err)
		}

		must.Do(os.Truncate(path, 0))
		_, status := old.Status(t.Context())
		for _, err := range []error{old.Retain(t.Context(), client.Retention{}), c.Operator(0).Retain(t.Context(), client.Retention{}), status} {
			if !errors.Is(err, client.ErrDenied) {
				t.Errorf("with an empty file: %v", err)
			}
		}
		warns("token.key is damaged")
	})
}

func TestStatusNamesAnAggregatorThatMissedARekey(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		path := filepath.Join(folder.AggregatorDir(c.Dir, 2), "token.key")
		old := must.Get(os.ReadFile(path))
		must.Get(must.Get(folder.LoadOperator(c.Dir)).Rekey())
		must.Do(os.WriteFile(path, old, 0o600))
		if got := must.Get(c.Operator(0).Status(t.Context())).Warnings; !strings.Contains(strings.Join(got, " "), "0 and 2 have different token keys") {
			t.Errorf("status warns of %q", got)
		}
	})
}

func TestAnOldLeftoverFileKeepsNoEmptyDiskFromItsPeers(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		c.Aggregators[0].PowerOff()
		c.Aggregators[0].Disk = simcluster.NewDisk()
		old := time.Now().Add(-time.Hour).UnixMilli()
		must.Do(os.WriteFile(revokedPath(c, 0), fmt.Appendf(nil, `{"aggregator/1": {"at_ms": %d}, "aggregator/2": {"at_ms": %d}}`, old, old), 0o600))
		c.Aggregators[0].Start()
		c.Await("the cluster to be whole", c.Whole)
	})
}

// 4fb5333 made it a voter again, waited for it to start, and left its entry in the files.
func TestAnAggregatorThatAnOlderBuildRestoredStaysAVoter(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		entry := fmt.Appendf(nil, `{"aggregator/0": {"at_ms": %d}}`, time.Now().UnixMilli())
		restoreBefore(t, c, false, func() { time.Sleep(time.Minute) })
		start(c.Aggregators)
		must.Do(firstAnswer(t, c))
		for index, a := range c.Aggregators {
			a.Stop()
			must.Do(os.WriteFile(revokedPath(c, index), entry, 0o600))
		}
		for _, lost := range [][]*simcluster.Aggregator{nil, c.Aggregators[1:2]} {
			wipe(lost)
			start(c.Aggregators)
			c.Await("the cluster to be whole", c.Whole)
			time.Sleep(10 * time.Second)
		}
		if members := must.Get(c.Operator(2).Status(t.Context())).Aggregators; len(members) != 3 {
			t.Errorf("the members are %+v", members)
		}
	})
}

// The files would be the same if 0.3.0 had removed it a second time, after the backup. An upgrade step avoids this.
func TestLimitARestoreDropsAVoterThatAnOlderBuildTookBack(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		entry := fmt.Appendf(nil, `{"aggregator/0": {"at_ms": %d}}`, time.Now().UnixMilli())
		restoreBefore(t, c, false, func() { time.Sleep(time.Minute) })
		start(c.Aggregators)
		c.Await("the cluster to be whole", c.Whole)
		restoreBefore(t, c, false, func() {
			for index, a := range c.Aggregators {
				a.Stop()
				must.Do(os.WriteFile(revokedPath(c, index), entry, 0o600))
			}
		})
		start(c.Aggregators)
		time.Sleep(20 * time.Second)
		members := must.Get(c.Operator(1).Status(t.Context())).Aggregators
		if len(members) != 2 || members[0].Index != 1 {
			t.Errorf("the members are %+v", members)
		}
	})
}

func TestARemovalThatARestoreHearsOfLateStillCounts(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		var file []byte
		restoreBefore(t, c, false, func() {
			changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
			file = must.Get(os.ReadFile(revokedPath(c, 0)))
			for index, a := range c.Aggregators {
				a.PowerOff()
				must.Do(errors.Join(os.RemoveAll(revokedPath(c, index)), os.RemoveAll(filepath.Join(folder.AggregatorDir(c.Dir, index), "members.json"))))
			}
		})
		start(c.Aggregators)
		c.Await("the cluster to be whole", c.Whole)
		time.Sleep(10 * time.Second)
		c.Aggregators[0].Stop()
		must.Do(os.WriteFile(revokedPath(c, 0), file, 0o600))
		c.Aggregators[0].Start()
		time.Sleep(10 * time.Second)
		if text := must.Get(os.ReadFile(revokedPath(c, 1))); !bytes.Contains(text, []byte("aggregator/2")) {
			t.Errorf("the removal was dropped: %s", text)
		}
	})
}
