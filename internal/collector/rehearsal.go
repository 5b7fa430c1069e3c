package collector

import (
	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/wire"
)

// rehearse says which lines of a coming epoch have no verdict yet, so that the
// cluster moves none before its new collectors are warm. values is by roster index.
func (c *Collector) rehearse(window int64, values []float64) {
	if next := c.roster.assignment.Next; next != nil && next.FirstWindow == 0 {
		cold := c.roster.findings(next, values).NoData
		c.uplink.Rehearse(wire.Report{Epoch: next.Epoch, Window: window, Report: evidence.Report{NoData: cold}})
	}
}
