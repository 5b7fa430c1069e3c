package collector

import (
	"slices"

	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/collector/relayed"
)

// A committee's members come back to a relay one by one, perhaps on both sides of a close. A fault that is already over
// in their backlog would then count in one window for some and in the next for others, and have a majority in neither.
// So the first to find it repeat it until the last have too, unless the cluster has alerted.

type backloggedFault struct {
	p float64
	// through is the last window in which it is repeated.
	through int64
}

// repeatBacklogsLocked returns a window's values with those faults. returning has the lines whose backlogs it may have tested.
func (c *Collector) repeatBacklogsLocked(window int64, values []float64, returning []map[string]bool, news *memory.News) []float64 {
	faults, found := c.relays.backlogged, values
	if len(faults) > 0 {
		values = slices.Clone(values)
	}
	for name, fault := range faults {
		line, tested := c.lineTable.index[name]
		switch {
		case !tested, window > fault.through, news.Told && news.Faulty.Has(uint32(line)):
			delete(faults, name)
		case !memory.ClearFault(found[line]) && c.detector.Cause(line) == "":
			values[line] = fault.p
		}
	}
	through := window + int64((relayed.ReturnsWithin+c.config.Window-1)/c.config.Window)
	for _, lines := range returning {
		for name := range lines {
			if line, tested := c.lineTable.index[name]; tested && memory.ClearFault(found[line]) && !news.Faulty.Has(uint32(line)) {
				faults[name] = backloggedFault{found[line], through}
			}
		}
	}
	return values
}
