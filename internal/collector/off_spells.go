package collector

import (
	"encoding/json"
	"maps"
	"slices"
)

// Late lists have no off lines. So after an outage of the cluster, the leader asks whether lines that failed in it had lost their power.
// That may be after a restart of the collector, or after the power has gone again.

const (
	offFile, offVersion = "off.json", 1
	// mostOffSpells is how many are kept of one line. The oldest go first.
	mostOffSpells = 8
)

// An offSpell runs from the window of a line's last sign of life to the last in which it was off.
type offSpell struct {
	From    int64 `json:"from"`
	Through int64 `json:"through"`
}

// offSpells is guarded by the lock of the reasons.
type offSpells struct {
	// byLine has each line's, oldest first.
	byLine  map[string][]offSpell
	unsaved bool
}

// savedOffSpells is the form of offFile.
type savedOffSpells struct {
	Version int                   `json:"version"`
	Lines   map[string][]offSpell `json:"lines"`
}

func (o *offSpells) covers(line string, window int64) bool {
	return slices.ContainsFunc(o.byLine[line], func(s offSpell) bool { return s.From <= window && window <= s.Through })
}

// noteOffLocked takes the lines that are off in a window. The lock of the reasons is held too, which still have those of the window before.
func (c *Collector) noteOffLocked(r *reading) {
	known := &c.reasons.offSpells
	if known.byLine == nil {
		known.byLine = map[string][]offSpell{}
	}
	for name := range r.off {
		spells := known.byLine[name]
		if !c.reasons.off[name] || len(spells) == 0 {
			from := r.window
			if line, tested := c.lineTable.index[name]; tested {
				from = c.detector.OffSince(line, r.window)
			}
			spells = append(spells[max(0, len(spells)+1-mostOffSpells):], offSpell{From: from})
		}
		spells[len(spells)-1].Through = r.window
		known.byLine[name], known.unsaved = spells, true
	}
	if len(known.byLine) > len(c.lineTable.lines) {
		maps.DeleteFunc(known.byLine, func(name string, _ []offSpell) bool {
			_, tested := c.lineTable.index[name]
			return !tested
		})
	}
}

func (c *Collector) restoreOffSpells() error {
	file, err := readJSON[savedOffSpells](c.disk, offFile, offVersion)
	c.reasons.offSpells.byLine = file.Lines
	return c.disk.setAside(offFile, err, c.logger)
}

// saveOffSpells writes nothing if no line has been off since the last save.
func (c *Collector) saveOffSpells() error {
	known := &c.reasons.offSpells
	c.reasons.mu.Lock()
	var text []byte
	if known.unsaved {
		text, _ = json.Marshal(savedOffSpells{offVersion, known.byLine}) // This type always encodes.
	}
	known.unsaved = false
	c.reasons.mu.Unlock()
	if text == nil {
		return nil
	}
	err := c.disk.write(offFile, text)
	c.reasons.mu.Lock()
	defer c.reasons.mu.Unlock()
	known.unsaved = known.unsaved || err != nil
	return err
}

// saveOffSpellsInOutage does not wait for the regular save, since those are the spells that the leader will ask about.
func (c *Collector) saveOffSpellsInOutage() {
	if now := c.now(); c.uplink.UnheardSince(now).Before(now) {
		_ = c.saveOffSpells() // The regular save tries again, and logs a failure.
	}
}
