package collector

import (
	"time"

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
	r.assignment, r.displaced = a, displacedIn(a)
	c.voidOldAddresses(r)
	c.lineTable = r
	return true
}

func displacedIn(a *wire.Assignment) map[string]bool {
	displaced := map[string]bool{}
	for _, duty := range a.Duties() {
		for _, name := range duty.Displaced {
			displaced[name] = true
		}
	}
	return displaced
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
			if began, voided := c.detector.ReaddressLate(line, since, now); voided && since.Before(now) {
				void[next.lines[line]] = began
			}
		}
	}
	c.retract(void)
}
