//go:build integration

package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestALinesGraphShowsItsFaultAndNoLieAtAnyWidth(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	for range 15 {
		c.Decide([]uint32{7}, nil)
	}
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Reader))
	const shaded = `document.querySelector(".graph .mark-alert")?.getBBox().width`
	for _, width := range []int64{1280, 360} {
		b.do(chromedp.EmulateViewport(width, 1000))
		b.visit("line?search=line-7")
		b.sees("Metrics in the last hour", apitest.Reason.Metric, "-31.24 at", "faulty under -21.4", "faulty over 25", "5 of its 5 collectors", "Where the median is a band")
		b.misses("a_lie")
		b.until(`[...document.querySelectorAll(".graph .scale span")].every(s => Math.abs(s.textContent) < 100)`)
		b.until(shaded + " > 30")
		b.until(fitsTheScreen)
		b.picture(fmt.Sprint("graph-hour-", width))
		b.choose("span", "24h")
		b.sees("Metrics in the last day")
		b.until(`document.querySelector(".graph .mark-median").getAttribute("d").match(/M/g).length === 2`) // An hour is missing.
		b.until(fitsTheScreen)
		b.picture(fmt.Sprint("graph-day-", width))
		b.choose("search", "line-8")
		b.until(shaded + " === 0")
		b.choose("search", "nobody")
		b.sees("There is no line")
		b.misses("Metrics in")
	}
}

func TestADegradedPortsTicketAndItsRowShowItsGraph(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	annex := wire.Annex{Places: []wire.PlaceAlert{{Place: wire.DegradedPort(2), E: apitest.Clear}}}
	for range 15 {
		window := c.Head().Last + 1
		c.Commit(state.NewDecide(window, 1, nil, nil, nil, 0).With(annex), &state.AppendRecord{Window: window})
	}
	c.Track()
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Reader))
	for _, width := range []int64{1280, 360} {
		b.do(chromedp.EmulateViewport(width, 1000))
		b.visit("incident?id=1")
		b.sees("48 lines slightly worse", "Metrics of port port-2 in the last hour", "mean of its lines", "this incident")
		b.misses("a_lie")
		b.until(fitsTheScreen)
		b.picture(fmt.Sprint("degraded-", width))
		b.visit(fmt.Sprint("window?number=", c.Head().Last))
		b.sees("Ports and nodes", "port-2", "degraded")
		b.picture(fmt.Sprint("places-", width))
		b.visit("network?region=region-0&node=node-0&port=port-3&graph=true")
		b.sees("Metrics of port port-3 in the last day")
		b.until(fitsTheScreen)
		b.picture(fmt.Sprint("port-", width))
		b.until(`[...document.querySelectorAll("tbody tr")].filter(r => r.innerText.includes("degraded")).map(r => r.querySelector("a").innerText).join() === "port-2"`)
		b.activate("Show the last hour")
		b.sees("Metrics of port port-3 in the last hour")
		b.visit("network")
		b.sees("1 degraded")
	}
}
