package collector

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A run that stops has confirmed samples of windows that it never reports. The next run owes those windows their reports, however short the stop was.
// To count the samples in its own first window would split a fault between the members of a committee, which return at different times.

// loggedWindows returns the paths of the last run's files of samples, by window.
func (l *sampleLog) loggedWindows() map[int64][]string {
	paths := map[int64][]string{}
	if l == nil {
		return paths
	}
	for _, dir := range []string{l.firstFormatDir(), l.dir} {
		entries, _ := os.ReadDir(dir) // A clean stop leaves no folder.
		for _, entry := range entries {
			number, _, _ := strings.Cut(entry.Name(), "-")
			window, _ := strconv.ParseInt(number, 10, 64) // A file of names has no samples, nor has a stray one.
			paths[window] = append(paths[window], filepath.Join(dir, entry.Name()))
		}
	}
	return paths
}

// openFirstLocked begins the run at a window, and returns the reports that it owes on earlier ones.
func (c *Collector) openFirstLocked(first int64) (owed []wire.Report) {
	schedule := c.lineTable.assignment.Schedule()
	logged := c.sampleLog.loggedWindows()
	windows := c.detector.Waiting()
	for window := range logged {
		windows = append(windows, window)
	}
	slices.Sort(windows)
	windows = slices.DeleteFunc(slices.Compact(windows), func(window int64) bool { return window <= 0 || window >= first })
	c.sampleLog.seal(first - 1)
	for i, window := range append(windows, first) {
		c.detector.Open(window, schedule.Lag)
		if i == 0 {
			c.restoreStates()
		}
		if window == first {
			break
		}
		for _, path := range logged[window] {
			readSamples(path, c.observeLoggedLocked)
		}
		if report, found := c.outliersLocked(window); found {
			owed = append(owed, report)
		}
	}
	return owed
}

func (c *Collector) observeLoggedLocked(samples []feed.Sample) {
	samples = c.takeFindingsLocked(samples, false)
	c.route(samples)
	for i := range samples {
		c.observe(&samples[i], samples[i].Time, c.uptime())
	}
}

// outliersLocked closes a window of which the collector saw only a part. So it passes no line.
func (c *Collector) outliersLocked(window int64) (_ wire.Report, found bool) {
	news := c.newsFor(window)
	values := c.memory.Withhold(window, c.detector.Seal(window), c.lineTable.index, c.lineTable.cut(), news)
	values = slices.Clone(c.withFindingsLocked(values))
	cut := c.lineTable.cut()
	for line, p := range values {
		if p > cut {
			values[line] = math.NaN()
		}
	}
	duty := c.dutyFor(window)
	findings := c.lineTable.findings(duty, values, nil)
	if len(findings.Lines) == 0 {
		return wire.Report{}, false
	}
	c.keep(window, duty, values, nil)
	return wire.Report{Epoch: duty.Epoch, Window: window, Report: findings}, true
}

// sendOwed lets the uplink answer questions about past windows again.
func (c *Collector) sendOwed(reports []wire.Report) {
	for _, report := range reports {
		if c.config.OnReport != nil {
			c.config.OnReport(report)
		}
		c.uplink.SendOwed(report, c.probed(report.Window))
	}
	c.uplink.OwesNothing()
	c.dropSamplesOnceSpooled()
}

// dropSamplesOnceSpooled follows the reports of all sealed windows. Until those are on the disk, only the samples could bring their faults through a crash.
func (c *Collector) dropSamplesOnceSpooled() {
	if c.sampleLog != nil {
		sealed := c.sampleLog.lastSealed()
		c.uplink.AfterSpool(func() { c.sampleLog.drop(sealed) })
	}
}
