package ingest

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A collector that returns sends its live report before the ping which says whether it answers pulls.
func TestOnlyACollectorThatSendsOldestFirstMayDropWhatAnAddendumAwaits(t *testing.T) {
	for name, c := range map[string]struct {
		ping  []byte
		drops bool
	}{"it has yet to say": {}, "it answers pulls": {ping: []byte{1, wire.AnswersPulls}}, "it does not": {[]byte{1}, true}} {
		synctest.Test(t, func(t *testing.T) {
			in, who := bare(t)
			head := *in.Head()
			head.Last, head.Passed, head.Missed = window+1, window+1, []state.MissedWindow{{Window: window, Addendum: true}}
			in.Head, in.Now = func() *state.Head { return &head }, func() time.Time { return head.Schedule.Close(window + 2) }
			in.Reports = reports.New(in.Head, in.Now)
			near, far := net.Pipe()
			go in.ServeLink(far, who)
			go func() {
				must.Get(near.Write(wire.Frame(wire.KindReport, (&wire.Report{Epoch: 1, Window: window + 2}).Encode())))
				must.Get(near.Write(wire.Frame(wire.KindPing, c.ping)))
				time.Sleep(2 * wire.StatusDelay)
				near.Close()
			}()
			if decided := lastStatus(near).Decided; decided >= window != c.drops {
				t.Errorf("%s: it may drop its reports up to %d", name, decided-window)
			}
			time.Sleep(time.Hour)
		})
	}
}

func lastStatus(frames io.Reader) (status wire.Status) {
	for {
		kind, body, err := wire.ReadFrame(frames, 1<<20)
		if err != nil {
			return status
		} else if kind == wire.KindStatus {
			status = must.Get(wire.DecodeStatus(body))
		}
	}
}
