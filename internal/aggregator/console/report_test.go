//go:build integration

package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func (b browser) choose(name, value string) {
	b.t.Helper()
	b.until(fmt.Sprintf(`(c => c && (c.value = %q, c.dispatchEvent(new Event("input", {bubbles: true}))))(document.querySelector("main [name=%s]"))`, value, name))
}

func TestAReportLeadsFromRegionsToLinesAndKeepsItsPeriodAtAnyWidth(t *testing.T) {
	c := longNames(t)
	must.Get(c.Client(principal.Operator).AddSilence(t.Context(), client.SilenceRequest{Place: client.Place{Node: "olt-0"}, Seconds: 3600, Reason: "card swap"}))
	for range 8 {
		c.Decide(nil, apitest.Lines(240, 260))
	}
	b := showing(t, c, "1")
	for _, width := range []int64{1280, 360} {
		b.do(chromedp.EmulateViewport(width, 1100))
		b.visit("report")
		b.sees("From 2027-01-02 18:15:00 to 2027-01-03 18:15:00", "99.886%")
		b.choose("from", "2027-02-01T00:00")
		b.sees("The period must start before its end")
		b.choose("from", "2027-01-03T18:13")
		b.sees("From 2027-01-03 18:13:00", "5.833%", "19.444%", "13.167%")
		b.until(fitsTheScreen)
		b.picture(fmt.Sprint("report-", width))
		b.activate("Nordrhein")
		b.activate("olt-9")
		b.activate("p2")
		b.sees("From 2027-01-03 18:13:00", "line-900", "8.333%")
		b.until(fitsTheScreen)
		b.picture(fmt.Sprint("report-port-", width))
		b.visit("report?by=line")
		b.sees("the 100 most faulty of 960")
	}
}

func TestAReportsNamesStayTextOnThePageAndInItsExport(t *testing.T) {
	c := apitest.New(t, apitest.Options{Inventory: must.Get(topology.ReadInventory(strings.NewReader("line,node\n=1+1,<b>olt</b>\nL2,\n"), nil))})
	c.Decide([]uint32{0}, nil)
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Reader))
	b.activate("Report")
	b.activate("(no region)")
	b.sees("<b>olt</b>", "(no node)")
	b.choose("by", "line")
	b.sees("=1+1")
	if file := b.export("Export CSV"); !strings.HasSuffix(file, "off_seconds\n,<b>olt</b>,,'=1+1,0,10,86390,0,0\n,,,L2,10,0,86390,0,0\n") {
		t.Errorf("the export is %q", file)
	}
}
