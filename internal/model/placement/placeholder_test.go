package placement_test

import (
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
)

func TestAPlaceholderNamesNoPlaceAndNoHost(t *testing.T) {
	for _, word := range []string{"None", "NULL", "n/a", "-", "\u2014", `\N`} {
		lines, err := topology.ReadInventory(strings.NewReader(strings.ReplaceAll("line,region,node,port,address\na,?,?,?,?\nb,NA,olt,?,?\n", "?", word)), nil)
		if err != nil || lines.Place(0) != (topology.Place{}) || lines.Place(1) != (topology.Place{Region: "NA", Node: "olt"}) {
			t.Errorf("%s: %+v, %v", word, lines, err)
		}
		collectors, err := placement.ReadCollectors(strings.NewReader(strings.ReplaceAll("collector,host,replaces\na,?,?\n", "?", word)))
		if err != nil || collectors[0].Host != "" || collectors[0].Succeeds != "" {
			t.Errorf("%s: %+v, %v", word, collectors, err)
		}
	}
}
