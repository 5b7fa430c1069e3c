package collector

import (
	"slices"
	"testing"
)

func TestADisplacedLineIsNoTargetAndNeverHealthy(t *testing.T) {
	a := assignment(0, names(0, 4))
	a.Addresses, a.Displaced = []string{"192.0.2.1", "", "", ""}, []string{"L1", "L2", "L3"}
	table := newLineTable(a)
	if targets := table.targets([]string{"line"}); len(targets) != 1 || targets[0].Labels["line"] != "L0" {
		t.Errorf("the targets are %v", targets)
	}
	found := table.findings(&a.Duty, []float64{1, 1, 1e-4, 1e-20})
	if !slices.Equal(found.NoData, []uint32{1, 2}) || !slices.Equal(found.Lines, []uint32{3}) {
		t.Errorf("found %+v", found)
	}
}
