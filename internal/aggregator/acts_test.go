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
