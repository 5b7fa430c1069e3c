package folder

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func smallCluster(t *testing.T, keyless bool) *Operator {
	dir := t.TempDir()
	must.Do(Init(dir, Options{Inventory: topology.SyntheticInventory(10), Collectors: placement.SyntheticCollectors(3), PerLine: 3, Aggregators: []string{"a:1"}, NoCollectorKeys: keyless}))
	return must.Get(LoadOperator(dir))
}

func TestAClusterWithoutCollectorKeysNeverMakesOne(t *testing.T) {
	t.Parallel()
	home := smallCluster(t, true)
	must.Get(home.PrepareCollectors([]string{"later"}))
	if _, err := os.Stat(CollectorDir(home.Dir, "")); err == nil || len(must.Get(home.CollectorNames())) > 0 {
		t.Error("it has collectors' folders")
	}
}

func TestAJoinKeepsItsKeyForOneToken(t *testing.T) {
	t.Parallel()
	home, dir := smallCluster(t, true), t.TempDir()
	must.Do(os.WriteFile(filepath.Join(home.Tokens.dir, serialFile), []byte("9000000000000000\n"), secret)) // The clock was once far ahead.
	token := must.Get(home.JoinTokens(time.Hour, "collector-0"))[0]
	first := must.Get(BeginJoin(dir, token))
	for _, again := range []string{"", " " + token + "\r\n", token[:80] + "\n  " + token[80:], "\ufeff" + token} {
		if !bytes.Equal(must.Get(BeginJoin(dir, again)).key, first.key) {
			t.Errorf("resuming with %.20q made another key", again)
		}
	}
	next := must.Get(BeginJoin(dir, must.Get(home.JoinTokens(time.Hour, "collector-0"))[0]))
	if bytes.Equal(next.key, first.key) || next.Token.Serial <= first.Token.Serial || first.Token.Serial <= 9e15 {
		t.Error("the next token got the same key, or is not later")
	}
}

func TestAJoinOverwritesNobodyElsesFolder(t *testing.T) {
	t.Parallel()
	home, other := smallCluster(t, false), smallCluster(t, false)
	token := must.Get(home.JoinTokens(time.Hour, "collector-0"))[0]
	for _, c := range []struct{ dir, token, want string }{
		{home.Dir, token, "the whole cluster's folder"},
		{AggregatorDir(home.Dir, 0), token, "the folder of aggregator 0"},
		{CollectorDir(home.Dir, "collector-1"), token, "another collector or cluster"},
		{CollectorDir(other.Dir, "collector-0"), token, "another collector or cluster"},
		{t.TempDir(), token[:len(token)-4], "cut short"},
		{t.TempDir(), must.Get(LoadClient(home.Dir, principal.Operator)).Token, "no join token"},
	} {
		if _, err := BeginJoin(c.dir, c.token); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
		if joining := must.Get(BeginJoin(c.dir, "")); joining != nil {
			t.Errorf("%q left a join to resume", c.want)
		}
	}
}
