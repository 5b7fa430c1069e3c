//go:build integration

package console_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// longNames has ten nodes of 96 lines. Three fail in one incident, and a lone line in another, which is taken.
func longNames(t *testing.T) *apitest.Cluster {
	builder := topology.NewBuilder(nil)
	for line := range 960 {
		must.Get(builder.Add(fmt.Sprint("line-", line), topology.Place{
			Region: []string{"north", "Nordrhein-Westfalen-Sued-und-Umgebung"}[line/480], Node: fmt.Sprint("olt-", line/96, strings.Repeat("-long", line/480*8)), Port: fmt.Sprint("p", line%96/16),
		}))
	}
	c := apitest.New(t, apitest.Options{Inventory: builder.Build()})
	c.Decide(apitest.Lines(0, 96), nil)
	c.Decide(slices.Concat(apitest.Lines(0, 240), []uint32{900}), nil)
	c.Track()
	c.Commit(&state.Acknowledge{Incident: 2, Stamp: incident.Stamp{By: strings.Repeat("maximiliane.", 5), At: c.Now()}})
	return c
}

const fitsTheScreen = `document.documentElement.scrollWidth <= innerWidth && [...document.querySelectorAll(".card, nav")].every(c => c.scrollWidth <= c.clientWidth)`

func TestAnIncidentSaysWhereItIsAtAnyWidth(t *testing.T) {
	b := showing(t, longNames(t), "1")
	for _, width := range []int64{1280, 1024, 390, 360} {
		b.do(chromedp.EmulateViewport(width, 860))
		b.visit("incidents")
		b.sees("2 open, 1 of them critical, and 1 of those not taken", "Worst: north/olt-0 (96 of 96), north/olt-1 (96 of 96), north/olt-2 (48 of 96)", "Umgebung / olt-9")
		b.until(fitsTheScreen)
		b.until(`document.querySelector("td.main").offsetWidth >= 150`)
		b.picture(fmt.Sprint("long-names-", width))
		b.visit("incident?id=1")
		b.sees("north / olt-2", "of 480 in its place", "north / olt-0 / p0")
		b.until(fitsTheScreen)
		b.picture(fmt.Sprint("where-", width))
		b.visit("incident?id=1&by=port")
		b.sees("north / olt-1 / p3")
		b.visit("incident?id=2")
		b.until(`document.querySelector(".heading")?.innerText.includes("Umgebung / olt-9")`)
		b.until(fitsTheScreen)
	}
}

func TestALineShowsItsOwnReasonAndNotItsIncidentsStrongest(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	c.Decide(apitest.Lines(0, 48), nil)
	c.Decide(nil, nil)
	b := showing(t, c, "1")
	b.visit("line?search=line-40")
	b.sees("Why it alerted at", "Strongest line: ", "not watched")
	b.until(`[...document.querySelectorAll(".card")].find(c => c.innerText.startsWith("Why it alerted")).querySelector(".strip")`)
	b.picture("own-reason")
}

func TestLastNightsAlertStillHasItsReason(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	onset := c.Decide([]uint32{7}, nil)
	c.Commit(state.NewKeepReasons(onset, []state.KeptReason{{Window: onset, Line: 7, Reason: apitest.Reason}}))
	c.Decide([]uint32{7}, nil)
	for range 400 {
		c.Decide(nil, nil)
	}
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Reader))
	b.visit("line?search=line-7&span=24h")
	b.sees("Why it alerted at", apitest.Reason.String(), "reports are no longer held")
	b.picture("kept-reason")
	b.phone()
	b.visit(fmt.Sprint("line?search=line-7&window=", onset+1))
	b.sees(fmt.Sprint("That was in window ", onset), apitest.Reason.String())
	b.until(fitsTheScreen)
	b.picture("kept-reason-phone")
}

func TestATypedNoteGoesWithAnAcknowledgementAndOutlastsAReload(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	c.Decide(apitest.Lines(0, 48), nil)
	b := showing(t, c, "1")
	b.fill("text", "crew sent")
	b.do(chromedp.Reload())
	b.until(`document.querySelector("main [name=text]")?.value === "crew sent"`)
	b.activate("Acknowledge")
	b.sees("acknowledged", "noted", "crew sent")
	b.do(chromedp.Reload())
	b.sees("noted", "crew sent")
	b.until(`document.querySelector("main [name=text]").value === ""`)
}

func TestBackReturnsToTheSamePageOfAList(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	c.Decide(apitest.Lines(0, 48), nil)
	b := showing(t, c, "1")
	b.activate("Next")
	b.activate("line-20")
	b.sees("Its latest incidents")
	b.until("(history.back(), true)")
	b.sees("Evidence as it opened", "line-29")
	b.visit("cluster")
	b.until(`document.querySelector("main a[href^=https]")?.hash === "#/cluster"`) // The stale banner has the same links.
}
