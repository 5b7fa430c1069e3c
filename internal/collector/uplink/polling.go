package uplink

import (
	"encoding/binary"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// SetPolling tells the aggregators, now and on each new link, how many windows
// pass between the collector's polls. It never blocks.
func (u *Uplink) SetPolling(windows int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if max(windows, 1) == max(u.polling, 1) {
		return
	}
	u.polling = windows
	for l := range u.links {
		l.send(u.pollingPing())
	}
}

func (u *Uplink) pollingPing() []byte {
	flags := byte(wire.AnswersPulls | wire.ToleratesLag | wire.Deposits)
	if u.config.WarmsUp {
		flags |= wire.WarmsUp
	}
	if u.about != nil {
		flags |= wire.Describes
	}
	body := append(binary.AppendUvarint(nil, uint64(u.polling)), flags)
	return wire.Frame(wire.KindPing, body)
}
