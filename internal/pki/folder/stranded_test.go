package folder_test

import (
	"path/filepath"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Only the renewed key and certificate are copied to the collector's machine, which keeps its old addresses.
func TestKnownIssueARenewalHidesThatACollectorKnowsOnlyRemovedAggregators(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "fleet")
	must.Do(folder.Init(dir, folder.Options{
		Inventory: placement.SyntheticInventory(10), Collectors: placement.SyntheticCollectors(3), PerLine: 3, Aggregators: []string{"old:7400"},
	}))
	home, moved := must.Get(folder.LoadOperator(dir)), []folder.Member{{Index: 1, Address: "new:7400", Voter: true}}
	if home.Aggregators = moved; len(home.StrandedCollectors(moved)) != 3 {
		t.Fatal("they are not taken for stranded")
	}
	must.Do(home.WriteCollectors(must.Get(home.CollectorNames())))
	knownbug.Shows(t, len(home.StrandedCollectors(moved)) == 0, "the removal would ask for no file to be copied")
}
