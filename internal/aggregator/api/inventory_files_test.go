package api_test

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// withFacts has 40 lines with every kind of fact, and further lines of the given names.
func withFacts(t *testing.T, names ...string) (*apitest.Cluster, caller) {
	file := "line,node,address,ping_limit,cable\n"
	for i := range 40 {
		names = append(names, fmt.Sprint("L", i))
	}
	for i, name := range names {
		file += fmt.Sprintf("%s,olt-%d,192.0.2.%d,%d,c%d\n", name, i%3, i+1, i+1, i)
	}
	c := apitest.New(t, apitest.Options{Replicas: 1, Inventory: must.Get(topology.ReadInventory(strings.NewReader(file), nil))})
	return c, newCaller(t, c, 0, principal.Editor)
}

// asPuts turns an export's rows into JSON, without one column.
func asPuts(file, without string) string {
	rows := must.Get(csv.NewReader(strings.NewReader(file)).ReadAll())
	var puts []string
	for _, row := range rows[1:] {
		cells := map[string]string{}
		for i, column := range rows[0] {
			cells[column] = row[i]
		}
		delete(cells, without)
		puts = append(puts, string(must.Get(json.Marshal(cells))))
	}
	return strings.Join(puts, ",")
}

func TestARetiredLineReturnsAsItWasButTakesNoAddressFromAnother(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c, _ := withFacts(t)
	editor, random := c.Client(principal.Editor), rand.New(rand.NewPCG(5, 6))
	read := func(name string) client.Line {
		return all(t, editor.Inventory(t.Context(), client.LineQuery{Line: name}))[0]
	}
	put := func(p client.LinePut) client.InventoryResult {
		return must.Get(editor.EditInventory(t.Context(), client.InventoryEdit{Put: client.LinePuts{p}}))
	}
	for round := range 60 {
		want := read(fmt.Sprint("L", random.IntN(10)))
		back := client.LinePut{Line: want.Line}
		must.Get(editor.EditInventory(t.Context(), client.InventoryEdit{Retire: []string{want.Line}}))
		for range random.IntN(4) {
			c.Decide(nil, nil)
		}
		switch random.IntN(5) {
		case 0:
			want.Address, want.AddressTakenBy = fmt.Sprint("192.0.2.", 100+round), ""
			back.Address = &want.Address
		case 1:
			want.Port, want.Labels["card"] = fmt.Sprint(round), fmt.Sprint(round)
			back.Port, back.Labels = &want.Port, map[string]string{"card": want.Port}
		case 2:
			want.AddressTakenBy = fmt.Sprint("new-", round)
			put(client.LinePut{Line: want.AddressTakenBy, Address: &want.Address})
		}
		same(t, "whether it is said to be displaced", put(back).Displaced.Count == 1, want.AddressTakenBy != "")
		same(t, fmt.Sprint("round ", round), read(want.Line), want)
	}
}

func TestAnOldExportUndoesNoNewerEditUnasked(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c, ana := withFacts(t)
	random := rand.New(rand.NewPCG(7, 8))
	for round := range 20 {
		name, old := fmt.Sprint("L", random.IntN(40)), ana.get(200, "/v1/inventory?format=csv")
		column := []string{"address", "node", "ping_limit", "cable", ""}[round%5]
		edit := fmt.Sprintf(`{"put":[{"line":%q,%q:"%s%d"}]}`, name, column, map[string]string{"address": "192.0.2."}[column], 100+round)
		if column == "" {
			edit = fmt.Sprintf(`{"retire":[%q]}`, name)
		}
		ana.expect(200, http.MethodPatch, "/v1/inventory", edit)
		newer := ana.get(200, "/v1/inventory?format=csv")
		if got := ana.put(409, asPuts(old, "")); !strings.Contains(got, fmt.Sprintf(`exported: 1, such as [\"%s\"]`, name)) {
			t.Errorf("after %s, the old export got %s", edit, got)
		}
		if column != "" {
			ana.put(200, asPuts(old, column))
		}
		same(t, "the inventory", ana.get(200, "/v1/inventory?format=csv"), newer)
		ana.expect(200, http.MethodPatch, "/v1/inventory", `{"accept_risks":true,"put":[`+asPuts(old, "")+`]}`)
		c.Decide(nil, nil)
	}
	edited := asPuts(strings.ReplaceAll(ana.get(200, "/v1/inventory?format=csv"), ",c1", ",k1"), "address")
	ana.put(200, `{"line":"L1","address":"192.0.2.200"}`)
	for _, want := range []string{`"changed":{"count":11`, `"changed":{"count":0}`} {
		if got := ana.put(200, edited); !strings.Contains(got, want) {
			t.Errorf("an edited export got %s, want %s", got, want)
		}
	}
}

func TestANameThatASpreadsheetHasChangedMakesNoLine(t *testing.T) {
	t.Parallel()
	saved := map[string]string{"491511234567": "4.91511E+11", "0301234": "301234", "+4930123": "4930123", "1-2": "02-Jan", "shop": "shop\u200b"}
	for name, mangled := range saved {
		_, ana := withFacts(t, name)
		file := strings.Replace(strings.ReplaceAll(ana.get(200, "/v1/inventory?format=csv"), "'", ""), "\n"+name, "\n"+mangled, 1)
		for _, without := range []string{"", "export_stamp"} {
			// Only its stamp shows that a date was once another name. Without one, the result names the line that loses its address.
			code, got := ana.do(http.MethodPatch, "/v1/inventory", `{"put":[`+asPuts(file, without)+`]}`)
			if code == 200 && (without == "" || !strings.Contains(got, `"displaced":{"count":1,"first":["1-2"]}`)) {
				t.Errorf("%q, saved as %q without the column %q, got %s", name, mangled, without, got)
			}
		}
	}
}

