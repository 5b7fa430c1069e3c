//go:build integration

package console_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestASetIsExportedWholeWithItsLateAlertsInEveryEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, set := range map[string]struct {
		lines   int
		has     func(line int) bool
		compact bool
	}{
		"a few, as JSON": {2000, func(line int) bool { return line%100 == 1 }, false},
		"runs":           {270_000, func(line int) bool { return line%5000 > 1000 || line%5000 == 7 }, true},
		"a Rice code":    {2000, func(int) bool { return random.IntN(5) < 2 }, true},
		"a bitmap":       {9600, func(int) bool { return random.IntN(2) == 0 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(set.lines), Replicas: 1})
			var alerts []wire.Alert
			var want strings.Builder
			want.WriteString("\ufeffline,e,late\r\n")
			for line := 1; line < set.lines; line++ {
				if alert := (wire.Alert{Line: uint32(line), E: wire.Strength(line)}); set.has(line) {
					alerts = append(alerts, alert)
					fmt.Fprintf(&want, "line-%d,%d,false\r\n", line, alert.E.Value())
				}
			}
			fmt.Fprintf(&want, "line-0,%d,true\r\n", apitest.Clear.Value())
			c.Commit(state.NewDecide(apitest.First, 1, alerts, nil, []uint32{0}, 0), &state.AppendRecord{Window: apitest.First},
				state.NewLate(apitest.First, apitest.Alerts([]uint32{0}), false, false))
			b := newBrowser(t)
			b.open(c.Replicas[0].Address, c.Token(principal.Reader))
			b.visit(fmt.Sprint("window?number=", apitest.First))
			b.sees("Digest")
			if got := b.export("Export alerts"); got != want.String() {
				t.Errorf("%d bytes were saved, want %d: %.200s", len(got), want.Len(), got)
			}
			b.until(fmt.Sprint(`performance.getEntriesByType("resource").some(r => r.name.includes("/names/")) === `, set.compact))
		})
	}
}
