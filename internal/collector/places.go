package collector

import (
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// freshFor is how far from a window's close the prober's findings may be, and still be about that window.
	freshFor = 2 * time.Second
	// With over manyFindings, a report leaves out those that its lines already show.
	manyFindings = 16
)

// placeTests has what the collector knows of its ports and nodes. The collector's lock guards all but probed.
type placeTests struct {
	gauges *places.Gauges
	// saved is what the last run left, until the pools are known.
	saved    *places.Saved
	accepted int64 // the serial of the last acceptance that it has seen
	onDisk   bool  // only savePlaces uses it
	// savedFalls is the count of falls at the last save.
	savedFalls int
	// reported has the findings of the last report, strongest first.
	reported []places.Finding
	// listed is what that report said of them.
	listed []fdr.PlaceP
	window int64 // of that report
	// acceptedLosses has, by line, the share of pings that the operator has accepted as lost on its pool.
	acceptedLosses map[string]float64
	lossesUnsaved  bool
	// untold has the lines whose acceptances this run was the first to hear of, until the prober has been told.
	untold map[string]bool

	probed struct {
		sync.Mutex
		findings []places.Finding
		at       time.Time
	}
}

// FoundPlaces takes the prober's findings.
func (h *probeHost) FoundPlaces(findings []places.Finding) {
	probed, now := &h.places.probed, h.now()
	probed.Lock()
	defer probed.Unlock()
	probed.findings, probed.at = append(probed.findings[:0], findings...), now
}

// TipPlace names a line's pool by the line's position plus the number of lines. A collector that tests no places ignores such a tip.
func (h *probeHost) TipPlace(line string) {
	if position, has := h.told.index[line]; has && !h.told.coming(position) {
		h.uplink.Tip(h.told.assignment.Epoch, uint32(len(h.told.assignment.Lines)+position))
	}
}

// KeepAcceptedLoss has it saved soon.
func (h *probeHost) KeepAcceptedLoss(line string, loss float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	tests := &h.places
	if tests.acceptedLosses == nil {
		tests.acceptedLosses = map[string]float64{}
	}
	tests.acceptedLosses[line], tests.lossesUnsaved = loss, true
	if loss == 0 {
		delete(tests.acceptedLosses, line)
	}
}

func (t *placeTests) noteAccepted(lines []string) {
	if t.untold == nil {
		t.untold = map[string]bool{}
	}
	for _, line := range lines {
		t.untold[line] = true
	}
}

