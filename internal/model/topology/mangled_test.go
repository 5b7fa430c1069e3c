package topology_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestTwoStrayQuotesSwallowNoRow(t *testing.T) {
	lengthy.Test(t)
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		rows := [][]string{{"line", "note", "address", "cable"}}
		for i := range 6 {
			rows = append(rows, []string{fmt.Sprint("L", i), "old modem", fmt.Sprint("192.0.2.", i+1), "c1"})
		}
		first, opens, closes := 1+random.IntN(5), random.IntN(4), random.IntN(4)
		rows[first][opens] = `"` + rows[first][opens]
		rows[first+1+random.IntN(6-first)][closes] += `"`
		file, order, delimiter, end := "", random.Perm(4), string(",;\t|"[random.IntN(4)]), []string{"\n", "\r\n"}[random.IntN(2)]
		for _, row := range rows {
			file += strings.Join([]string{row[order[0]], row[order[1]], row[order[2]], row[order[3]]}, delimiter) + end
		}
		if _, err := topology.ReadInventory(strings.NewReader(file), nil); !strings.Contains(fmt.Sprint(err), fmt.Sprint("row ", first+1)) {
			t.Fatalf("%q gives %v", file, err)
		}
	}
}

func TestALabelKeepsItsWordsAndItsLines(t *testing.T) {
	for cell, want := range map[string]string{"\"12 High St, Flat 3,\nLeeds\"": "12 High St, Flat 3, Leeds", "Null": "Null", "none": "none", "NULL": "", "#7": "#7"} {
		if got := must.Get(topology.ReadInventory(strings.NewReader("line,note\nL1,"+cell+"\n"), nil)).Listed.Label(0, "note"); got != want {
			t.Errorf("%q became %q", cell, got)
		}
	}
}

func TestWhatASpreadsheetMakesUpIsRefusedByRow(t *testing.T) {
	for _, row := range []string{"L2,#N/A,", "L2,,#REF!", "L2,,#DIV/0!", "#VALUE!,,", "4.91511E+11,,", `"4,91511E+11",,`, "Total,,40", "Grand Total,,"} {
		if _, err := topology.ReadInventory(strings.NewReader("line,address,node\nL1,,\n"+row+"\n"), nil); !strings.HasPrefix(fmt.Sprint(err), "row 3: ") {
			t.Errorf("%s gives %v", row, err)
		}
	}
}

func TestARowThatStopsShortRemovesNothing(t *testing.T) {
	must.Do(topology.EachRow(strings.NewReader("line,node,address,cable\nL1,olt-1"), func(_ int, row topology.Row) error {
		if *row.Node != "olt-1" || row.Address != nil || len(row.Labels) > 0 {
			t.Errorf("got %+v", row)
		}
		return nil
	}))
}
