package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestPlanSaysWhatDependsOnEachRegion(t *testing.T) {
	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "list.csv")
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	command := planCommand{
		Lines:      file("line,region,node\na,north,n1\nb,north,n1\nc,south,n2\n"),
		Collectors: file("collector,region\nn1,north\nn2,north\nn3,north\ns1,south\ns2,south\ns3,south\n"),
	}
	fleet, lists, err := command.fleet()
	must.Do(err)
	plan := fleetPlan{Lines: 3, Compromised: 0.1, Sizing: must.Get(fleet.SafeSize(0.1))}
	must.Do(plan.examine(fleet, lists))
	var out strings.Builder
	must.Do(plan.print(&out))
	for _, want := range []string{"A node has 3 pollers", "%. That is for the same share", "and 2 if the attacker picks", "north 2 3 1 2 3 of 3 100% 2 in north"} {
		if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), want) {
			t.Errorf("no %q in\n%s", want, out.String())
		}
	}
	command.Lines = "3"
	if _, _, err := command.fleet(); err == nil || !strings.Contains(err.Error(), "--lines must be a file") {
		t.Errorf("with a count of lines: %v", err)
	}
}

func TestPlanSpeaksOfThreeRelaysOnlyIfANodeHasThem(t *testing.T) {
	list := []relays.Relay{{Name: "a", Nodes: []string{"node-0"}}, {Name: "b", Nodes: []string{"node-0"}}, {Name: "c", Nodes: []string{"node-0"}}}
	fleet := &fleetPlan{Compromised: 0.1}
	fleet.Hosts, fleet.PerLine = 100, 21
	for _, count := range []int{1, 3} {
		text := planSources(fleet, &relays.Table{Relays: list[:count]}, false, topology.SyntheticInventory(10)).describeSources()
		if strings.Contains(text, "three relays") != (count == 3) {
			t.Errorf("with %d: %s", count, text)
		}
	}
}
