package ingest

import (
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A tipper is a collector's link, with the seat and the tips that have come on it.
type tipper struct {
	net.Conn
	mu     sync.Mutex
	seat   wire.Seat
	frames [][]wire.Tip
}

func (l *tipper) read() {
	for {
		kind, body, err := wire.ReadFrame(l, 1<<20)
		if err != nil {
			return
		}
		l.mu.Lock()
		switch kind {
		case wire.KindSeat:
			l.seat = must.Get(wire.DecodeSeat(body))
		case wire.KindTips:
			l.frames = append(l.frames, must.Get(wire.DecodeTips(body, 1<<20)).Tips)
		}
		l.mu.Unlock()
	}
}

func TestTipsReachOnlyTheSendersCommitteeUnderItsTrueSeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, _ := bare(t)
		epoch := in.Head().Current
		var links []*tipper
		for _, id := range slices.Concat(epoch.Committees[0].Members, epoch.Committees[1].Members) {
			near, far := net.Pipe()
			link := &tipper{Conn: near}
			go in.ServeLink(far, principal.Identity{Role: principal.Collector, Name: epoch.Collectors[id].Name})
			go link.read()
			must.Get(link.Write(wire.Frame(wire.KindFetch, nil)))
			links = append(links, link)
		}
		tip := func(epoch uint64, tips ...wire.Tip) {
			must.Get(links[2].Write(wire.Tips{Epoch: epoch, Tips: tips}.Frame(wire.KindTip)))
			synctest.Wait()
		}
		synctest.Wait()
		tip(epoch.Number+1, wire.Tip{Position: 1})
		tip(epoch.Number, wire.Tip{Seat: 1, Position: 7})
		for range 5 {
			tip(epoch.Number, make([]wire.Tip, wire.MaxTips/2)...)
		}
		time.Sleep(time.Minute)
		for i, link := range links {
			link.Close()
			link.mu.Lock()
			if link.seat != (wire.Seat{Epoch: epoch.Number, Seat: i % 3, Seats: 3}) {
				t.Errorf("collector %d was told %+v", i, link.seat)
			}
			if got := link.frames; i >= 3 && got != nil ||
				i < 3 && (len(got) != 2 || !slices.Equal(got[0], []wire.Tip{{Seat: 2, Position: 7}}) || len(got[1]) != wire.MaxTips) {
				t.Errorf("collector %d got %v", i, got)
			}
			link.mu.Unlock()
		}
		time.Sleep(time.Minute)
	})
}
