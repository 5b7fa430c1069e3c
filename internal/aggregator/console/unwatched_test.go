//go:build integration

package console_test

import (
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestARetiredLinesGraphShadesTheTimeInWhichItWasNotWatched(t *testing.T) {
	c, b := withDeadPort(t)
	must.Get(c.Client(principal.Operator).EditInventory(t.Context(), client.InventoryEdit{Retire: []string{"L7"}}))
	for range 15 {
		c.Decide(nil, nil)
	}
	const shaded = `document.querySelector(".graph .mark-unwatched")?.getBBox().width`
	b.visit("line?search=L8")
	b.until("(window.beforeTheCluster = " + shaded + ") > 0")
	b.choose("search", "L7")
	b.until(shaded + " > window.beforeTheCluster + 10")
}
