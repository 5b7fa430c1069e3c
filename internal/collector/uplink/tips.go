package uplink

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// mostHeard bounds the frames of tips that wait for a prober, which a collector may not have.
const mostHeard = 8

// tipping is what a prober needs of the cluster: the collector's seats, and tips both ways. A tip that cannot be sent is dropped.
type tipping struct {
	mu      sync.Mutex
	seats   map[uint64]wire.Seat // by epoch
	heard   []wire.Tips
	unsent  wire.Tips
	resting bool // a frame has left within wire.TipsEvery
}

// Seat returns the collector's seat in an epoch of its assignment. Seats is 0 if it has none.
func (u *Uplink) Seat(epoch uint64) wire.Seat {
	u.tipping.mu.Lock()
	defer u.tipping.mu.Unlock()
	return u.tipping.seats[epoch]
}

// Tips returns those that have come since the last call.
func (u *Uplink) Tips() (heard []wire.Tips) {
	t := &u.tipping
	t.mu.Lock()
	defer t.mu.Unlock()
	heard, t.heard = t.heard, nil
	return heard
}

// Tip asks the committee to probe the line at a position. It never blocks.
func (u *Uplink) Tip(epoch uint64, position uint32) {
	t := &u.tipping
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.unsent.Epoch != epoch {
		t.unsent = wire.Tips{Epoch: epoch}
	}
	if tip := (wire.Tip{Position: position}); len(t.unsent.Tips) < wire.MaxTips && !slices.Contains(t.unsent.Tips, tip) {
		t.unsent.Tips = append(t.unsent.Tips, tip)
	}
	if !t.resting {
		t.resting = true
		go u.sendTips()
	}
}

func (u *Uplink) sendTips() {
	t := &u.tipping
	t.mu.Lock()
	tips := t.unsent
	t.unsent.Tips, t.resting = nil, len(tips.Tips) > 0
	t.mu.Unlock()
	if len(tips.Tips) == 0 {
		return
	}
	time.AfterFunc(wire.TipsEvery, u.sendTips)
	u.mu.Lock()
	defer u.mu.Unlock()
	for l := range u.links {
		l.enqueue(tips.Frame(wire.KindTip))
		return
	}
}

func (t *tipping) onTips(body []byte) error {
	tips, err := wire.DecodeTips(body, wire.MaxTips*fdr.MaxPerLine)
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil && len(t.heard) < mostHeard {
		t.heard = append(t.heard, tips)
	}
	return err
}

func (u *Uplink) onSeat(body []byte) error {
	seat, err := wire.DecodeSeat(body)
	if err != nil {
		return err
	}
	t := &u.tipping
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.seats == nil {
		t.seats = map[uint64]wire.Seat{}
	}
	if held := u.Assignment(); held != nil {
		maps.DeleteFunc(t.seats, func(epoch uint64, _ wire.Seat) bool { return epoch+1 < min(held.Epoch, seat.Epoch) })
	}
	t.seats[seat.Epoch] = seat
	return nil
}
