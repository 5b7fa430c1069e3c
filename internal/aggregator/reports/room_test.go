package reports

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Twenty reports come in order, from a minute ago, with windows of a second.
func TestOnlyASlowRunOfOverdueReportsIsGaining(t *testing.T) {
	for apart, want := range map[time.Duration]bool{10 * time.Millisecond: false, 400 * time.Millisecond: true, time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			schedule := wire.Schedule{Window: time.Second}
			first := schedule.At(time.Now()) - 60
			replica := statetest.New(t, schedule, must.Get(placement.Synthetic(10, 3, 3, placement.Key{})), first)
			store := New(replica.Head, time.Now)
			for window := first; window < first+20; window++ {
				if time.Sleep(apart); store.Take(0, Key{Window: window, Epoch: 1}, wire.AppendFindings(nil, new(fdr.Report))) != nil {
					t.Fatal("a report was refused")
				}
			}
			if got := len(store.Gaining(replica.Head().Current)) > 0; got != want {
				t.Errorf("%v apart: gaining is %v", apart, got)
			}
			if time.Sleep(wire.LinkTimeout); len(store.Gaining(replica.Head().Current)) > 0 {
				t.Errorf("%v apart: it is still gaining long after its last report", apart)
			}
		})
	}
}
