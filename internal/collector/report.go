package collector

import (
	"maps"
	"math"
	"runtime"
	"time"

	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// reportsFolder, in the data folder, has the reports that the cluster may still need.
const reportsFolder = "reports"

func (c *Collector) report(window int64) {
	if report, due := c.test(window); due {
		c.send(report)
		runtime.Gosched() // With one thread, the report would wait for what follows.
		c.keepReasons()
	}
	c.stateLog.keepSoon()
	c.dropSamplesOnceSpooled()
}

// reportNoData reports on a window that is not tested, so that the cluster does not wait for it.
func (c *Collector) reportNoData(window int64) {
	c.mu.Lock()
	duty := c.dutyFor(window)
	c.mu.Unlock()
	if len(duty.Lines) == 0 {
		return
	}
	report := wire.Report{Epoch: duty.Epoch, Window: window}
	for position := range uint32(len(duty.Lines)) {
		report.NoData = append(report.NoData, position)
	}
	c.send(report)
}

func (c *Collector) send(report wire.Report) {
	report.Coarsen()
	if c.config.OnReport != nil {
		c.config.OnReport(report)
	}
	silences := c.probed(report.Window)
	silences.Dead = c.deadAmong(report.Places)
	c.uplink.SendSilences(report, silences)
}

// test closes a window and returns its report, unless the collector had no lines in it.
func (c *Collector) test(window int64) (_ wire.Report, due bool) {
	behind, sought, returning := c.lateness().all(), c.soughtAtClose(), c.relays.Returning()
	c.mu.Lock()
	defer c.mu.Unlock()
	began := time.Now()
	c.sampleLog.seal(window)
	values, news := c.detector.Seal(window), c.newsFor(window)
	values = c.memory.Withhold(window, values, c.lineTable.index, c.lineTable.cut(), news)
	values = c.repeatLateFaultsLocked(window, c.withholdBehind(values, behind), returning, news)
	if len(sought) > 0 {
		values = c.withholdHealthLocked(values, maps.Keys(sought))
	}
	values = c.withFindingsLocked(c.withholdShared(values))
	duty := c.dutyFor(window)
	off := c.offLines(values, behind)
	c.keep(window, duty, values, off)
	if len(duty.Lines) == 0 {
		c.stats = stats{reports: c.stats.reports}
		return wire.Report{}, false
	}
	findings := c.lineTable.findings(duty, values, off)
	findings.Places = c.listPlacesLocked(window, duty, values)
	c.stats = stats{
		reports: c.stats.reports + 1, testTime: time.Since(began),
		lines: len(duty.Lines), outliers: len(findings.Lines), noData: len(findings.NoData) - len(findings.Off),
	}
	return wire.Report{Epoch: duty.Epoch, Window: window, Report: findings}, true
}

// dutyFor returns the duty to report a window under. An assignment drops one as soon as the others have decided its last
// window, so a collector that is behind goes by the assignment of its last report. The caller holds the lock.
func (c *Collector) dutyFor(window int64) *wire.Duty {
	duty := c.lineTable.assignment.For(window)
	if window >= duty.FirstWindow || len(c.readings) == 0 {
		return duty
	}
	last := c.readings[len(c.readings)-1]
	if duty = last.lineTable.assignment.For(window); window >= duty.FirstWindow {
		return duty
	}
	return last.duty
}

// offLines returns the names of the lines that have lost their power. Samples that are behind may not have its return.
// The caller holds the lock.
func (c *Collector) offLines(values []float64, behind lags) (off map[string]bool) {
	for line, p := range values {
		if !math.IsNaN(p) || c.detector.Cause(line) != wire.PowerLost || behind[c.lineTable.lines[line]] > 0 {
			continue
		}
		if off == nil {
			off = map[string]bool{}
		}
		off[c.lineTable.lines[line]] = true
	}
	return off
}

// findings lists a duty's lines that are at or under its cut, have no verdict, or are off. values is by line table index.
func (r lineTable) findings(duty *wire.Duty, values []float64, off map[string]bool) (found fdr.Report) {
	for position, name := range duty.Lines {
		value := math.NaN()
		if duty == &r.assignment.Duty {
			value = values[position]
		} else if line, tested := r.index[name]; tested {
			value = values[line]
		}
		switch {
		case math.IsNaN(value), r.displaced[name] && !memory.ClearFault(value):
			found.NoData = append(found.NoData, uint32(position))
			if off[name] {
				found.Off = append(found.Off, uint32(position))
			}
		case value <= duty.Cut:
			p, _ := fdr.ParseP(value) // The test gives nothing under 0.
			found.Lines, found.P = append(found.Lines, uint32(position)), append(found.P, p)
		}
	}
	return found
}
