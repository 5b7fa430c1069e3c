//go:build integration

package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// withCustomers numbers the customers and the addresses downward, so that exact matches are the last. The first port fails.
func withCustomers(t *testing.T) (*apitest.Cluster, browser) {
	var file strings.Builder
	file.WriteString("line,node,port,address,customer\n")
	for line := range 4000 {
		n := 3999 - line
		fmt.Fprintf(&file, "L%d,olt-1,port-%d,10.0.%d.%d,%d\n", line, line/16, n/200, n%200+1, n+1)
	}
	file.WriteString("77,olt-2,spare,2001:db8::7,\n")
	c := apitest.New(t, apitest.Options{Replicas: 1, Inventory: must.Get(topology.ReadInventory(strings.NewReader(file.String()), nil))})
	c.Decide(apitest.Lines(0, 16), nil)
	return c, showing(t, c, "1")
}

// edit changes the inventory, and plays windows with some faulty lines until that has taken effect.
func edit(t *testing.T, c *apitest.Cluster, change client.InventoryEdit, faulty ...uint32) {
	must.Get(c.Client(principal.Operator).EditInventory(t.Context(), change))
	for range 4 {
		var alerts []uint32
		for _, line := range faulty {
			if c.Head().EpochFor(c.Head().Last + 1).Inventory.Active(line) {
				alerts = append(alerts, line)
			}
		}
		c.Decide(alerts, nil)
	}
	c.Track()
}

func (b browser) firstMatches(lines ...string) {
	b.t.Helper()
	b.until(fmt.Sprintf(`[...document.querySelectorAll("td.main a")].slice(0, %d).map(a => a.innerText).join() === %q`, len(lines), strings.Join(lines, ",")))
}

func TestASearchOfLinesGivesExactMatchesFirstAndFollowsEdits(t *testing.T) {
	c, b := withCustomers(t)
	for text, line := range map[string]string{
		"12": "L3988", "10.0.3.1": "L3399", "customer%3D1234": "L2766", "Customer+%3D+123": "L3877",
		"2001:0DB8:0000:0000:0000:0000:0000:0007": "77", "[2001:db8:0::7]": "77",
	} {
		b.visit("line?search=" + text)
		b.firstMatches(line)
		b.sees("exact match")
	}
	b.visit("line?search=12")
	b.firstMatches("L3988", "L12")
	b.picture("search")
	b.activate("Next")
	b.misses("exact match")
	b.activate("Previous")
	b.firstMatches("L3988")

	b.visit("line?search=77") // It is one line's name, and another's customer.
	b.firstMatches("L3923", "77")
	b.activateWhere(`c.textContent === "77"`)
	b.sees("Its latest incidents", "olt-2 / spare")

	b.visit("line?search=10.0.3.1")
	b.firstMatches("L3399")
	edit(t, c, client.InventoryEdit{Put: []client.LinePut{{Line: "L3399", Address: new("10.9.9.9")}, {Line: "L50", Address: new("10.0.3.1")}}})
	b.firstMatches("L50")
	b.misses("L3399")
}

func TestARetiredLineIsNoRepairAndIsStillFound(t *testing.T) {
	c, b := withCustomers(t)
	edit(t, c, client.InventoryEdit{Retire: []string{"L3", "L900"}}, append(apitest.Lines(0, 16), 900)...)
	b.sees("1 retired")
	b.until(`[...document.querySelectorAll("tr")].some(r => r.innerText.startsWith("L3") && r.innerText.includes("retired"))`)
	b.visit("incident?id=2")
	b.sees("1 line faulty: L900, since retired")
	b.picture("retired")
	for _, text := range []string{"3100", "customer%3D3100", "10.0.15.100"} {
		b.visit("line?search=" + text)
		b.firstMatches("L900")
		b.sees("retired")
		b.visit("incidents?search=" + text)
		b.sees("since retired")
	}
}

func TestALineShowsItsFactsAndMovesAndItsIncidentStaysWhereItWas(t *testing.T) {
	c, b := withCustomers(t)
	for range 20 {
		c.Decide(nil, nil)
	}
	edit(t, c, client.InventoryEdit{Put: []client.LinePut{{Line: "L3", Node: new("olt-2"), Port: new("spare")}}})
	b.sees("resolved", "olt-1 / port-0")
	b.visit("incident?id=1&by=port")
	b.sees("olt-1 / port-0", "L3")
	b.misses("spare")
	b.visit("line?search=L3")
	b.sees("Address", "10.0.19.197", "customer", "3997", "Its moves", "olt-1 / port-0", "olt-2 / spare", "Healthy", "4 min")
	b.until(`[...document.querySelectorAll(".figure")].some(f => f.innerText.startsWith("Faulty") && f.innerText.endsWith("10 s"))`)
	b.picture("line")
	b.phone()
	b.until(fitsTheScreen)
	b.picture("line-phone")
}
