package ingest

import (
	"net/http"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// seatFrames tells the caller its seat in each of its duties. That is kept out of the assignment, which a whole committee shares.
func (c caller) seatFrames() (frames []byte) {
	for _, active := range []*state.ActiveEpoch{c.head.Current, c.head.Next} {
		if active == nil {
			continue
		}
		if committee, seat, seated := active.Seat(c.id); seated {
			frames = append(frames, wire.Seat{Epoch: active.Revision(committee), Seat: seat, Seats: len(active.Committees[committee].Members)}.Frame()...)
		}
	}
	return frames
}

// tipRelay passes tips on to their senders' committees. A committee gets its first at once, and then at most a frame in wire.TipsEvery.
// Nothing here is stored or judged: the members decide what a tip is worth.
type tipRelay struct {
	mu sync.Mutex
	// waiting has an entry for each committee that was sent a frame within wire.TipsEvery.
	waiting map[tipped]*tipBatch
}

type tipped struct {
	epoch     uint64
	committee int
}

type tipBatch struct {
	tips   []wire.Tip
	bySeat map[int]int
}

// takeTips relays a collector's tips. Those on an epoch in which it has no seat are dropped.
func (l *link) takeTips(c caller, body []byte) error {
	sent, err := wire.DecodeTips(body, wire.MaxTips)
	if err != nil {
		return wire.Refuse(0, http.StatusBadRequest, "%v", err)
	}
	for active := range c.head.Epochs {
		if committee, seat, seated := active.Seat(c.id); seated && active.Revision(committee) == sent.Epoch {
			l.relayTips(tipped{sent.Epoch, committee}, active.Committees[committee].Members, seat, sent.Tips)
			break
		}
	}
	return nil
}

func (in *Server) relayTips(to tipped, members []uint32, seat int, tips []wire.Tip) {
	r := &in.tips
	r.mu.Lock()
	defer r.mu.Unlock()
	batch, resting := r.waiting[to]
	if !resting {
		if batch = (&tipBatch{bySeat: map[int]int{}}); r.waiting == nil {
			r.waiting = map[tipped]*tipBatch{}
		}
		r.waiting[to] = batch
		go in.passTips(to, members)
	}
	for _, tip := range tips[:min(len(tips), wire.MaxTips-batch.bySeat[seat])] {
		batch.tips = append(batch.tips, wire.Tip{Seat: uint32(seat), Position: tip.Position})
		batch.bySeat[seat]++
	}
}

// passTips sends a committee its tips until there are no more.
func (in *Server) passTips(to tipped, members []uint32) {
	for r := &in.tips; ; time.Sleep(wire.TipsEvery) {
		r.mu.Lock()
		batch := r.waiting[to]
		tips := batch.tips
		batch.tips = nil
		if clear(batch.bySeat); len(tips) == 0 {
			delete(r.waiting, to)
		}
		r.mu.Unlock()
		if len(tips) == 0 {
			return
		}
		frame := wire.Tips{Epoch: to.epoch, Tips: tips}.Frame(wire.KindTips)
		for _, l := range in.directory.find(members) {
			// A member that does not read gets no more, so it holds up nobody.
			if l.tipping.CompareAndSwap(false, true) {
				go func() {
					l.send(frame)
					l.tipping.Store(false)
				}()
			}
		}
	}
}
