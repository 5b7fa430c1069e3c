package aggregator_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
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

// actsOf returns the operators' acts, newest first.
func actsOf(t *testing.T, c *simcluster.Cluster) (acts []string) {
	for event, err := range c.Operator().Activity(t.Context()) {
		must.Do(err)
		acts = append(acts, event.Type+" by "+event.By+": "+event.Text)
	}
	return acts
}

func TestChangesAndBackupsAreEventsButTrialsAreNot(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 5}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty())
		operator, ctx := c.Operator(), t.Context()
		must.Get(operator.Change(ctx, client.ChangeRequest{Rotate: true, DryRun: true}))
		if acts := actsOf(t, c); len(acts) > 0 {
			t.Fatalf("nothing was changed, and the acts are %q", acts)
		}
		must.Get(operator.Change(ctx, client.ChangeRequest{Rotate: true, AcceptRisks: true}))
		must.Get(operator.Backup(ctx, io.Discard, false))
		must.Do(operator.ChangeMembers(ctx, client.Membership{Action: "remove", Index: (c.Leader() + 1) % 5}))
		want := []string{"changed by operator: began to remove aggregator", "downloaded by operator: downloaded a backup", "changed by operator: staged epoch 2: "}
		if acts := actsOf(t, c); !slices.EqualFunc(acts, want, strings.HasPrefix) {
			t.Errorf("the acts are %q", acts)
		}
	})
}

func TestABackupWithNoMajorityIsAnEventOnceThereIsOne(t *testing.T) {
	lengthy.Test(t)
	backUpAlone(t, func(*simcluster.Aggregator) {})
}

func TestABackupWithNoMajorityIsAnEventThoughItsAggregatorIsKilled(t *testing.T) {
	lengthy.Test(t)
	backUpAlone(t, func(a *simcluster.Aggregator) { a.Kill(); a.Start() })
}

func backUpAlone(t *testing.T, meanwhile func(*simcluster.Aggregator)) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty())
		time.Sleep(30 * time.Second)
		c.Aggregators[1].Kill()
		c.Aggregators[2].Kill()
		time.Sleep(30 * time.Second)
		alone := filepath.Join(folder.AggregatorDir(c.Dir, 0), "alone")
		must.Do(os.WriteFile(alone, nil, 0o600))
		must.Do(os.Chtimes(alone, time.Now(), time.Now())) // by the simulated clock
		must.Get(c.Operator(0).Backup(t.Context(), io.Discard, true))
		time.Sleep(time.Minute)
		meanwhile(c.Aggregators[0])
		c.Aggregators[1].Start()
		c.Aggregators[2].Start()
		time.Sleep(time.Minute)
		if acts := actsOf(t, c); !slices.Equal(acts, []string{"downloaded by operator: downloaded a backup"}) {
			t.Errorf("the acts are %q", acts)
		}
	})
}

func TestEachRestoreIsInTheRecord(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		for restores := 1; restores <= 2; restores++ {
			restoreBefore(t, c, false, func() {})
			start(c.Aggregators)
			c.Await("the restored cluster", c.Whole)
			record := string(must.Get(c.Operator().Raw(t.Context(), "/v1/activity")))
			if strings.Count(record, "restored the cluster from a backup") != restores {
				t.Errorf("after %d restores, the record is %s", restores, record)
			}
		}
	})
}

// useNewToken makes a new token the one that the cluster's Operator uses.
func useNewToken(c *simcluster.Cluster, name string, expires time.Time) {
	token := must.Get(folder.LoadOperator(c.Dir)).Tokens.Newest().IssueUntil(principal.Identity{Role: principal.Operator, Name: name}, expires)
	must.Do(os.WriteFile(filepath.Join(c.Dir, folder.TokenFile(principal.Operator)), []byte(token), 0o600))
}

func TestANewTokenIsOneEventWhereverItIsUsed(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		useNewToken(c, "newcomer", time.Time{})
		for _, index := range c.Indexes() {
			must.Get(c.Operator(index).Raw(t.Context(), "/v1/committees"))
		}
		c.Aggregators[1].Stop()
		c.Aggregators[2].Stop()
		useNewToken(c, "operator", time.Now().Add(time.Hour))
		must.Get(c.Operator(0).Me(t.Context())) // It works with no majority too.
		c.Aggregators[0].Kill()
		start(c.Aggregators)
		c.Await("the cluster", c.Whole)
		time.Sleep(10 * time.Second)
		useNewToken(c, "newcomer", time.Time{})
		want := []string{"changed by operator: first used a token of the role operator, valid until", "changed by newcomer: first used a token of the role operator"}
		if acts := actsOf(t, c); !slices.EqualFunc(acts, want, strings.HasPrefix) {
			t.Errorf("the acts are %q", acts)
		}
	})
}

func TestEachRekeyIsOneEvent(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		home := must.Get(folder.LoadOperator(c.Dir))
		var want []string
		for _, betweenSteps := range []time.Duration{5 * time.Second, 0} {
			must.Get(home.Rekey())
			time.Sleep(betweenSteps)
			must.Do(home.DropOldKey())
			time.Sleep(5 * time.Second)
			want = slices.Insert(want, 0, "changed by token.key: began to accept tokens under the new key "+home.Tokens.Newest().Fingerprint())
		}
		if acts := actsOf(t, c); !slices.Equal(acts, want) {
			t.Errorf("the acts are %q", acts)
		}
	})
}

// The names are too long for one event.
func TestFrequentEditsRecordWhoSetEachAddress(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		lines, operator := []string{"line-1", "line-2", "line-3"}, c.Operator()
		for i := range 60 {
			lines = append(lines, fmt.Sprintf("new-%090d", i))
		}
		for i, line := range lines {
			must.Get(operator.EditInventory(t.Context(), client.InventoryEdit{Put: []client.LinePut{{Line: line, Address: new(fmt.Sprint("192.0.2.", i+1))}}}))
		}
		time.Sleep(11 * time.Minute)
		acts := actsOf(t, c)
		for _, line := range lines {
			if !slices.ContainsFunc(acts, func(act string) bool {
				return strings.HasPrefix(act, "changed by operator") && strings.Contains(act, line)
			}) {
				t.Fatalf("the address of %s was set, and the acts are %q", line, acts)
			}
		}
		if len(acts) != 3 {
			t.Errorf("the edits made %d events", len(acts))
		}
	})
}

// The leader goes on to prove the removal, within the same request.
func TestARemovalThatIsAskedOfTheLeaderIsOneEvent(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 5}, func(t *testing.T, c *simcluster.Cluster) {
		must.Do(c.Operator(c.Leader()).ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: (c.Leader() + 1) % 5}))
		if acts := actsOf(t, c); len(acts) != 1 {
			t.Errorf("the acts are %q", acts)
		}
	})
}
