package ingest

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A large fleet never stops fetching, so its frames stay. Each may be of another window, whose active faults take 2 bytes a line.
func TestAKeptAssignmentLetsGoOfTheStateThatItWasMadeFrom(t *testing.T) {
	replica := statetest.New(t, wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(300, 9, 3, placement.Key{})), window)
	kept, head := new(assignments), new(*replica.Head())
	madeFrom := weak.Make(head)
	must.Get(kept.frame(caller{head: head}))
	// A collection may take a stale word on another goroutine's stack for a pointer.
	for tries := 0; madeFrom.Value() != nil; tries++ {
		if runtime.GC(); tries == 10 {
			t.Fatal("the state is still in memory")
		}
	}
	runtime.KeepAlive(kept)
}
