package ingest

import (
	"io"
	"math"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestACollectorSaysHowOftenItPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, who := bare(t)
		in.Reports = reports.New(in.Head, func() time.Time { return in.Head().Schedule.Close(window) })
		var said []int
		in.Polling = func(_ uint32, windows int) { said = append(said, windows) }
		near, far := net.Pipe()
		go io.Copy(io.Discard, near) //nolint:errcheck // It ends by Close.
		go in.ServeLink(far, who)
		for _, body := range [][]byte{{30}, nil, {0x80}, {0xff, 0xff, 0xff, 0xff, 0x7f}} {
			must.Get(near.Write(wire.Frame(wire.KindPing, body)))
		}
		near.Close()
		time.Sleep(time.Minute)
		synctest.Wait()

		c, _ := in.recognise(who)
		for _, more := range []string{`,"poll_windows":6`, `,"poll_windows":-1`, ``} {
			_, _ = in.takeJSON(c, []byte(`{"epoch":1,"window":5000`+more+`}`))
		}
		if want := []int{0, 30, math.MaxUint16, 6, 0}; !slices.Equal(said, want) {
			t.Errorf("it said %v, want %v", said, want)
		}
	})
}
