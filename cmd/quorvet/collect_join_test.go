package main

import (
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestJoinOnlyMayBeRepeatedUntilTheKeyIsReplaced(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		dir, file, dial := t.TempDir(), filepath.Join(t.TempDir(), "token"), c.Network.Start("machine").Dial
		token := func() string { return must.Get(joinTokenFlags{c.Dir, time.Hour}.tokens("collector-0"))[0] }
		run := func(dir string, flags joinFlags) error {
			return flags.joinAndExit(t.Context(), join.Client{Dir: dir, Logger: slog.New(slog.DiscardHandler), Dial: dial}, filepath.Join(dir, "data"))
		}
		for flags, want := range map[joinFlags]string{{}: "no join token", {JoinFile: file}: file} {
			if err := run(dir, flags); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("an empty folder gave %v, want %q", err, want)
			}
		}
		first := token()
		must.Do(os.WriteFile(file, []byte("\ufeff"+first[:76]+"\r\n"+first[76:]+"\r\n"), 0o600))
		must.Do(run(dir, joinFlags{JoinFile: file}))
		must.Do(run(dir, joinFlags{Join: first}))
		must.Do(os.Remove(file))
		must.Do(run(dir, joinFlags{JoinFile: file}))
		must.Do(run(t.TempDir(), joinFlags{Join: token(), JoinFile: file}))
		if err := run(dir, joinFlags{Join: first}); !errors.Is(err, join.ErrRefused) {
			t.Errorf("the folder whose key was replaced gave %v", err)
		}
	})
}

func TestJoinOnlyAsksNoAggregatorThatTheCollectorKnowsWasRemoved(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		data, flags := t.TempDir(), joinFlags{Join: must.Get(joinTokenFlags{c.Dir, time.Hour}.tokens("collector-0"))[0]}
		client := join.Client{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Dial: c.Network.Start("machine").Dial}
		must.Do(flags.joinAndExit(t.Context(), client, data))
		told := must.Get(json.Marshal(map[string]any{"version": 1, "told": identity.NewDistrust([]int{0}, nil)}))
		must.Do(os.WriteFile(filepath.Join(data, "distrust.json"), told, 0o600))
		if err := flags.joinAndExit(t.Context(), client, data); err == nil || !strings.Contains(err.Error(), "distrust.json") {
			t.Errorf("a renewal at the removed aggregator gave %v", err)
		}
	})
}
