package uplink

import "github.com/quorvet/quorvet/internal/wire"

// Rehearse sends a [wire.KindRehearsal] once, on every open link. It never blocks.
func (u *Uplink) Rehearse(report wire.Report) {
	frame := wire.Frame(wire.KindRehearsal, report.Encode())
	u.mu.Lock()
	defer u.mu.Unlock()
	for l := range u.links {
		l.send(frame)
	}
}
