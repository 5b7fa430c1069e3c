package api_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func (c caller) put(code int, rows string) string {
	return c.expect(code, http.MethodPatch, "/v1/inventory", `{"put":[`+rows+`]}`)
}

var stampCell = regexp.MustCompile(`(?m),(export_stamp|x[0-9a-f]+)$`)

func TestAPutChangesOnlyWhatItNamesAndIsSafeToRepeat(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{Inventory: must.Get(topology.ReadInventory(strings.NewReader("line,node,address,ping_limit,cable\nA,n,192.0.2.1,5,c1\nB,n,192.0.2.2,,c1\n"), nil))})
	ana, reader := newCaller(t, c, 0, principal.Editor), newCaller(t, c, 1, principal.Reader)
	for _, step := range []struct{ rows, result, export string }{
		{`{"line":"A","address":"192.0.2.7"}`, `"changed":{"count":1,"first":["A"]}`, ",cable\nA,,n,,192.0.2.7,5,c1\nB,,n,,192.0.2.2,,c1\n"},
		{`{"line":"B","Line Card":3,"labels":{"cable":"=c2"}},{"line":"A","node":"n"}`, `"unchanged":1,"new_labels":["line_card"]`, ",cable,line_card\nA,,n,,192.0.2.7,5,c1,\nB,,n,,192.0.2.2,,'=c2,3\n"},
		{`{"line":"A","address":null,"ping_limit":0},{"line":"\ufeff B ","line_card":""}`, `"changed":{"count":2`, ",cable\nA,,n,,,,c1\nB,,n,,192.0.2.2,,'=c2\n"},
	} {
		if first, again := ana.put(200, step.rows), ana.put(200, step.rows); !strings.Contains(first, step.result) || !strings.Contains(again, `"changed":{"count":0}`) {
			t.Errorf("%s gave %s, and then %s", step.rows, first, again)
		}
		same(t, step.rows, stampCell.ReplaceAllString(reader.get(200, "/v1/inventory?format=csv"), ""), "line,region,node,port,address,ping_limit"+step.export)
	}
}

func TestAPutNamesTheLinesThatReturnFromRetirement(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{Inventory: must.Get(topology.ReadInventory(strings.NewReader("line,node\nA,n\nB,n\n"), nil))})
	ana := newCaller(t, c, 0, principal.Editor)
	ana.expect(200, http.MethodPatch, "/v1/inventory", `{"retire":["A"],"accept_risks":true}`)
	if got := ana.put(200, `{"line":"C","node":"n"},{"line":"A"},{"line":"B"}`); !strings.Contains(got, `"returned":{"count":1,"first":["A"]}`) {
		t.Errorf("the put gave %s", got)
	}
	if got := ana.put(200, `{"line":"D","node":"n"},{"line":"A"}`); strings.Contains(got, "returned") {
		t.Errorf("a put that brings no line back gave %s", got)
	}
}

func TestAnEditWithAWrongRowIsRefusedWhole(t *testing.T) {
	t.Parallel()
	c := apitest.New(t, apitest.Options{})
	ana := newCaller(t, c, 0, principal.Editor)
	before := ana.get(200, "/v1/inventory?format=csv")
	for row, want := range map[string]string{
		`{"line":"line-2","address":"192.0.2.0/24"}`:  `put 2 (line \"line-2\"): address`,
		`{"line":"line-2","ping_limit":-1}`:           `put 2 (line \"line-2\"): ping_limit`,
		`{"line":"line-2","ping_limit":"fast"}`:       `line \"line-2\": ping_limit must be a number`,
		`{"line":"line-2","cable":["a"]}`:             `line \"line-2\": cable must be text`,
		`{"line":"line-2","cable":"a","Cable":"b"}`:   "cable is given twice",
		`{"line":"line-2","labels":{"line":"other"}}`: "line is given twice",
		`{"line":"line-2","note":"\u0000"}`:           `put 2 (line \"line-2\"): note`,
		`{"line":"line-1"}`:                           "listed twice, first in put 1",
		`{"address":"192.0.2.9"}`:                     "put 2: it names no line",
		`{"line":" "}`:                                `put 2 (line \" \"): the name is empty`,
	} {
		if got := ana.put(400, `{"line":"line-1","address":"192.0.2.1"},`+row); !strings.Contains(got, want) {
			t.Errorf("%s got %s, want %s", row, got, want)
		}
	}
	same(t, "the inventory", ana.get(200, "/v1/inventory?format=csv"), before)
}

