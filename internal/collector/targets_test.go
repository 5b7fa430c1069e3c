package collector

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestADisplacedLineIsNoTargetAndNeverHealthy(t *testing.T) {
	a := assignment(0, names(0, 4))
	a.Addresses, a.Displaced = []string{"192.0.2.1", "", "", ""}, []string{"L1", "L2", "L3"}
	table := newLineTable(a)
	if targets := table.targets([]string{"line"}); len(targets) != 1 || targets[0].Labels["line"] != "L0" {
		t.Errorf("the targets are %v", targets)
	}
	found := table.findings(&a.Duty, []float64{1, 1, 1e-4, 1e-20}, nil)
	if !slices.Equal(found.NoData, []uint32{1, 2}) || !slices.Equal(found.Lines, []uint32{3}) {
		t.Errorf("found %+v", found)
	}
}

func TestEachNodeIsATargetOnce(t *testing.T) {
	a := assignment(0, names(0, 2))
	a.Nodes, a.Next = []string{"olt-2"}, &wire.Duty{Lines: names(1, 3), Nodes: []string{"olt-1", "olt-2"}}
	answer, refusal := httptest.NewRecorder(), httptest.NewRecorder()
	newLineTable(a).serveTargets(answer, "node", nil)
	if want := `[{"targets":["olt-1"],"labels":{"node":"olt-1"}},{"targets":["olt-2"],"labels":{"node":"olt-2"}}]` + "\n"; answer.Body.String() != want {
		t.Errorf("got %s", answer.Body)
	}
	if newLineTable(a).serveTargets(refusal, "device", nil); refusal.Code != http.StatusBadRequest {
		t.Errorf("an unknown grouping got %d", refusal.Code)
	}
}

func TestALineWhoseAddressIsEmptiedIsNoTarget(t *testing.T) {
	a := assignment(0, names(0, 2))
	for want, addresses := range map[int][]string{1: {"192.0.2.1", ""}, 2: nil} {
		a.Addresses = addresses
		if targets := newLineTable(a).targets([]string{"line"}); len(targets) != want {
			t.Errorf("with the addresses %q the targets are %v", addresses, targets)
		}
	}
}

func TestNamesAreNoTargetsWhenEveryLeaseHasEnded(t *testing.T) {
	data, leased, ended := t.TempDir(), assignment(0, names(0, 1)), assignment(0, names(0, 1))
	leased.Addresses = []string{"192.0.2.1"}
	c := idle(t, data)
	must.Do(c.adopt(leased))
	for range 2 {
		must.Do(c.adopt(ended))
		if got := request(c.Handler(Feeds{Naming: feed.DefaultNaming()}), http.MethodGet, "/targets", "").Body.String(); got != "[]\n" {
			t.Errorf("the targets are %s", got)
		}
		must.Do(c.save())
		c = idle(t, data)
	}
}
