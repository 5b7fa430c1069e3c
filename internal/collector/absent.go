package collector

import (
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// A line may leave this collector and come back to a cluster that knows nothing of its fault: after a
// restore, or because the fault began while the line was retired. So the collector keeps what it would have handed over.

// absenceLife is for how long. The cluster remembers acceptances for as long, and one of those ends it sooner.
const absenceLife = 7 * 24 * time.Hour

// absences holds the lines that have left, by name. The collector's lock guards it.
type absences map[string]absence

type absence struct {
	Since    time.Time     `json:"since"`
	Faulty   bool          `json:"faulty,omitempty"`
	Expected wire.Expected `json:"expected"`
}

// expire drops those that are too old.
func (all absences) expire(now time.Time) {
	maps.DeleteFunc(all, func(_ string, a absence) bool { return now.Sub(a.Since) > absenceLife })
}

// noteAbsences comes before the detector loses the lines that a new table lacks. The caller holds the lock.
func (c *Collector) noteAbsences(next lineTable) {
	left := absences{}
	for line, name := range c.detector.Lines() {
		if _, stays := next.index[name]; stays {
			continue
		}
		d, a := c.doubts[name], absence{Since: c.now(), Expected: c.known(line, false)}
		alerting := slices.ContainsFunc(a.Expected.Baselines, func(b wire.Baseline) bool { return b.Alerting })
		a.Faulty = alerting || len(a.Expected.Failing) > 0 || d != nil && d.stage != learning || c.rechecks.holds(name)
		switch {
		case d != nil && (!a.Faulty || c.lineTable.assignment != nil && c.lineTable.coming(line)): // It knows nothing that others do not.
			continue
		case d != nil && d.stage == unsure:
			a.Expected = wire.Expected{}
		}
		left[name] = a
	}
	// Healthy lines are many, so those that left earlier give way.
	if len(left) > 0 && len(c.absent)+len(left) > 2*len(c.detector.Lines()) {
		maps.DeleteFunc(c.absent, func(_ string, a absence) bool { return !a.Faulty })
	}
	maps.Copy(c.absent, left)
}

// resumeAbsent tests the lines that have come back against what was expected of them. The caller holds the lock.
func (c *Collector) resumeAbsent() {
	c.absent.expire(c.now())
	for name, a := range c.absent {
		if _, back := c.lineTable.index[name]; !back {
			continue
		}
		delete(c.absent, name)
		d := new(doubt)
		if c.doubts[name] = d; a.Faulty {
			d.stage = unsure
		}
		c.inherit(name, a.Expected)
		d.askAt, d.returned = 0, true // The cluster may know of a later fault.
	}
}
