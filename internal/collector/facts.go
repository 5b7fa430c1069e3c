package collector

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/memory"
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
	r.assignment, r.displaced, r.shared, r.sharedIP = a, map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, duty := range a.Duties() {
		for _, name := range duty.SharedIP {
			r.sharedIP[name] = true
		}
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
// It notes where answers show the end of the address's own outage, for the leader to ask.
// The caller holds the lock.
func (c *Collector) withholdShared(values []float64) []float64 {
	c.noteAnswers(values)
	if len(c.lineTable.shared)+len(c.lineTable.sharedIP) > 0 {
		values = slices.Clone(values)
	}
	for _, names := range []map[string]bool{c.lineTable.shared, c.lineTable.sharedIP} {
		for name := range names {
			line := c.lineTable.index[name]
			if c.answeredByOthers(line) && !memory.ClearFault(values[line]) {
				values[line] = math.NaN()
			}
		}
	}
	return values
}

// answeredWindows is in how many windows in a row a shared address must pass for its outage to be over.
const answeredWindows = 6

// noteAnswers counts those windows. A fault that a line brought to the address is no part of its outage. The caller holds the lock.
func (c *Collector) noteAnswers(values []float64) {
	c.reasons.mu.Lock()
	defer c.reasons.mu.Unlock()
	before, cut := c.reasons.answered, c.lineTable.cut()
	c.reasons.answered = map[string]int{}
	for name := range c.lineTable.shared {
		if values[c.lineTable.index[name]] > cut && c.memory.FailedWhileShared(name) {
			c.reasons.answered[name] = before[name] + 1
		}
	}
}

// answeredByOthers reports whether the answers to a line's probes may be another line's. The caller holds the lock.
func (c *Collector) answeredByOthers(line int) bool {
	name := c.lineTable.lines[line]
	return c.lineTable.shared[name] && c.detector.Probed(line) || c.lineTable.sharedIP[name] && c.pinged(line)
}

// voidOldAddresses tells the test of the lines that the next table gives new addresses.
// The caller holds the lock, and the test has that table's lines already.
func (c *Collector) voidOldAddresses(next lineTable) {
	if c.lineTable.assignment == nil {
		return
	}
	before, leases, now, void := c.lineTable.addresses(), next.leases(), c.now(), map[string]retraction{}
	unheardSince := c.uplink.UnheardSince(now)
	for line, address := range next.addresses() {
		if was, kept := c.lineTable.index[next.lines[line]]; !kept || address == "" || address == before[was] {
			continue
		}
		moved := unheardSince
		if leases[line].After(moved) && moved.Before(now) {
			moved = leases[line]
		}
		r := retraction{leased: leases[line]}
		if c.detector.Probed(line) {
			r.lost = r.leased
		}
		if r.from, r.voids = c.detector.ReaddressLate(line, moved, now); unheardSince.Before(now) {
			void[next.lines[line]] = r
			if !r.leased.IsZero() && r.leased.Before(now) {
				c.detector.Vacate(line, r.leased, now)
			}
		}
	}
	if unheardSince.Before(now) {
		c.noteStrangers(next, unheardSince, void)
	}
	c.retract(void)
}

// noteStrangers adds the lines whose addresses have gone to others at some time since the collector last heard. The caller holds the lock.
func (c *Collector) noteStrangers(next lineTable, unheardSince time.Time, void map[string]retraction) {
	note := func(was, is map[string]bool, probed func(line int) bool) {
		for name := range is {
			if r := void[name]; !was[name] && probed(next.index[name]) {
				r.lost = unheardSince
				void[name] = r
			}
		}
	}
	note(c.lineTable.displaced, next.displaced, c.detector.Probed)
	note(c.lineTable.shared, next.shared, c.detector.Probed)
	note(c.lineTable.sharedIP, next.sharedIP, c.pinged)
}

// pinged reports whether a line's probes have no port. The caller holds the lock.
func (c *Collector) pinged(line int) bool {
	return c.pings.Load() || c.detector.Pinged(line)
}
