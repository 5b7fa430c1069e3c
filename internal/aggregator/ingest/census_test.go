package ingest

import (
	"net"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnEarlierReleaseIsListedAndIsSentNoNewFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, who := bare(t)
		near, far := net.Pipe()
		defer near.Close()
		go in.ServeLink(far, who)
		_, _, _ = wire.ReadFrame(near, 1<<10)
		must.Get(near.Write(wire.Frame(wire.KindPing, []byte{1, wire.WarmsUp})))
		if kind, _, err := wire.ReadFrame(near, 1<<10); kind != wire.KindStatus {
			t.Errorf("a ping is answered with kind %d: %v", kind, err)
		}
		if said := in.Census.Page().Abouts; len(said) != 1 || said[0] != earlierRelease {
			t.Errorf("it is listed as %+v", said)
		}
	})
}
