//go:build integration

package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestTheFleetShowsTheTroubledFirstAndTheirWordsAsTextAtAnyWidth(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	c.Decide(nil, nil)
	c.Commit(&state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1, Address: c.Replicas[0].Address}, {ID: 3, Address: c.Replicas[2].Address}}})
	c.Unasked.Store(3)
	now, window := c.Now(), apitest.First
	honest := wire.About{Version: "0.5.0", Config: wire.DefaultConfig, Blind: [3]wire.BlindReason{{Lines: 12, Why: "rx_power: it has stopped"}}}
	hostile := wire.About{Version: `=cmd|"/c calc"!A1` + strings.Repeat("W", 23), Config: strings.Repeat("W", 40),
		Blind: [3]wire.BlindReason{{Lines: 400, Why: "<img src=x onerror=alert(1)>" + strings.Repeat("W", 170)}, {Lines: 80, Why: "Z" + strings.Repeat("\u0301", 99)}}}
	for id := range uint32(9) {
		c.Book.Told(id, now, honest)
		c.Book.Presented(id, now, now, now.Add(time.Duration(5+3*id)*24*time.Hour))
	}
	c.Book.Told(7, now, hostile)
	c.Book.Reported(8, now.Add(-time.Hour), window-360, 0)
	for id, blind := range []int{0, 0, 0, 0, 0, 0, 12, 480} {
		c.Book.Reported(uint32(id), now, window, blind)
	}
	const listed = `[...document.querySelectorAll("tbody td.main")].map(c => c.firstChild.textContent.slice(10)).join("") === %q`

	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Operator))
	for _, width := range []int64{1280, 900, 360} {
		b.do(chromedp.EmulateViewport(width, 1000))
		b.activate("Collectors")
		b.until(fmt.Sprintf(listed, "8970612345"))
		b.sees("Could not ask aggregator 2", "silent 1", "ok 6", "0.5.0 (8)", "60 min ago", "400 blind: <img src=x onerror=alert(1)>", "12 blind: rx_power: it has stopped")
		b.until(`!document.querySelector("main img")`)
		b.picture(fmt.Sprint("collectors-", width))
		b.until(fitsTheScreen)
		b.activate("expiring 1")
		b.until(fmt.Sprintf(listed, "0"))
		b.visit("collectors?version=unknown")
		b.until(fmt.Sprintf(listed, "9"))
	}
	b.activate("Collectors")
	b.until(fmt.Sprintf(listed, "8970612345"))
	b.fill("search", "OR-7")
	b.until(fmt.Sprintf(listed, "7"))
	if file := b.export("Export CSV"); strings.Count(file, "\n") != 2 || !strings.Contains(file, `collector-7,,blind outdated,"'=cmd|`) {
		t.Errorf("the file is %q", file)
	}
}
