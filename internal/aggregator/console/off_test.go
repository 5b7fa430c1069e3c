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

func TestLinesThatAreOffAreShownAsSuchEverywhere(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	for range 3 {
		window := c.Head().Last + 1
		c.Commit(state.NewDecide(window, 1, nil, nil, nil, 0).With(wire.Annex{Off: []uint32{4, 5}}), &state.AppendRecord{Window: window})
	}
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Reader))
	b.do(chromedp.EmulateViewport(360, 1000))
	b.visit("line?search=line-4&by=name")
	b.sees("1 faulty, 3 off, 1 no report")
	b.until(`(r => r && getComputedStyle(r).fill !== "rgb(0, 0, 0)")(document.querySelector(".band rect.off"))`)
	b.picture("off-line")
	b.visit("network")
	b.sees(", 2 off")
	b.visit(fmt.Sprint("window?number=", c.Head().Last))
	b.sees("line-5", "0 short of verdicts")
	b.until(fitsTheScreen)
	b.picture("off-window")
	if got := b.export("Export off lines"); got != "\ufeffline\r\nline-4\r\nline-5\r\n" {
		t.Errorf("it saved %q", got)
	}
}
