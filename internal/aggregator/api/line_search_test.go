package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASearchGivesEachLineOnceAndExactMatchesFirst(t *testing.T) {
	file := "line,address,customer\n"
	for line := range 30 {
		file += fmt.Sprintf("L%d,[2001:db8::%d]:443,%d\n", line, 30-line, 30-line)
	}
	c := start(t, apitest.Options{Replicas: 1, Inventory: must.Get(topology.ReadInventory(strings.NewReader(file), nil))})
	operator := c.Client(principal.Operator)
	must.Get(operator.EditInventory(t.Context(), client.InventoryEdit{Retire: []string{"L13"}}))
	find := func(q client.LineQuery) (names []string) {
		for _, line := range all(t, operator.Inventory(t.Context(), q)) {
			names = append(names, line.Line)
		}
		return names
	}
	for search, want := range map[string][]string{
		"3": {"L27", "L0", "L3", "L7", "L17", "L23"}, "Customer = 3": {"L27"}, "customer=": nil, "owner=3": nil, "customer=17": nil,
		"2001:0DB8:0:0:0:0:0:0003": {"L27"}, "[2001:db8:0::3]:443": {"L27"}, "2001:db8::3": {"L27", "L0"}, "[2001:db8::3]:80": nil,
	} {
		same(t, search, find(client.LineQuery{Search: search}), want)
	}
	same(t, "a retired line", find(client.LineQuery{Search: "customer=17", Retired: true}), []string{"L13"})

	caller := newCaller(t, c, 0, principal.Reader)
	var paged []string
	for cursor := "0"; cursor != ""; {
		var page client.Page[client.Line]
		must.Do(json.Unmarshal([]byte(caller.get(200, "/v1/inventory?search=3&limit=1&cursor="+cursor)), &page))
		paged, cursor = append(paged, page.Items[0].Line), page.Next
	}
	same(t, "one at a time", paged, find(client.LineQuery{Search: "3"}))
	caller.get(400, "/v1/inventory?retired=true&format=csv")
}
