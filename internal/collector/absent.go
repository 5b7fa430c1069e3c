package collector

import (
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A faulty line may leave this collector and come back to a cluster that knows nothing of its fault,
// as after a restore from before the line was added. So the collector keeps what it would have handed over.

// absenceLife is for how long. The cluster remembers acceptances for as long, and one of those ends it sooner.
const absenceLife = 7 * 24 * time.Hour

// absences holds the lines that left while they were faulty, by name. The collector's lock guards it.
type absences map[string]absence

type absence struct {
	Since    time.Time     `json:"since"`
	Expected wire.Expected `json:"expected"`
}

// noteAbsences comes before the detector loses the lines that a new table lacks. The caller holds the lock.
func (c *Collector) noteAbsences(next lineTable) {
	now := c.now()
	maps.DeleteFunc(c.absent, func(_ string, a absence) bool { return now.Sub(a.Since) > absenceLife })
	for line, name := range c.detector.Lines() {
		if _, stays := next.index[name]; stays {
			continue
		}
		d := c.doubts[name]
		alerting := slices.ContainsFunc(c.detector.Baselines(line), func(l detect.Baseline) bool { return l.Alerting })
		if alerting || len(c.detector.Failing(line)) > 0 || d != nil && d.stage != learning || c.rechecks.holds(name) {
			expected := c.known(line, false)
			if d != nil && d.stage == unsure {
				expected = wire.Expected{}
			}
			c.absent[name] = absence{now, expected}
		}
	}
}

// resumeAbsent tests the lines that have come back against what was expected of them. The caller holds the lock.
func (c *Collector) resumeAbsent() {
	for name, a := range c.absent {
		if _, back := c.lineTable.index[name]; !back {
			continue
		}
		delete(c.absent, name)
		d := &doubt{stage: unsure}
		c.doubts[name] = d
		c.inherit(name, a.Expected)
		d.askAt, d.returned = 0, true // The cluster may know of a later fault.
	}
}
