package ingest

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestCollectorsThatDoNotReadHoldUpNoOthersStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := New(Config{Head: func() *state.Head { return new(state.Head) }, Now: time.Now})
		var last net.Conn
		for range 50 {
			ours, theirs := net.Pipe()
			defer theirs.Close()
			in.statuses.owe(&link{Server: in, conn: ours})
			last = theirs
		}
		began := time.Now()
		if kind, _, err := wire.ReadFrame(last, 100); err != nil || kind != wire.KindStatus || time.Since(began) > wire.StatusDelay+statusBatch {
			t.Errorf("a frame of kind %d after %v: %v", kind, time.Since(began), err)
		}
	})
}
