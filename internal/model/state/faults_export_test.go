package state

import (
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
		alerts, _, err := wire.CutAlertList(wire.AppendAlerts(nil, record.Alerts), epoch.Inventory.Len())
		must.Do(err)
		must.Do((&change{tx: tx, head: head}).observe(&PackedRecord{*record, alerts}))
		return tx.written
	}
}
