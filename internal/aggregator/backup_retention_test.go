package aggregator_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestABackupIncludesAnOlderOneOnlyIfASteadyRetentionExplainsWhatItLacks(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Collectors: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty())
		operator := c.Operator()
		backUp := func() state.Backup {
			var file bytes.Buffer
			must.Get(operator.Backup(t.Context(), &file, false))
			return must.Get(state.InspectBackup(&file))
		}
		time.Sleep(10*time.Minute + 3*time.Second)
		older := backUp()
		for i, step := range []struct {
			retention int64
			lasts     time.Duration
			includes  bool
		}{
			{0, time.Minute, true},
			{100, time.Minute, true}, // Nothing has expired yet.
			{100, 10 * time.Minute, true},
			{100, 20 * time.Minute, true},
			{50, time.Minute, false},
			{50, time.Minute, true},
			{10, 0, true}, // It has yet to act.
			{10, time.Minute, false},
			{0, time.Minute, true},
		} {
			must.Do(operator.Retain(t.Context(), client.Retention{Windows: step.retention}))
			time.Sleep(step.lasts)
			fresh := backUp()
			if fresh.Includes(older) != step.includes {
				t.Errorf("step %d: windows %d to %d, and before that %d to %d", i, fresh.Oldest, fresh.Latest, older.Oldest, older.Latest)
			}
			older = fresh
		}
	})
}
