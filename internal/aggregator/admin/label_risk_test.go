package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnUpgradeShowsReadersNoColumnThatWasPrivate(t *testing.T) {
	t.Parallel()
	for level, asks := range map[int]bool{1: true, 6: true, 7: false, state.KnownCommandLevel: false} {
		d := newDesk(t, 14, 7)
		members := slices.Clone(d.store.Head().Aggregators)
		for i := range members {
			members[i].Level = level
		}
		must.Get(d.Submit(t.Context(), &state.SetAggregators{Aggregators: members}))
		rows := d.addressed()
		apply := func(columns, values string, accept bool) error {
			file := fmt.Appendf(nil, "line,address,%s\n", columns)
			for _, row := range rows {
				file = fmt.Appendf(file, "%s,%s,%s\n", row.Line, *row.Address, values)
			}
			return d.change(client.ChangeRequest{Lines: file, AcceptRisks: accept})
		}
		err := apply("Customer", "Acme", false)
		if shown := len(d.store.Head().Facts.LabelNames()) > 0; shown == asks || strings.Contains(fmt.Sprint(err), "customer") != asks {
			t.Errorf("from level %d, the column is shown: %v, and the error is %v", level, shown, err)
		}
		must.Do(apply("Customer", "Bolt", true))
		must.Do(apply("Customer", "Core", false))
		if err := apply("Customer,phone", "Core,555", false); (err != nil) != asks {
			t.Errorf("from level %d, a second column gave the error %v", level, err)
		}
	}
}
