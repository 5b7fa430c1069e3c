package ingest

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestACollectorThatStopsReadingWhileAwayKeepsNoOtherOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, who := bare(t)
		var away atomic.Bool
		in.Ready = func() bool { return !away.Load() }
		near, far := net.Pipe()
		go in.ServeLink(far, who)
		go func() {
			for kind, err := wire.KindStatus, error(nil); err == nil && kind != wire.KindRefusal; {
				kind, _, err = wire.ReadFrame(near, 1<<20)
			}
		}()
		synctest.Wait()
		away.Store(true)
		in.SendAway()
		time.Sleep(time.Second)
		away.Store(false)
		time.Sleep(time.Second)
		if !in.TakesNewLinks() {
			t.Error("new links still wait a second after the outage")
		}
		must.Do(near.Close())
		time.Sleep(time.Hour)
	})
}
