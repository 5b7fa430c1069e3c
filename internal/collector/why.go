package collector

import (
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/collector/places"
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
	// recovering has those that had none only because they have not been calm for long enough.
	recovering map[string]bool
	// unpolled has those that were down, and have had none since their samples stopped.
	unpolled map[string]bool
	// answered has for how many windows in a row the shared addresses of some lines have passed.
	answered map[string]int
	// off has those that were off in the last window.
	off map[string]bool
	// hungUp has those of them that were off only because their modems ended their sessions.
	hungUp map[string]bool
	// awaited has those that had no verdict in it, and may turn out to be off at their next poll.
	awaited   map[string]bool
	offSpells offSpells
	// polls has, for each line of index, the time between its polls. It is 0 for those that had neither a verdict nor a cause.
	polls []time.Duration
	index map[string]int
	// witnesses has one for each pool, by its wire.PlaceSubject. It is nil for a pool that the last report lists.
	witnesses map[string]*places.Witness
	// slowed has the silent lines that are probed slowly because of their modems' limits. The collector's lock guards it.
	slowed map[string]bool
}

var noPower = []wire.Reason{{Metric: wire.NoPower, Cause: wire.PowerLost}}

var hungUp = []wire.Reason{{Metric: wire.SessionEnded, Cause: wire.PowerLost}}

var causeAwaited = []wire.Reason{{Metric: wire.NoVerdict, Cause: wire.CauseAwaited}}

// slowedProbe names such a line's silence. The plain name follows it, for a committee that does not agree on the limit.
const slowedProbe = probe.SuccessMetric + "{modem=limited}"

func (r *reasons) find(window int64, line string) []wire.Reason {
	r.mu.Lock()
	defer r.mu.Unlock()
	if name, asksOfPower := strings.CutPrefix(line, wire.PowerSubject); asksOfPower {
		if r.offSpells.covers(name, window) {
			return noPower
		}
		return nil
	}
	if name, asksOfPolls := strings.CutPrefix(line, wire.PollSubject); asksOfPolls {
		if at, known := r.index[name]; known && r.polls[at] > 0 {
			return []wire.Reason{{Metric: wire.Polled, Value: r.polls[at].Seconds()}}
		}
		return nil
	}
	if place, asksOfRepair := strings.CutPrefix(line, wire.RepairSubject); asksOfRepair {
		return r.repairOfLocked(place, window)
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
	if window == wire.Now && r.recovering[line] {
		return []wire.Reason{{Metric: wire.Recovering}}
	}
	if window == wire.Now && r.unpolled[line] {
		return []wire.Reason{{Metric: wire.Unpolled}}
	}
	found, _ := r.recent.Find(window, line)
	if len(found) == 0 && r.hungUp[line] {
		return hungUp
	}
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
	witnesses := c.witnessesLocked()
	paused, awaited, hungUp := map[string]bool{}, map[string]bool{}, map[string]bool{}
	recovering, unpolled := map[string]bool{}, map[string]bool{}
	for _, v := range r.notable {
		if math.IsNaN(v.p) {
			if name := r.lineTable.lines[v.line]; !r.off[name] && c.memory.Doubt(name).Reason == memory.Recovering {
				recovering[name] = true
			}
			if !r.off[r.lineTable.lines[v.line]] && c.detector.Paused(v.line) {
				paused[r.lineTable.lines[v.line]] = true
			}
			if name := r.lineTable.lines[v.line]; !r.off[name] && c.detector.Unpolled(v.line) {
				unpolled[name] = true
			}
			if r.off[r.lineTable.lines[v.line]] && c.detector.HungUp(v.line) {
				hungUp[r.lineTable.lines[v.line]] = true
			}
			if c.detector.Cause(v.line) == wire.CauseAwaited {
				awaited[r.lineTable.lines[v.line]] = true
			}
			continue
		}
		levels, cause := c.detector.Why(v.line), c.detector.AlertCause(v.line)
		if len(levels) > 0 && levels[0].Metric == probe.SuccessMetric && c.reasons.slowed[r.lineTable.lines[v.line]] {
			levels = slices.Insert(levels, 0, levels[0])
			levels[0].Metric = slowedProbe
		}
		for _, l := range levels[:min(len(levels), wire.MaxReasons)] {
			found = append(found, wire.LineReason{Line: r.lineTable.lines[v.line], Reason: wire.Reason{Metric: wire.MetricName(l.Metric), Value: l.Now, Expected: l.Usual, Cause: cause}})
		}
	}
	c.reasons.mu.Lock()
	defer c.reasons.mu.Unlock()
	c.noteOffLocked(r)
	c.notePollsLocked(r)
	c.reasons.witnesses, c.reasons.recovering, c.reasons.unpolled = witnesses, recovering, unpolled
	c.reasons.paused, c.reasons.off, c.reasons.hungUp, c.reasons.awaited = paused, r.off, hungUp, awaited
	c.reasons.recent.Add(r.window, found, max(256<<10, reasonBytes*len(r.lineTable.lines)))
}

// notePollsLocked lets the cluster tell a line on which its committee is split from one that it has lost. Both locks are held.
func (c *Collector) notePollsLocked(r *reading) {
	polls := c.reasons.polls[:0]
	for line := range r.lineTable.lines {
		polls = append(polls, c.detector.PollOf(line))
	}
	for _, v := range r.notable {
		if math.IsNaN(v.p) && c.detector.Cause(v.line) == "" {
			polls[v.line] = 0
		}
	}
	c.reasons.polls, c.reasons.index = polls, r.lineTable.index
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
