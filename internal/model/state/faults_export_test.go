package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/must"
)

type countingTx struct {
	raftlog.Tx
	written int
}

func (t *countingTx) Set(key, value []byte) { t.written += len(key) + len(value) }
func (t *countingTx) Delete(key []byte)     { t.written += len(key) }

// Observer returns a function that takes a record into some active faults, and says how many bytes that wrote.
func Observer(epoch *placement.Epoch) func(*wire.Record) int {
	head := &Head{Setup: Setup{Schedule: wire.Schedule{Window: 10 * time.Second}}, Current: &ActiveEpoch{Epoch: epoch}, Faults: new(ActiveFaults)}
	return func(record *wire.Record) int {
		tx := new(countingTx)
		ascending := slices.Compact(slices.SortedFunc(slices.Values(record.Alerts), func(a, b wire.Alert) int { return cmp.Compare(a.Line, b.Line) }))
		alerts, _, err := wire.CutAlertList(wire.AppendAlerts(nil, ascending), epoch.Inventory.Len())
		must.Do(err)
		must.Do((&change{tx: tx, head: head}).observe(&PackedRecord{*record, alerts}))
		return tx.written
	}
}

// Published returns the head that a store would publish for a setup.
func Published(setup Setup) *Head {
	s := NewStore(nil)
	s.head.Setup = setup
	s.Publish()
	return s.Head()
}
