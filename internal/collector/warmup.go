package collector

import (
	"math"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// longestPoll is, in windows, the longest polling interval of a metric that a
// move waits for. It is warm within the time that the cluster allows for learning.
const longestPoll = 90

// reportWarmup says which lines of a coming epoch are not warm yet, so that the
// cluster moves none before its new collectors are. The caller holds the lock.
//
// One warm metric gives a line verdicts, but a fault that another metric shows
// would become its baseline, so the line is learning until both are warm.
//
// It goes on until that epoch begins, since each answer brings news of the lines' faults.
func (c *Collector) reportWarmup() {
	next := c.lineTable.assignment.Next
	if next == nil || len(c.readings) == 0 {
		return
	}
	last := &c.readings[len(c.readings)-1]
	if last.lineTable.assignment != c.lineTable.assignment || next.FirstWindow != 0 && last.window >= next.FirstWindow {
		return
	}
	values := last.values()
	var unready fdr.Report
	news, unfit := c.news(), false
	for position, name := range next.Lines {
		line, d := c.lineTable.index[name], c.doubts[name]
		unfed, comparing := c.lacks(name)
		switch {
		case d != nil && d.stage != learning && d.p > 0: // It is faulty and has samples. Waiting would not show it healthy.
		case unfed != "":
			unready.NoData = append(unready.NoData, uint32(position))
			unfit = unfit || news.recovered(line)
			if c.comparisons[name].windows > detect.WarmUp {
				c.unfedWarning.Do(func() {
					c.logger.Warn("a change waits for a metric that other collectors test: start its poller here, or ignore it in the config", "metric", unfed, "line", name)
				})
			}
		case comparing || c.detector.Learning(line, longestPoll):
			unready.Lines, unready.P = append(unready.Lines, uint32(position)), append(unready.P, 0)
		case math.IsNaN(values[line]) && !c.disputes.withholds(name):
			unready.NoData = append(unready.NoData, uint32(position))
		}
	}
	// A seat waits only if over a tenth of its lines are unready. A missing poller must hold it back, however few it serves.
	if unfit && len(c.lineTable.assignment.Lines) == 0 {
		unready = fdr.Report{}
		for position := range next.Lines {
			unready.NoData = append(unready.NoData, uint32(position))
		}
	}
	c.uplink.SendWarmupReport(wire.Report{Epoch: next.Epoch, Window: last.window, Report: unready})
}
