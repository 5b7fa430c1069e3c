//go:build integration

package console_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// row waits for a row of the table to have some counts of faulty, blind and silenced lines.
func (b browser) row(at int, name, counts string) {
	b.t.Helper()
	b.until(fmt.Sprintf(`(r => r?.querySelector("a").textContent === %q && [...r.cells].slice(2, 5).map(c => c.innerText).join(" ") === %q)(document.querySelectorAll("tbody tr")[%d])`, name, counts, at))
}

func TestTheNetworkLeadsFromRegionsToAPortsIncidentsAtAnyWidth(t *testing.T) {
	c := longNames(t)
	c.Decide(slices.Concat(apitest.Lines(0, 240), []uint32{900}), apitest.Lines(240, 260))
	must.Get(c.Client(principal.Operator).AddSilence(t.Context(), client.SilenceRequest{Place: client.Place{Node: "olt-0"}, Seconds: 3600, Reason: "card swap"}))
	b := showing(t, c, "1")
	for _, width := range []int64{1280, 360} {
		b.do(chromedp.EmulateViewport(width, 700))
		b.activate("Network")
		b.row(0, "north", "240 20 96")
		b.row(1, "Nordrhein-Westfalen-Sued-und-Umgebung", "1 0 0")
		b.until(fitsTheScreen)
		b.picture(fmt.Sprint("network-", width))
		b.activate("north")
		b.row(0, "olt-0", "96 0 96")
		b.row(2, "olt-2", "48 20 0")
		b.picture(fmt.Sprint("network-region-", width))
		b.activate("olt-2")
		b.row(3, "p3", "0 16 0")
		b.row(5, "p5", "0 0 0")
		b.until(fitsTheScreen)
		b.activate("p1")
		b.sees("240 lines faulty in region north")
		b.misses("line-900")
		b.visit("network?node=olt-9-long-long-long-long-long-long-long-long")
		b.row(0, "p2", "1 0 0")
		b.until(fitsTheScreen)
		b.picture(fmt.Sprint("network-node-", width))
		b.visit("network?region=%3Cb%3E")
		b.sees(`There is no place "<b>".`)
	}
}

func TestAnIncidentShowsItsSharedLabelAsText(t *testing.T) {
	var file strings.Builder
	file.WriteString("line,node,port,cable\n")
	for line := range 200 {
		fmt.Fprintf(&file, "line-%d,olt-1,p%d,<b>%s%d</b>\n", line, line/16, strings.Repeat("duct", 15), line/40)
	}
	c := apitest.New(t, apitest.Options{Inventory: must.Get(topology.ReadInventory(strings.NewReader(file.String()), nil))})
	c.Decide(apitest.Lines(0, 40), nil)
	b := showing(t, c, "1")
	for _, width := range []int64{1280, 360} {
		b.do(chromedp.EmulateViewport(width, 700))
		for _, view := range []string{"incidents", "incident?id=1"} {
			b.visit(view)
			b.sees("Shared: cable <b>duct", "duct0</b> (100% of its lines, 0% of their neighbours)")
			b.until(fitsTheScreen)
		}
		b.sees("Evidence as it opened", "Lines affected")
		b.picture(fmt.Sprint("shared-", width))
	}
}

func TestALaterPageOfTheNetworkFollowsTheWindows(t *testing.T) {
	var file strings.Builder
	file.WriteString("line,region,node\n")
	for line := range 250 {
		fmt.Fprintf(&file, "line-%d,north,olt-%d\n", line, line)
	}
	c := apitest.New(t, apitest.Options{Inventory: must.Get(topology.ReadInventory(strings.NewReader(file.String()), nil))})
	c.Decide([]uint32{0}, nil)
	b := showing(t, c, "1")
	b.visit("network?region=north")
	b.row(0, "olt-0", "1 0 0")
	b.activate("Next")
	b.row(0, "olt-100", "0 0 0")
	c.Decide(apitest.Lines(0, 220), nil)
	b.row(0, "olt-100", "1 0 0")
	b.activate("Next")
	b.row(0, "olt-200", "1 0 0")
	b.activate("Previous")
	b.row(0, "olt-100", "1 0 0")
	b.visit("line?search=north")
	b.sees("line-19")
	b.activate("Next")
	b.sees("line-39")
}
