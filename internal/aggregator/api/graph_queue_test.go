package api

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
)

func TestAFloodOfGraphsIsSoonRefusedAndDelaysNoOtherReader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		queue, began := newGraphQueue(), time.Now()
		var flood sync.WaitGroup
		var served atomic.Int32
		for range 200 {
			flood.Go(func() {
				if queue.admits(t.Context(), principal.Identity{Role: principal.Reader, Name: "script"}) {
					served.Add(1)
				}
			})
		}
		synctest.Wait()
		if !queue.admits(t.Context(), principal.Identity{Role: principal.Reader, Name: "console"}) || time.Since(began) > time.Second {
			t.Errorf("another reader was refused, or waited too long: %v", time.Since(began))
		}
		if flood.Wait(); time.Since(began) > graphPatience || served.Load() < 20 || served.Load() > 25 {
			t.Errorf("%d of the flood were served, and the last had its answer after %v", served.Load(), time.Since(began))
		}
	})
}
