package collector

import (
	"math"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/wire"
)

// longestPoll is, in windows, the longest polling interval of a metric that a
// move waits for. It is warm within the four warm-ups that the cluster allows.
const longestPoll = 7

// rehearse says which lines of a coming epoch are not warm yet, so that the
// cluster moves none before its new collectors are. The caller holds the lock.
//
// One warm metric gives a line verdicts, but a fault that another metric shows
// would become its baseline, so the line counts as cold until both are warm.
func (c *Collector) rehearse() {
	next := c.roster.assignment.Next
	if next == nil || next.FirstWindow != 0 || len(c.readings) == 0 {
		return
	}
	last := &c.readings[len(c.readings)-1]
	if last.roster.assignment != c.roster.assignment {
		return
	}
	values := last.values()
	var cold []uint32
	for position, name := range next.Lines {
		line, doubted := c.roster.index[name], !c.doubts[name].vouches() // Waiting would not end a doubt.
		if math.IsNaN(values[line]) && !doubted || c.detector.Learning(line, longestPoll) {
			cold = append(cold, uint32(position))
		}
	}
	c.uplink.Rehearse(wire.Report{Epoch: next.Epoch, Window: last.window, Report: evidence.Report{NoData: cold}})
}
