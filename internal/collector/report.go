package collector

import (
	"time"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/wire"
)

func (c *Collector) report(window int64) {
	report, due := c.test(window)
	if !due {
		return
	}
	if c.config.OnReport != nil {
		c.config.OnReport(report)
	}
	c.uplink.Send(report)
}

// test closes a window and returns its report, unless the collector had no lines in it.
func (c *Collector) test(window int64) (_ wire.Report, due bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	began := time.Now()
	if c.config.Poll != nil {
		c.config.Poll(window, c.roster.lines, c.detector)
	}
	values := c.detector.Close(window)
	c.rehearse(window, values)
	duty := c.roster.assignment.For(window)
	if len(duty.Lines) == 0 || window < duty.FirstWindow {
		c.stats = stats{reports: c.stats.reports}
		return wire.Report{}, false
	}
	findings := c.roster.findings(duty, values)
	c.stats = stats{
		reports: c.stats.reports + 1, testTime: time.Since(began),
		lines: len(duty.Lines), outliers: len(findings.Lines), noData: len(findings.NoData),
	}
	return wire.Report{Epoch: duty.Epoch, Window: window, Report: findings}, true
}

// findings lists a duty's lines that are at or under its cut, or have no verdict. values is by roster index.
func (r roster) findings(duty *wire.Duty, values []float64) (found evidence.Report) {
	for position, name := range duty.Lines {
		line := position
		if duty != &r.assignment.Duty {
			line = r.index[name]
		}
		switch p, err := evidence.ParseP(values[line]); {
		case err != nil: // NaN stands for no verdict.
			found.NoData = append(found.NoData, uint32(position))
		case values[line] <= duty.Cut:
			found.Lines, found.P = append(found.Lines, uint32(position)), append(found.P, p)
		}
	}
	return found
}