func TestALateEditUndoesNoNewerOneOfItsLines(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := start(t, apitest.Options{})
	ana := newCaller(t, c, 0, principal.Editor)
	for round := range 8 { // What is kept of old edits is dropped more than once meanwhile.
		address := fmt.Sprintf(`"address":"192.0.2.%d"}`, round+1)
		late := ana.with(client.PositionHeader, strings.Split(ana.get(200, "/v1/position"), `"`)[3])
		ana.put(200, `{"line":"line-1",`+address+`,{"line":"line-2","address":""}`)
		for range 20 {
			c.Decide(nil, nil)
			ana.put(200, `{"line":"line-4","address":""}`)
		}
		late.put(412, `{"line":"line-3"},{"line":"line-1","address":"192.0.2.99"}`)
		late.put(412, `{"line":"line-2","address":"192.0.2.99"}`)
		ana.put(200, fmt.Sprintf(`{"line":"new-%d","node":"n"}`, round))
		late.put(412, fmt.Sprintf(`{"line":"new-%d",%s`, round, address))
		late.put(412, `{"line":"line-4","address":"192.0.2.99"}`)
		late.put(200, `{"line":"line-1","cable":"c1"},{"line":"line-3",`+address)
		late.expect(412, http.MethodPatch, "/v1/inventory", `{"retire":["line-1"]}`)
	}
}

func TestARepeatedEditLeavesNewerAddressesAlone(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{})
	ana := newCaller(t, c, 0, principal.Editor)
	position := func() string { return strings.Split(ana.get(200, "/v1/position"), `"`)[3] }
	first := position()
	ana.put(200, `{"line":"line-2","address":"192.0.2.2"}`)
	second := position()
	ana.put(200, `{"line":"line-1","address":"192.0.2.1"}`)
	const row = `{"line":"line-1","address":"192.0.2.99","cable":"c12"}`
	ana.with(client.PositionHeader, second).with(client.FirstPositionHeader, "1.2").put(400, row)
	ana.with(client.PositionHeader, second).with(client.FirstPositionHeader, first).put(200, row)
	if got := ana.get(200, "/v1/inventory?line=line-1"); !strings.Contains(got, `"192.0.2.1"`) || !strings.Contains(got, "c12") {
		t.Errorf("got %s, want the newer address and the repeat's label", got)
	}
}

func TestAStreamOfEditsMakesAnEventEveryTenMinutes(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{})
	ana := newCaller(t, c, 0, principal.Editor)
	for window := range 200 {
		if window < 70 || window == 199 {
			ana.put(200, fmt.Sprintf(`{"line":"line-1","address":"192.0.2.%d"},{"line":"line-2","card":%d}`, window+1, window))
		}
		c.Decide(nil, nil)
	}
	var texts []string
	for _, event := range all(t, c.Client(principal.Reader).Events(t.Context(), 0)) {
		texts = append(texts, event.By+" "+event.Text)
	}
	same(t, "events", texts, []string{
		"ana edited lines (2 changed)", "ana put 118 more lines in 59 edits since 2027-01-03T18:13:21Z",
		"ana put 20 more lines in 10 edits since 2027-01-03T18:23:11Z", "ana edited lines (2 changed)",
	})
}