// addAcceptances tells the prober's targets, which are in the order of a line table, what the operator has accepted.
func (h *probeHost) addAcceptances(targets []probe.Target, r lineTable) {
	for _, acceptance := range r.assignment.Accepted {
		for _, name := range acceptance.Lines {
			if line, has := r.index[name]; has {
				targets[line].Accepted = max(targets[line].Accepted, acceptance.Serial)
			}
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for name := range h.places.untold {
		if line, has := r.index[name]; has {
			targets[line].AcceptedAnew = true
		}
	}
	clear(h.places.untold)
	for name, loss := range h.places.acceptedLosses {
		if line, has := r.index[name]; has {
			targets[line].AcceptedLoss = loss
		} else {
			delete(h.places.acceptedLosses, name)
		}
	}
}

// unsaved reports whether something has changed that is worth a save.
func (t *placeTests) unsaved() bool { return t.gauges.Falls() > t.savedFalls || t.lossesUnsaved }

// poolsOf returns those of all the table's lines, by its index. A place in both duties has the lines of the present one.
func poolsOf(r lineTable) []places.Pool {
	pools := places.Pools(r.assignment.Wiring, len(r.assignment.Lines))
	next := r.assignment.Next
	if next == nil {
		return pools
	}
	present := map[fdr.PlaceKey]bool{}
	for _, pool := range pools {
		present[pool.Key] = true
	}
	for _, pool := range places.Pools(next.Wiring, len(next.Lines)) {
		for i, position := range pool.Lines {
			pool.Lines[i] = r.index[next.Lines[position]]
		}
		pool.Lines = slices.DeleteFunc(pool.Lines, func(line int) bool { return !r.coming(line) })
		if !present[pool.Key] && len(pool.Lines) >= fdr.FewestInPlace {
			pools = append(pools, pool)
		}
	}
	return pools
}

// adoptPlacesLocked follows a new line table.
func (c *Collector) adoptPlacesLocked() {
	r, tests := c.lineTable, &c.places
	tests.gauges.SetPools(r.lines, r.pools)
	if tests.saved != nil {
		tests.gauges.Restore(*tests.saved)
		tests.saved = nil
	}
	for _, acceptance := range r.assignment.Accepted {
		if acceptance.Serial <= tests.accepted {
			continue
		}
		tests.accepted = acceptance.Serial
		tests.gauges.Accept(r.assignment.Schedule().LastClosed(c.now()), func(yield func(int) bool) {
			for _, name := range acceptance.Lines {
				if line, has := r.index[name]; has && !yield(line) {
					return
				}
			}
		})
	}
}

// savedPlaces is the form of placesFile.
type savedPlaces struct {
	places.Saved
	Accepted int64 `json:"accepted"`
	// Losses is as in placeTests. Versions 1 and 2 had none.
	Losses map[string]float64 `json:"accepted_losses,omitempty"`
}

// restorePlaces reads what savePlaces wrote.
func (c *Collector) restorePlaces() error {
	file, err := readJSON[savedPlaces](c.disk, placesFile, places.SavedVersion)
	c.places.saved, c.places.accepted = &file.Saved, file.Accepted
	c.places.acceptedLosses, c.places.onDisk = file.Losses, len(file.Trends)+len(file.Losses) > 0
	return c.disk.setAside(placesFile, err, c.logger)
}

// savePlaces writes no file for a collector that has never had anything to keep.
func (c *Collector) savePlaces() error {
	c.mu.Lock()
	file, restored := savedPlaces{c.places.gauges.Save(), c.places.accepted, maps.Clone(c.places.acceptedLosses)}, c.places.saved == nil
	c.places.savedFalls, c.places.lossesUnsaved = c.places.gauges.Falls(), false
	c.mu.Unlock()
	if !restored || len(file.Trends)+len(file.Losses) == 0 && !c.places.onDisk {
		return nil
	}
	c.places.onDisk = true
	text, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return c.disk.write(placesFile, text)
}

// listPlacesLocked returns what the report on a window says of places. values has the lines' verdicts.
func (c *Collector) listPlacesLocked(window int64, duty *wire.Duty, values []float64) []fdr.PlaceP {
	tests := &c.places
	findings := tests.gauges.Findings(tests.reported[:0], window)
	tests.probed.Lock()
	if tests.probed.at.Sub(c.lineTable.assignment.Schedule().Close(window)).Abs() <= freshFor {
		findings = append(findings, tests.probed.findings...)
	}
	tests.probed.Unlock()
	storm := len(findings) > manyFindings
	tests.reported = slices.DeleteFunc(findings, func(f places.Finding) bool {
		lines := c.lineTable.linesOf(f.Key)
		return lines == nil || storm && places.Redundant(lines, values) || f.Dead && (!c.mayCallDeadLocked(lines) || c.lineTable.someLives(lines, f.Answered, values))
	})
	tests.listed, tests.window = places.Listed(tests.reported, len(duty.Lines)), window
	return slices.Clone(tests.listed)
}

// witnessesLocked returns what the collector can say of repairs after the last report.
func (c *Collector) witnessesLocked() map[string]*places.Witness {
	witnesses := make(map[string]*places.Witness, len(c.lineTable.pools))
	untested := new(places.Untested)
	for _, wiring := range c.lineTable.assignment.Wiring {
		port, node := wiring.Keys()
		witnesses[wire.PlaceSubject(port)], witnesses[wire.PlaceSubject(node)] = untested, untested
	}
	for at, pool := range c.lineTable.pools {
		var witness *places.Witness
		listed := slices.ContainsFunc(c.places.listed, func(p fdr.PlaceP) bool { return p.Key == pool.Key || p.Key == pool.Key.Dead() })
		if !listed && !c.places.gauges.Fallen(at, c.places.window) {
			witness = new(c.places.gauges.Witness(at))
		}
		witnesses[wire.PlaceSubject(pool.Key)] = witness
	}
	return witnesses
}

// repairOfLocked answers a question with a wire.RepairSubject. It vouches for no place that its last report did not know, such as one just renamed.
func (r *reasons) repairOfLocked(place string, onset int64) []wire.Reason {
	witness := r.witnesses[place]
	if witness != nil && (onset == wire.Now || witness.Vouches(onset)) {
		return []wire.Reason{{Metric: wire.Repaired}}
	}
	return nil
}

// deadAmong returns the keys under which the last report calls places dead.
func (c *Collector) deadAmong(listed []fdr.PlaceP) (dead []fdr.PlaceKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, place := range listed {
		if slices.ContainsFunc(c.places.reported, func(f places.Finding) bool { return f.Dead && f.Key.Dead() == place.Key }) {
			dead = append(dead, place.Key)
		}
	}
	return dead
}

// linesOf returns those of a pool, or nil if it has gone.
func (r lineTable) linesOf(key fdr.PlaceKey) []int {
	if at := slices.IndexFunc(r.pools, func(pool places.Pool) bool { return pool.Key == key }); at >= 0 {
		return r.pools[at].Lines
	}
	return nil
}

// mayCallDeadLocked reports whether the silence of some lines can only be a fault. A power cut stops pings before
// its cause can come. And addresses may have changed while the cluster was out of touch.
func (c *Collector) mayCallDeadLocked(lines []int) bool {
	now := c.now()
	return !slices.ContainsFunc(lines, c.detector.GivesCauses) && !c.uplink.UnheardSince(now).Before(now)
}

// someLives reports whether any of a silent pool's lines passes by its other metrics, and has never answered a ping.
// The cluster reads a dead place as a fault of all its lines, so the silence of the others must not speak for it.
func (r lineTable) someLives(lines []int, answered []string, values []float64) bool {
	silent := make(map[string]bool, len(answered))
	for _, name := range answered {
		silent[name] = true
	}
	cut := r.cut()
	return slices.ContainsFunc(lines, func(line int) bool { return values[line] > cut && !silent[r.lines[line]] })
}

// placeReasonsLocked returns how the places of the last report were worse. A dead one has lost every ping, whatever ailed it before.
func (c *Collector) placeReasonsLocked() (found []wire.LineReason) {
	dead := map[fdr.PlaceKey]bool{}
	for _, f := range c.places.reported {
		if f.Dead {
			dead[f.Key] = true
			found = append(found, wire.LineReason{Line: wire.PlaceSubject(f.Key), Reason: wire.Reason{Metric: wire.LossMetric, Value: 1}})
		}
	}
	for _, f := range c.places.reported {
		if f.Reason.Valid() && !dead[f.Key] {
			found = append(found, wire.LineReason{Line: wire.PlaceSubject(f.Key), Reason: f.Reason})
		}
	}
	return found
}
