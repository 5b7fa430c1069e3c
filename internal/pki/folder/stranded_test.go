package folder_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

func oldFleet(t *testing.T) *folder.Operator {
	dir := filepath.Join(t.TempDir(), "fleet")
	must.Do(folder.Init(dir, folder.Options{
		Inventory: topology.SyntheticInventory(10), Collectors: placement.SyntheticCollectors(3), PerLine: 3, Aggregators: []string{"old:7400"},
	}))
	return must.Get(folder.LoadOperator(dir))
}

// Only the renewed key and certificate are copied to the collector's machine, which keeps its old addresses.
func TestARenewalDoesNotHideThatACollectorKnowsOnlyRemovedAggregators(t *testing.T) {
	home, moved := oldFleet(t), []folder.Member{{Index: 1, Address: "new:7400", Voter: true}}
	if home.Aggregators = moved; len(home.StrandedCollectors(moved)) != 3 {
		t.Fatal("they are not taken for stranded")
	}
	must.Do(home.WriteCollectors(must.Get(home.CollectorNames())))
	if len(home.StrandedCollectors(moved)) != 3 {
		t.Error("the removal would ask for no file to be copied")
	}
}

func TestARenewalRewritesOnlyTheAddressesThatLeadNowhere(t *testing.T) {
	home, added := oldFleet(t), folder.Member{Index: 1, Address: "new:7400", Voter: true}
	home.Aggregators = append(home.Aggregators, added)
	must.Do(os.WriteFile(filepath.Join(folder.CollectorDir(home.Dir, "collector-0"), "cluster.json"), []byte("{"), 0o600))
	must.Do(os.RemoveAll(folder.CollectorDir(home.Dir, "collector-1")))
	names := []string{"collector-0", "collector-1", "collector-2"}
	for _, want := range []struct {
		rewritten int
		stranded  []string
	}{{2, names[2:]}, {1, nil}} {
		rewritten := must.Get(home.RenewCollectors(names))
		home.Aggregators = []folder.Member{added}
		if stranded := home.StrandedCollectors(home.Aggregators); rewritten != want.rewritten || !slices.Equal(stranded, want.stranded) {
			t.Errorf("%d were rewritten, and %v name only the old aggregator; want %v", rewritten, stranded, want)
		}
		for _, name := range names {
			must.Get(folder.LoadCollector(folder.CollectorDir(home.Dir, name)))
		}
	}
}
