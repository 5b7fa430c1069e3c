package collector

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// The members of a committee get late samples at different times: their feeds lag unevenly, or they come back to a poller or a relay one by one.
// A short fault would then count in one window for some and in a later one for others, and have a majority in neither.
// So the first to find it repeat it until the cluster has alerted, or no other member can still get its samples.

// lagSpread is how many times later than this member another is taken to be, at most. A repeat adds up with any trouble that another member
// has on its own path meanwhile, so a feed that is only a little late must not earn a whole minute of them.
const lagSpread = 6

// A lateFault is a clear fault that other members may have yet to find.
type lateFault struct {
	p float64
	// It is repeated once the cluster has decided one window without it, and through another.
	onceDecided, through int64
}

// repeatLateFaultsLocked returns a window's values with those faults. returning has the lines whose relays' backlogs it may have tested.
func (c *Collector) repeatLateFaultsLocked(window int64, values []float64, returning []map[string]bool, news *memory.News) []float64 {
	found := values
	if len(c.lateFaults) > 0 {
		values = slices.Clone(values)
	}
	for name, fault := range c.lateFaults {
		line, tested := c.lineTable.index[name]
		switch {
		case fault.onceDecided != 0 && c.inOutage(window, news), !tested, window > fault.through, news.Told && news.Faulty.Has(uint32(line)):
			delete(c.lateFaults, name)
		case news.Window >= fault.onceDecided && !memory.ClearFault(found[line]) && c.detector.Cause(line) == "":
			values[line] = fault.p
		}
	}
	for line, p := range found {
		if memory.ClearFault(p) && !news.Faulty.Has(uint32(line)) {
			c.noteLateFaultLocked(window, line, p, returning, news)
		}
	}
	return values
}

// noteLateFaultLocked takes a clear fault that the cluster does not know of.
func (c *Collector) noteLateFaultLocked(window int64, line int, p float64, returning []map[string]bool, news *memory.News) {
	name := c.lineTable.lines[line]
	fault, known := c.lateFaults[name]
	switch {
	case slices.ContainsFunc(returning, func(lines map[string]bool) bool { return lines[name] }):
		// The others are back within seconds, which leaves no time to hear from the cluster.
		fault.onceDecided, fault.through = 0, max(fault.through, window+c.windowsIn(relayed.ReturnsWithin))
	case !known:
		fault.onceDecided = window
	}
	if late := c.detector.FoundLate(line); news.Told && late > 0 && !c.inOutage(window, news) {
		fault.through = max(fault.through, window+c.windowsIn(min(lagSpread*late, detect.MaxDelay)))
	}
	if fault.through <= window {
		return
	}
	if c.lateFaults == nil {
		c.lateFaults = map[string]lateFault{}
	}
	fault.p = p
	c.lateFaults[name] = fault
}

// inOutage reports whether the cluster's news has fallen behind. A fault's window is then decided afterwards, by a late alert that may be over
// before any news tells of it. So the next news cannot show that the fault was missed.
func (c *Collector) inOutage(window int64, news *memory.News) bool {
	const decidedWithin = 2
	return window-news.Window > decidedWithin+c.windowsIn(wire.StatusDelay)
}

// windowsIn rounds up.
func (c *Collector) windowsIn(d time.Duration) int64 {
	return int64((d + c.config.Window - 1) / c.config.Window)
}
