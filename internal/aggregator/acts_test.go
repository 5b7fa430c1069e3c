package aggregator_test

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/knownbug"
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
	backUpAlone(t, func(*simcluster.Aggregator) {})
}

func TestABackupWithNoMajorityIsAnEventThoughItsAggregatorIsKilled(t *testing.T) {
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

// A token is made in the operator's folder, and the cluster keeps no list of those that it has seen.
func TestKnownIssueANewTokenLeavesNoEvent(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		token := must.Get(must.Get(folder.LoadOperator(c.Dir)).IssueTokenUntil(identity.Identity{Role: identity.Operator, Name: "newcomer"}, time.Time{}))
		must.Do(os.WriteFile(filepath.Join(c.Dir, folder.TokenFile(identity.Operator)), []byte(token), 0o600))
		if who := must.Get(c.Operator().Me(t.Context())); who.Name != "newcomer" {
			t.Fatalf("the token in use is that of %s", who.Name)
		}
		must.Get(c.Operator().Raw(t.Context(), "/v1/committees"))
		time.Sleep(time.Minute)
		record := string(must.Get(c.Operator().Raw(t.Context(), "/v1/activity")))
		knownbug.Shows(t, !strings.Contains(record, "newcomer"), "a new operator's token read the committees, and the record is %s", record)
	})
}

// Such edits share an event, which only counts their lines.
func TestKnownIssueFrequentEditsDoNotRecordWhoSetAnAddress(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		for _, number := range []string{"1", "2", "3"} {
			must.Get(c.Operator().EditInventory(t.Context(), client.InventoryEdit{Put: []client.LinePut{{Line: "line-" + number, Address: new("192.0.2." + number)}}}))
		}
		time.Sleep(11 * time.Minute)
		record := string(must.Get(c.Operator().Raw(t.Context(), "/v1/activity")))
		if !strings.Contains(record, "line-1") {
			t.Fatalf("the first edit is not in the record %s", record)
		}
		knownbug.Shows(t, !strings.Contains(record, "line-2"), "the address of line-2 was set, and the record is %s", record)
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
