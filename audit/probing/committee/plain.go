package committee

import (
	"math/bits"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
)

// Plain is what Quorvet is compared with: one poller that pings each line every second,
// and the Prometheus rule avg_over_time(probe_success[30s]) < 0.85. It leaves out the modems that never answer.
type Plain struct {
	Lines []access.Line
	Now   time.Duration
	lost  []uint32 // a bit for each of a line's latest probes
}

// Next runs for a window, and returns each line's verdict at its end.
func (p *Plain) Next() []Verdict {
	const memory, mostLost = 30, 4
	p.lost = append(p.lost, make([]uint32, len(p.Lines)-len(p.lost))...)
	verdicts := make([]Verdict, len(p.Lines))
	for i := range p.Lines {
		for second := time.Duration(0); second < Window; second += time.Second {
			p.lost[i] <<= 1
			if _, answered := p.Lines[i].Ping(p.Now + second); !answered {
				p.lost[i]++
			}
		}
		if !p.Lines[i].Mute && bits.OnesCount32(p.lost[i]&(1<<memory-1)) > mostLost {
			verdicts[i] = Alert
		}
	}
	p.Now += Window
	return verdicts
}
