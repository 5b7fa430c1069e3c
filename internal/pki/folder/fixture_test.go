package folder

import (
	"archive/zip"
	"os"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The fixture is what `init` and `admin token ana` of that commit wrote. Its keys guard nothing. Never change it.
func TestAReleasedFolderStillOpens(t *testing.T) {
	archive, dir := must.Get(zip.OpenReader("testdata/c10db51.zip")), t.TempDir()
	defer archive.Close()
	must.Do(os.CopyFS(dir, archive))

	a := must.Get(LoadAggregator(AggregatorDir(dir, 0)))
	if a.Address() != "a.example:7400" || a.Schedule.Window != 10*time.Second || a.Schedule.Lag != 6*time.Second {
		t.Errorf("%+v", a.Cluster)
	}
	if e := must.Get(a.FirstEpoch()); e.Rule.PerLine != 3 || e.Inventory.Name(1) != "L2" || e.Inventory.Place(1).Node != "olt-2" {
		t.Errorf("%+v", e)
	}
	if c := must.Get(LoadCollector(CollectorDir(dir, "collector-2"))); c.Name != "collector-2" || c.ID != a.ID {
		t.Errorf("%+v", c)
	}
	if who := must.Get(a.Tokens.Verify(must.Get(LoadClient(dir, principal.Reader)).Token)); who.Role != principal.Reader {
		t.Errorf("the reader's token is %v's", who)
	}
	o := must.Get(LoadOperator(dir))
	if who := must.Get(o.TokenHolder("ana")); who != (principal.Identity{Role: principal.Operator, Name: "ana"}) {
		t.Errorf("ana's token is %v's", who)
	}
	must.Do(o.WriteCollectors([]string{"later"}))
	must.Get(LoadCollector(CollectorDir(dir, "later")))
}