func TestRenamingAFaultyLineByHandIsARisk(t *testing.T) {
	t.Parallel()
	c, ana := withFacts(t)
	must.Get(c.Replicas[0].Submit(t.Context(), &state.TrackFaults{}))
	c.Decide([]uint32{1}, nil)
	if got := ana.get(200, "/v1/inventory?faulty=true"); strings.Count(got, `"line"`) != 1 || !strings.Contains(got, `"L1"`) {
		t.Errorf("the faulty lines are %.300s", got)
	}
	ana.expect(409, http.MethodPatch, "/v1/inventory", `{"retire":["L1"],"put":[{"line":"shop","address":"192.0.2.2"}]}`)
	ana.expect(200, http.MethodPatch, "/v1/inventory", `{"retire":["L2"],"put":[{"line":"shop","address":"192.0.2.3"}]}`)
}

func TestARetiredLineHasNoEvidenceSinceItIsNotWatched(t *testing.T) {
	t.Parallel()
	c, ana := withFacts(t)
	ana.expect(200, http.MethodPatch, "/v1/inventory", `{"retire":["L1"]}`)
	for range 5 {
		c.Decide(nil, nil)
	}
	if got := ana.get(http.StatusGone, "/v1/evidence?line=L1"); !strings.Contains(got, "not watched") {
		t.Error(got)
	}
}

func TestNoRenameOrReturnChangesWhoOwnsAnAddress(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c, ana := withFacts(t)
	must.Get(c.Replicas[0].Submit(t.Context(), &state.MarkSharing{}))
	must.Get(c.Replicas[0].Submit(t.Context(), &state.TrackFaults{}))
	c.Decide(nil, nil)
	ana.put(200, `{"line":"L0","address":"192.0.2.200"},{"line":"L1","address":"192.0.2.200"},{"line":"L2","address":"192.0.2.4"}`)
	editor, random, names := c.Client(principal.Editor), rand.New(rand.NewPCG(9, 10)), []string{"L0", "L1", "L2", "L3", "L4"}
	read := func(name string) client.Line {
		return all(t, editor.Inventory(t.Context(), client.LineQuery{Line: name}))[0]
	}
	standing := func() (each []string) {
		for _, name := range names {
			line := read(name)
			each = append(each, fmt.Sprint(line.Address, " ", line.AddressShared, line.AddressTakenBy != ""))
		}
		return each
	}
	want := standing()
	for round := range 60 {
		at := random.IntN(len(names))
		put := client.LinePut{Line: fmt.Sprint(string("LMNOP"[random.IntN(5)]), at), Labels: map[string]string{"former_name": names[at]}}
		if random.IntN(2) == 0 {
			put.Address = new(read(names[at]).Address)
		}
		edit := client.InventoryEdit{Retire: []string{names[at]}}
		if put.Line == names[at] {
			must.Get(editor.EditInventory(t.Context(), edit))
			edit.Retire = nil
		}
		edit.Put, names[at] = client.LinePuts{put}, put.Line
		must.Get(editor.EditInventory(t.Context(), edit))
		for range random.IntN(4) {
			c.Decide(nil, nil)
		}
		same(t, fmt.Sprint("round ", round), standing(), want)
	}
}

func TestALineThatIsPutBackByHandBelongsToNoSync(t *testing.T) {
	t.Parallel()
	_, ana := withFacts(t)
	ana.put(200, `{"line":"L1","synced_from":"netbox"}`)
	ana.expect(200, http.MethodPatch, "/v1/inventory", `{"retire":["L1"]}`)
	ana.put(200, `{"line":"L1"}`)
	if got := ana.get(200, "/v1/inventory?line=L1"); !strings.Contains(got, `"labels":{"cable":"c1"}`) {
		t.Error(got)
	}
}

// The sender states nothing that it has read, so it undoes no lease or label that has come since.
func TestARenamedLineHasJustTheFactsOfTheOldOne(t *testing.T) {
	t.Parallel()
	c, ana := withFacts(t)
	must.Get(c.Replicas[0].Submit(t.Context(), &state.TrackFaults{}))
	c.Decide(nil, nil)
	editor, random, name := c.Client(principal.Editor), rand.New(rand.NewPCG(11, 12)), "L4"
	read := func() client.Line { return all(t, editor.Inventory(t.Context(), client.LineQuery{Line: name}))[0] }
	for round := range 40 {
		pick := func(values ...string) string { return values[random.IntN(len(values))] }
		ana.put(200, fmt.Sprintf(`{"line":%q,"address":"192.0.2.%d","port":%q,"tier":%q,"ping_limit":%s}`,
			name, 100+round, pick("a", "b"), pick("", "hospital", "shop"), pick("0", "20")))
		want, old := read(), name
		for name == old {
			name = pick("L4", "M4", "N4")
		}
		must.Get(editor.EditInventory(t.Context(), client.InventoryEdit{
			Retire: []string{old}, Put: client.LinePuts{{Line: name, Labels: map[string]string{"former_name": old}}},
		}))
		got := read()
		want.Labels["former_name"] = old
		same(t, fmt.Sprint("round ", round), fmt.Sprint(got.Node, got.Port, got.Address, got.PingLimit, got.Labels), fmt.Sprint(want.Node, want.Port, want.Address, want.PingLimit, want.Labels))
		c.Decide(nil, nil)
	}
}
