// Package backtest shows the incidents and pages that recorded metrics would
// have raised. It runs the collector's test, the rule and the tracker that a
// cluster runs, as if all of a line's collectors had seen the same samples.
package backtest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/pooled"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/offline/replay"
)

// Options describe the cluster that would have seen the recording.
type Options struct {
	// Inventory must hold every recorded line. Nil means just those, without topology.
	Inventory *topology.Inventory
	Window    time.Duration
	PerLine   int
	Policy    incident.Policy
	// Progress, if set, is called after each window.
	Progress func()
}

// Labels returns those of the inventory, if there is one.
func (o Options) Labels() *facts.Table {
	if o.Inventory == nil {
		return nil
	}
	return o.Inventory.Listed
}

// Run tests a recording, which it uses up.
func Run(ctx context.Context, recording *replay.Recording, options Options) (*Result, error) {
	c, err := newCluster(recording.Lines, options)
	if err != nil {
		return nil, err
	}
	result := newResult(len(recording.Lines))
	tracker := incident.NewTracker(options.Policy, wire.Schedule{Window: options.Window})
	c.recording = recording
	c.tested = c.pools()
	recording.SetPools(c.tested)
	for window, err := range recording.Windows() {
		if err != nil {
			return nil, err
		}
		record, err := c.decide(window)
		if err != nil {
			return nil, err
		}
		repaired := func(r incident.Repair) bool { return !c.fallen(r, window.Number) }
		changes, err := tracker.Step(incident.Window{Record: record, Labels: options.Labels(), Warming: c.warming, Unpolled: c.unpolled, Causes: c.causes, Repaired: repaired}, c.epoch)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		result.add(window.Start, record, changes, c.why)
		if options.Progress != nil {
			options.Progress()
		}
	}
	return result, result.finish(options.Window)
}

// cluster decides windows as one committee of collectors that agree.
type cluster struct {
	epoch     *placement.Epoch
	rule      *fdr.Rule
	recording *replay.Recording
	// ids are the recorded lines, ascending, and columns their places in a replay.Window.
	ids     []uint32
	columns []int
	// tested has the pools, by key.
	tested []places.Pool
	// worse has how each place was worse, when it last was.
	worse map[fdr.PlaceKey]wire.Reason
}

func newCluster(names []string, options Options) (c *cluster, err error) {
	if len(names) == 0 {
		return nil, errors.New("there are no samples")
	}
	inventory := options.Inventory
	if inventory == nil {
		if inventory, err = flatInventory(names); err != nil {
			return nil, err
		}
	}
	c = &cluster{epoch: &placement.Epoch{Inventory: inventory}, worse: map[fdr.PlaceKey]wire.Reason{}}
	columnOf := map[uint32]int{}
	for column, name := range names {
		id, known := inventory.Lookup(name)
		if !known {
			return nil, fmt.Errorf("line %q has samples, and is not in the inventory", name)
		}
		c.ids, columnOf[id] = append(c.ids, id), column
	}
	slices.Sort(c.ids)
	for _, id := range c.ids {
		c.columns = append(c.columns, columnOf[id])
	}
	c.epoch.Committees = []placement.Committee{{Lines: inventory.ActiveIDs()}}
	if c.epoch.Rule, err = fdr.DefaultParams(inventory.Count(), options.PerLine, placement.DefaultAlpha); err != nil {
		return nil, err
	}
	c.rule, err = fdr.NewRule(c.epoch.Rule)
	return c, err
}

func flatInventory(names []string) (*topology.Inventory, error) {
	builder := topology.NewBuilder(nil)
	for _, name := range slices.Sorted(slices.Values(names)) { // The order of rows must not matter.
		if _, err := builder.Add(name, topology.Place{}); err != nil {
			return nil, err
		}
	}
	return builder.Build(), nil
}

// column returns a line's place in a replay.Window, if it has samples.
func (c *cluster) column(line uint32) (column int, recorded bool) {
	at, recorded := slices.BinarySearch(c.ids, line)
	if !recorded {
		return 0, false
	}
	return c.columns[at], true
}

