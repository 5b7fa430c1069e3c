package collector

import (
	"math"
	"sync"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// reportWarmup says which lines of a coming epoch are not warm yet, so that the
// cluster moves none before its new collectors are. The caller holds the lock.
//
// It goes on until that epoch begins, since each answer brings news of the lines' faults.
func (c *Collector) reportWarmup(news *memory.News) {
	next := c.lineTable.assignment.Next
	if next == nil || len(c.readings) == 0 {
		return
	}
	last := &c.readings[len(c.readings)-1]
	if next.FirstWindow != 0 && last.window >= next.FirstWindow {
		return
	}
	values := last.values()
	var unready fdr.Report
	unfit, fed := false, sync.OnceValue(c.fedMetrics)
	for position, name := range next.Lines {
		line := c.lineTable.index[name]
		was, tested := last.lineTable.index[name] // The assignment may change in every window.
		ready, lacks := c.memory.Ready(line)
		switch sampled := len(c.detector.Survey(line)) > 0; {
		case c.detector.Cause(line) == wire.PowerLost: // It is off, and nothing can be learnt of it until it is back.
		case lacks != "" && !fed()[lacks]:
			unready.NoData = append(unready.NoData, uint32(position))
			if unfit = unfit || news.Well(line); sampled && c.now().Sub(c.running) > detect.WarmUp*c.config.Window {
				c.unfedWarning.Do(func() {
					c.logger.Warn("a change waits for a metric that other collectors test: start its poller here, or ignore it in the config", "metric", lacks, "line", name)
				})
			}
		case !c.config.LocalTest && c.memory.IgnoresAll(name): // Its region's config comes only with the move, and its anchors then judge it at once.
		case !ready && sampled:
			unready.Lines, unready.P = append(unready.Lines, uint32(position)), append(unready.P, 0)
		case (!tested || math.IsNaN(values[was])) && (!sampled || c.memory.Doubt(name).Reason == ""):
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

// fedMetrics returns the metrics of which any line has had a sample. The caller holds the lock.
func (c *Collector) fedMetrics() map[string]bool {
	fed := map[string]bool{}
	for line := range c.lineTable.lines {
		for _, s := range c.detector.Survey(line) {
			fed[anchor.KeyOf(s.Name).Metric] = true
		}
	}
	return fed
}
