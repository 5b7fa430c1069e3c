package main

import (
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestInitSaysWhichColumnsItFound(t *testing.T) {
	for want, files := range map[string][2]string{
		"grouped by region, port. Hosts of collectors: 1.": {"line,region,olt,port\nL1,north,a,7\n", "collector,host\na,h\nb,h\n"},
		"will name no place. No collector has a host":      {"line,area\nL1,north\n", "collector,machine\na,h\nb,h\n"},
	} {
		got := describeColumns(folder.Options{
			Inventory:  must.Get(topology.ReadInventory(strings.NewReader(files[0]), nil)),
			Collectors: must.Get(placement.ReadCollectors(strings.NewReader(files[1]))),
		})
		if !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