func (c *cluster) warming(lines lineset.Set) lineset.Set {
	return lines.Where(func(line uint32) bool {
		column, recorded := c.column(line)
		return recorded && c.recording.WarmingUp(column)
	})
}

func (c *cluster) unpolled(lines lineset.Set) lineset.Set {
	return lines.Where(func(line uint32) bool {
		column, recorded := c.column(line)
		return recorded && c.recording.Unpolled(column)
	})
}

func (c *cluster) causes(_ int64, lines lineset.Set) map[uint32]wire.Cause {
	causes := map[uint32]wire.Cause{}
	for line := range lines.All() {
		if column, recorded := c.column(line); recorded && c.recording.Cause(column) != "" {
			causes[line] = c.recording.Cause(column)
			if c.recording.HungUp(column) {
				causes[line] = wire.HungUp
			}
		}
	}
	return causes
}

// pools groups the recorded lines by their places.
func (c *cluster) pools() []places.Pool {
	wiring := wire.WiringOf(len(c.ids), func(position int) (region, node, port string) {
		place := c.epoch.Inventory.Place(c.ids[position])
		return place.Region, place.Node, place.Port
	})
	pools := places.Pools(wiring, len(c.ids))
	for _, pool := range pools {
		for i, position := range pool.Lines {
			pool.Lines[i] = c.columns[position]
		}
	}
	return pools
}

// fallen reports whether the place of a claimed repair has yet to be seen well.
func (c *cluster) fallen(r incident.Repair, window int64) bool {
	place := c.epoch.Inventory.Place(r.Line)
	if r.Level == topology.Node {
		place.Port = ""
	}
	key := fdr.KeyOf(place.Region, place.Node, place.Port)
	at, tested := slices.BinarySearchFunc(c.tested, key, func(pool places.Pool, key fdr.PlaceKey) int { return cmp.Compare(pool.Key, key) })
	return tested && c.recording.Fallen(at, window)
}

// why returns how a ticket's place is worse, or else the reason of the first of an incident's sample that alerts now.
func (c *cluster) why(i *incident.Incident) wire.Reason {
	if i.Kind == incident.Degraded {
		return c.worse[fdr.KeyOf(i.Scope.Region, i.Scope.Node, i.Scope.Port)]
	}
	for _, line := range i.Sample {
		if column, recorded := c.column(line.ID); recorded && c.recording.Why(column).Valid() {
			return c.recording.Why(column)
		}
	}
	return wire.Reason{}
}

func (c *cluster) decide(window replay.Window) (*wire.Record, error) {
	record := &wire.Record{Summary: wire.Summary{Window: window.Number, Status: wire.Published}}
	var report fdr.Report
	for position, id := range c.ids {
		value := window.P[c.columns[position]]
		if math.IsNaN(value) {
			if c.recording.Cause(c.columns[position]) == wire.PowerLost {
				record.Off = append(record.Off, id)
			} else {
				record.Blind = append(record.Blind, id)
			}
			continue
		}
		p, err := fdr.ParseP(value)
		if err != nil {
			return nil, err
		}
		if p >= c.rule.Cut() {
			report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, p)
		}
	}
	report.Places = places.Listed(window.Places, len(c.ids))
	for _, f := range slices.Backward(window.Places) {
		c.worse[f.Key] = f.Reason
	}
	if len(report.Lines) == 0 && len(report.Places) == 0 {
		return record, nil
	}
	view := c.rule.Merge(len(c.ids), slices.Repeat([]*fdr.Report{&report}, c.epoch.Rule.PerLine))
	record.Places = pooled.Rank(c.epoch.Inventory, c.rule, [][]pooled.Part{pooled.Parts(c.epoch, 0, view.Places)})
	for _, alert := range c.rule.Rank(view.Candidates) {
		record.Alerts = append(record.Alerts, wire.Alert{Line: c.ids[alert.Line], E: wire.StrengthOf(alert.E.Float())})
	}
	return record, nil
}
