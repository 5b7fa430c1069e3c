package uplink

import "github.com/quorvet/quorvet/internal/model/wire"

// SendWarmupReport sends a [wire.KindWarmupReport] once, on every open link. It never blocks.
func (u *Uplink) SendWarmupReport(report wire.Report) {
	frame := wire.Frame(wire.KindWarmupReport, report.Encode())
	u.mu.Lock()
	defer u.mu.Unlock()
	for l := range u.links {
		l.send(frame)
	}
}
