//go:build integration

package demo_test

import (
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/demo"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/support/must"
)

// small returns a run of real processes that a busy 2-core machine can carry.
func small(binary string) demo.Config {
	s := scenario.Default()
	s.Takeover, s.Faults = "minority", 60
	return demo.Config{
		Scenario: s, Lines: 2000, Collectors: 15, PerLine: 5, Aggregators: 5, Window: 250 * time.Millisecond,
		Windows: 24, Readers: 3, KillEvery: 4, PerProcess: 100, Binary: binary, Progress: io.Discard,
	}
}

func TestEndToEnd(t *testing.T) {
	binary, err := cluster.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	t.Cleanup(func() {
		if left, _ := os.ReadDir(scratch); len(left) > 0 {
			t.Errorf("left behind: %v", left)
		}
	})

	t.Run("real collectors, with the largest minority lying", func(t *testing.T) {
		config := small(binary)
		config.Lines, config.Collectors, config.Aggregators, config.Scenario.Faults = 200, 5, 1, 4
		config.Real, config.Polls, config.Window, config.Windows = true, 10, 500*time.Millisecond, 20
		config.Scenario.Households = 0.05
		result := run(t, config)
		if !result.Passed || result.ClearFaults == 0 || result.RealCollectors != 3 || result.CollectorCPU == 0 {
			t.Errorf("%+v", result)
		}
	})

	t.Run("metrics that are delivered as they are measured", func(t *testing.T) {
		config := small(binary)
		config.Aggregators, config.Live, config.Windows = 1, true, 5
		if result := run(t, config); !result.Passed || result.ClearFaults == 0 {
			t.Errorf("%+v", result)
		}
	})

	t.Run("metrics, with the largest minority lying", func(t *testing.T) {
		config := small(binary)
		config.Scenario.Faults = 20
		result := run(t, config)
		if !result.Passed || result.ClearFaults == 0 || result.Compared != 5*config.Windows {
			t.Errorf("%+v", result)
		}
	})

	t.Run("p-values, with the leader killed", func(t *testing.T) {
		config := small(binary)
		config.Scenario.Source, config.Kill, config.PerProcess = scenario.PValues, demo.KillLeader, 8
		result := run(t, config)
		if !result.Passed || result.ClearFaults == 0 || result.ClearRecall < 1 || result.Kills == 0 || result.Elections == 0 {
			t.Errorf("%+v", result)
		}
	})

	t.Run("with the leader's site frozen in a storm, while addresses change", func(t *testing.T) {
		config := small(binary)
		config.Scenario.Source, config.Scenario.StormEvery, config.AddressChanges = scenario.PValues, 1, 25
		config.Sites, config.Kill, config.Hang = 5, demo.KillSite, true
		if result := run(t, config); !result.Passed || result.Kills == 0 || result.AddressesChanged == 0 {
			t.Errorf("%+v", result)
		}
	})

	t.Run("with households off, and liars that call every line so", func(t *testing.T) {
		config := small(binary)
		config.Scenario.Source, config.Scenario.Households, config.Scenario.Attack, config.Windows = scenario.PValues, 0.1, "switch-off", 10
		if result := run(t, config); !result.Passed || result.ClearFaults == 0 || result.ClearRecall < 1 {
			t.Errorf("%+v", result)
		}
	})

	t.Run("with degraded ports and power cuts, and liars that frame the other ports", func(t *testing.T) {
		config := small(binary)
		s := &config.Scenario
		s.Source, s.Degraded, s.PowerCuts, s.Attack, config.Windows = scenario.PValues, 0.2, 0.5, "invert", 45
		if result := run(t, config); !result.Passed || result.Places.Clear == 0 || result.Places.Recall() < 1 {
			t.Errorf("%+v", result)
		}
	})

	t.Run("with the leader killed by hand", func(t *testing.T) {
		config, once := small(binary), sync.Once{}
		var pids pidReader
		config.Scenario.Source, config.Windows, config.Progress = scenario.PValues, 12, &pids
		config.OnWindow = func(row score.Row) {
			once.Do(func() { must.Do(syscall.Kill(pids[max(0, row.Leader)], syscall.SIGKILL)) })
		}
		if result := run(t, config); !result.Passed || result.KilledByHand != 1 {
			t.Errorf("%+v", result)
		}
	})
}

// A pidReader picks the aggregators' process ids out of a demo's progress.
type pidReader []int

func (r *pidReader) Write(text []byte) (int, error) {
	if _, list, ok := strings.Cut(string(text), "processes are ["); ok {
		list, _, _ = strings.Cut(list, "]")
		for field := range strings.FieldsSeq(list) {
			*r = append(*r, must.Get(strconv.Atoi(field)))
		}
	}
	return len(text), nil
}

func run(t *testing.T, config demo.Config) *demo.Result {
	t.Helper()
	result, err := demo.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if result.Windows != config.Windows {
		t.Errorf("scored %d windows of %d", result.Windows, config.Windows)
	}
	return result
}
