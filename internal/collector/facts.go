package collector

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// adoptFacts takes an assignment that differs from the present one only in its lines' facts, and reports whether it was such.
// These come all day, and need none of the work of a new list of lines.
func (c *Collector) adoptFacts(a *wire.Assignment) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.lineTable
	if !a.Amends(r.assignment) {
		return false
	}
	r.takeFacts(a)
	c.voidOldAddresses(r)
	c.lineTable = r
	return true
}

// takeFacts makes an assignment the table's own. It must have the table's lines.
func (r *lineTable) takeFacts(a *wire.Assignment) {
	r.assignment, r.displaced, r.shared = a, map[string]bool{}, map[string]bool{}
	for _, duty := range a.Duties() {
		for _, name := range duty.Displaced {
			r.displaced[name] = true
		}
		for position, address := range duty.Addresses[:min(len(duty.Addresses), len(duty.Lines))] {
			if name := duty.Lines[position]; address != "" && r.displaced[name] {
				r.shared[name] = true
				delete(r.displaced, name)
			}
		}
	}
}

// withholdShared leaves no verdict but a clear fault to a line that is probed at an address which it shares, since an answer may be another line's.
// The caller holds the lock.
func (c *Collector) withholdShared(values []float64) []float64 {
	if len(c.lineTable.shared) > 0 {
		values = slices.Clone(values)
	}
	for name := range c.lineTable.shared {
		if line := c.lineTable.index[name]; c.detector.Probed(line) && !memory.ClearFault(values[line]) {
			values[line] = math.NaN()
		}
	}
	return values
}

// voidOldAddresses tells the test of the lines that the next table gives new addresses.
// The caller holds the lock, and the test has that table's lines already.
func (c *Collector) voidOldAddresses(next lineTable) {
	if c.lineTable.assignment == nil {
		return
	}
	before, now, void := c.lineTable.addresses(), c.now(), map[string]time.Time{}
	since := now
	if outage := c.uplink.Outage(); now.Sub(outage.To) < uplink.LongestFetch && outage.From.Before(now) {
		since = outage.From
	}
	for line, address := range next.addresses() {
		if was, kept := c.lineTable.index[next.lines[line]]; kept && address != "" && address != before[was] {
			if from, voided := c.detector.ReaddressLate(line, since, now); voided && since.Before(now) {
				void[next.lines[line]] = from
			}
		}
	}
	c.retract(void)
}
