package ledger

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/ledger/core"
)

func TestAnEchoIsOverdueUntilItIsRead(t *testing.T) {
	e, err := newEcho(nil)
	check(t, err)
	sent := time.Now()
	later := sent.Add(core.HeartbeatInterval)
	if e.overdue(sent) || e.overdue(later.Add(-1)) || !e.overdue(later) {
		t.Fatal("an unread byte is not overdue from one heartbeat on")
	}
	e.close()
	if e.listen(); e.overdue(later) {
		t.Fatal("a byte that was read is overdue")
	}
}