func TestLinesAreFoundByTheirFacts(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{Inventory: topology.SyntheticInventory(2500)})
	ana, reader := newCaller(t, c, 0, principal.Editor), c.Client(principal.Reader)
	ana.put(200, `{"line":"line-1","address":"192.0.2.1:80","customer":"St Mary's Hospital"},{"line":"line-2400","cable":"C1"}`)
	ana.put(200, `{"line":"line-3","address":"192.0.2.1","cable":"c1"}`)
	for want, query := range map[string]client.LineQuery{
		"line-1":           {Search: "hospital"},
		"line-1 line-3":    {Address: "192.0.2.1"},
		"line-3 line-2400": {Labels: map[string]string{"Cable": "c1"}},
		"line-3":           {Labels: map[string]string{"cable": "c1"}, Node: c.Head().Current.Inventory.Place(3).Node},
		"line-7":           {Line: "LINE-7"},
		"":                 {Line: "none"},
	} {
		var names []string
		for _, line := range all(t, reader.Inventory(t.Context(), query)) {
			names = append(names, line.Line)
		}
		same(t, fmt.Sprint(query), strings.Join(names, " "), want)
	}
	lines := all(t, reader.Inventory(t.Context(), client.LineQuery{}))
	same(t, "lines", len(lines), 2500)
	same(t, "the owner of line-1's address", lines[1].AddressTakenBy, "line-3")
	c.Decide(apitest.Lines(0, 48), nil)
	c.Track()
	for path, want := range map[string]string{"/v1/history?line=line-3": `"labels":{"cable":"c1"}`, "/v1/incidents?search=hospital": `"id":1`, "/v1/incidents?search=school": `"items":[]`} {
		if got := ana.get(200, path); !strings.Contains(got, want) {
			t.Errorf("%s gave %.300s", path, got)
		}
	}
}

func TestANewLineInheritsNoAddressFromOneThatAnOldReleaseOnlyStaged(t *testing.T) {
	t.Parallel()
	lines := topology.SyntheticInventory(2)
	lines.Listed = must.Get(topology.ReadInventory(strings.NewReader("line,address\nA,\nB,\ncancelled,192.0.2.1\n"), nil)).Listed
	c := start(t, apitest.Options{Inventory: lines})
	ana := newCaller(t, c, 0, principal.Editor)
	ana.put(200, `{"line":"new"}`)
	same(t, "the new line", ana.get(200, "/v1/inventory?line=new"), `{"items":[{"line":"new"}]}`+"\n")
}

func TestTakingAwayManyAddressesIsARisk(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{Inventory: must.Get(topology.ReadInventory(strings.NewReader("line,address\nA,192.0.2.1\nB,192.0.2.2\nC,\n"), nil))})
	ana := newCaller(t, c, 0, principal.Editor)
	const rows = `{"line":"A","address":""},{"line":"C","address":"192.0.2.2"}`
	if got := ana.put(409, rows); !strings.Contains(got, "the addresses of 2 lines") {
		t.Error(got)
	}
	ana.expect(200, http.MethodPatch, "/v1/inventory", `{"accept_risks":true,"put":[`+rows+`]}`)
}

func TestASearchForANumberFindsItWhole(t *testing.T) {
	t.Parallel()
	file := "line,region,node,port,customer,note\n"
	for i := range 60 {
		file += fmt.Sprintf("L%d,north,%d,%d,%d,order %d\n", i, 4700+i/10, 900+i/5, 880100+i, 5500+i)
	}
	c := start(t, apitest.Options{Inventory: must.Get(topology.ReadInventory(strings.NewReader(file+"880124,south,1,1,,\n"), nil))})
	c.Decide(apitest.Lines(0, 60), nil)
	c.Track()
	for text, found := range map[string]bool{"880123": true, "880124": true, "4703": true, "907": true, "5507": true, "8801": false, "470": false} {
		got := newCaller(t, c, 0, principal.Reader).get(200, "/v1/incidents?search="+text)
		same(t, text, strings.Contains(got, `"id":1`), found)
	}
}
