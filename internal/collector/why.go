package collector

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// reasonBytes is the room for reasons, for each line. It holds the last few windows of a storm, or an hour of calm.
const reasonBytes = 512

// reasons has why lines were outliers, until an aggregator asks. Its own lock keeps an answer from waiting for a test.
type reasons struct {
	mu     sync.Mutex
	recent wire.RecentReasons
	// warming has the polling intervals of the lines that are warming up.
	warming map[string]time.Duration
	// paused has the lines that had no verdict in the last window, though they work again.
	paused map[string]bool
	// answered has for how many windows in a row the shared addresses of some lines have passed.
	answered map[string]int
	// off has those that were off in the last window.
	off map[string]bool
	// awaited has those that had no verdict in it, and may turn out to be off at their next poll.
	awaited map[string]bool
	// lastOff has the latest spell of each line that has been off.
	lastOff map[string]offSpell
	// slowed has the silent lines that are probed slowly because of their modems' limits. The collector's lock guards it.
	slowed map[string]bool
}

// An offSpell runs from the window of a line's last sign of life to the last in which it was off.
type offSpell struct{ from, through int64 }

var noPower = []wire.Reason{{Metric: wire.NoPower, Cause: wire.PowerLost}}

var causeAwaited = []wire.Reason{{Metric: wire.NoVerdict, Cause: wire.CauseAwaited}}

// slowedProbe names such a line's silence. The plain name follows it, for a committee that does not agree on the limit.
const slowedProbe = probe.SuccessMetric + "{modem=limited}"

func (r *reasons) find(window int64, line string) []wire.Reason {
	r.mu.Lock()
	defer r.mu.Unlock()
	if name, asksOfPower := strings.CutPrefix(line, wire.PowerSubject); asksOfPower {
		if spell, had := r.lastOff[name]; had && spell.from <= window && window <= spell.through {
			return noPower
		}
		return nil
	}
	if interval := r.warming[line]; window == wire.Now && interval > 0 {
		return []wire.Reason{{Metric: wire.WarmingUp, Value: interval.Seconds()}}
	}
	if window == wire.Now && r.answered[line] >= answeredWindows {
		return []wire.Reason{{Metric: wire.AddressAnswers}}
	}
	if window == wire.Now && r.paused[line] {
		return []wire.Reason{{Metric: wire.Paused}}
	}
	found, _ := r.recent.Find(window, line)
	if len(found) == 0 && r.off[line] {
		return noPower
	}
	if len(found) == 0 && r.awaited[line] && window != wire.Now {
		return causeAwaited
	}
	return found
}

// keepReasons takes them from the window that was just reported.
func (c *Collector) keepReasons() {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := &c.readings[len(c.readings)-1]
	found := slices.Grow(c.placeReasonsLocked(), len(r.notable))
	paused, awaited := map[string]bool{}, map[string]bool{}
	for _, v := range r.notable {
		if math.IsNaN(v.p) {
			if !r.off[r.lineTable.lines[v.line]] && c.detector.Paused(v.line) {
				paused[r.lineTable.lines[v.line]] = true
			}
			if c.detector.Cause(v.line) == wire.CauseAwaited {
				awaited[r.lineTable.lines[v.line]] = true
			}
			continue
		}
		levels := c.detector.Why(v.line)
		if len(levels) > 0 && levels[0].Metric == probe.SuccessMetric && c.reasons.slowed[r.lineTable.lines[v.line]] {
			levels = slices.Insert(levels, 0, levels[0])
			levels[0].Metric = slowedProbe
		}
		for _, l := range levels[:min(len(levels), wire.MaxReasons)] {
			found = append(found, wire.LineReason{Line: r.lineTable.lines[v.line], Reason: wire.Reason{Metric: wire.MetricName(l.Metric), Value: l.Now, Expected: l.Usual, Cause: c.detector.Cause(v.line)}})
		}
	}
	c.reasons.mu.Lock()
	defer c.reasons.mu.Unlock()
	c.noteOffLocked(r)
	c.reasons.paused, c.reasons.off, c.reasons.awaited = paused, r.off, awaited
	c.reasons.recent.Add(r.window, found, max(256<<10, reasonBytes*len(r.lineTable.lines)))
}

// noteOffLocked takes the lines that are off in a window. The lock of the reasons is held too, which still have those of the window before.
func (c *Collector) noteOffLocked(r *reading) {
	known := &c.reasons
	if known.lastOff == nil {
		known.lastOff = map[string]offSpell{}
	}
	for name := range r.off {
		spell := known.lastOff[name]
		if !known.off[name] {
			spell.from = r.window
			if line, tested := c.lineTable.index[name]; tested {
				spell.from = c.detector.OffSince(line, r.window)
			}
		}
		known.lastOff[name] = offSpell{spell.from, r.window}
	}
	if len(known.lastOff) > len(c.lineTable.lines) {
		maps.DeleteFunc(known.lastOff, func(name string, _ offSpell) bool {
			_, tested := c.lineTable.index[name]
			return !tested
		})
	}
}

// noteWarming lets the cluster tell a new region that is polled from one that is not. The collector's lock is held.
func (c *Collector) noteWarming() {
	warming := map[string]time.Duration{}
	for line, interval := range c.detector.Warming {
		warming[c.lineTable.lines[line]] = interval
	}
	c.reasons.mu.Lock()
	defer c.reasons.mu.Unlock()
	c.reasons.warming = warming
}
