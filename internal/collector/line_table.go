package collector

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A lineTable is the lines that a collector tests: those of the current epoch,
// then those of a coming one, on which it is warming up. It never changes once made.
type lineTable struct {
	assignment *wire.Assignment // nil until the first arrives
	lines      []string
	index      map[string]int    // of lines
	nodes      map[string]bool   // that they are on
	nodeOf     map[string]string // by line
	pools      []places.Pool
	// displaced lines have lost their addresses to others, so nothing can show that they are well.
	displaced map[string]bool
	// wasAddressed says that some line of this collector has had an address.
	wasAddressed bool
	// shared lines have the same address as others, so no probe can show that they are well.
	shared map[string]bool
	// sharedIP is the same for pings alone, which have no port.
	sharedIP map[string]bool
}

// lineAt returns the index of a line of one of the assignment's duties. A search by name takes a cache miss or two for each line.
func (r *lineTable) lineAt(duty *wire.Duty, position int) int {
	if duty == &r.assignment.Duty {
		return position
	}
	return r.index[duty.Lines[position]]
}

// addresses returns where to probe each line. A line with no address has an empty one.
func (r lineTable) addresses() []string {
	all := make([]string, len(r.lines))
	for _, duty := range r.assignment.Duties() {
		for position, address := range duty.Addresses[:min(len(duty.Addresses), len(duty.Lines))] {
			all[r.index[duty.Lines[position]]] = address
		}
	}
	return all
}

// leases returns when each line got its address, or the zero time if that is not known.
func (r lineTable) leases() []time.Time {
	all := make([]time.Time, len(r.lines))
	for _, duty := range r.assignment.Duties() {
		for position, since := range duty.AddressesSinceMS[:min(len(duty.AddressesSinceMS), len(duty.Lines))] {
			if since != 0 {
				all[r.index[duty.Lines[position]]] = time.UnixMilli(since)
			}
		}
	}
	return all
}

func newLineTable(a *wire.Assignment) lineTable {
	r := lineTable{assignment: a, lines: slices.Clip(a.Lines), index: make(map[string]int, len(a.Lines))}
	for i, name := range r.lines {
		r.index[name] = i
	}
	r.takeFacts(a)
	r.nodes, r.nodeOf = map[string]bool{}, map[string]string{}
	for _, duty := range a.Duties() {
		for _, node := range duty.Nodes {
			r.nodes[node] = true
		}
		for _, wiring := range duty.Wiring { // That of a coming epoch is the newer, and comes last.
			for position := range wiring.Positions(len(duty.Lines)) {
				r.nodeOf[duty.Lines[position]] = wiring.Node
			}
		}
	}
	for _, duty := range a.Duties()[1:] {
		for _, name := range duty.Lines {
			if _, kept := r.index[name]; !kept {
				r.index[name] = len(r.lines)
				r.lines = append(r.lines, name)
			}
		}
	}
	r.pools = poolsOf(r)
	return r
}

func (r lineTable) hasNodesOf(other lineTable) bool {
	return maps.Equal(r.nodes, other.nodes) && maps.Equal(r.nodeOf, other.nodeOf)
}

func (c *Collector) currentLineTable() lineTable {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lineTable
}

// adopt makes an assignment the current one. Lines that stay keep their baselines.
func (c *Collector) adopt(a *wire.Assignment) error {
	if window := a.Schedule().Window; window != c.config.Window {
		return fmt.Errorf("the cluster's window is %v, and this collector's is %v", window, c.config.Window)
	}
	c.mu.Lock()
	c.lineTable.wasAddressed = c.lineTable.wasAddressed || hasAddresses(a)
	c.mu.Unlock()
	if c.adoptFacts(a) {
		return nil
	}
	r := newLineTable(a)
	c.mu.Lock()
	kept := c.memory.Move(r.index, c.now())
	starting := c.lineTable.assignment == nil
	if starting || !slices.Equal(r.lines, c.lineTable.lines) {
		c.detector.SetLines(r.lines)
		c.generation++
	} else if c.kafka.Load() != nil && !r.hasNodesOf(c.lineTable) { // Kafka's records are picked by their nodes.
		c.generation++
	}
	r.wasAddressed = c.lineTable.wasAddressed
	if before := c.uplink.BeforeOutage(); starting && before != nil { // The baselines have the silences of its addresses.
		c.lineTable = newLineTable(before)
	}
	c.voidOldAddresses(r)
	c.lineTable = r
	c.knowsLines.Store(true)
	c.adoptPlacesLocked()
	var owed []wire.Report
	if starting {
		c.running = c.now()
		owed = c.openFirstLocked(a.Schedule().LastClosed(c.running) + 1)
	}
	last := a.Schedule().LastClosed(c.now())
	accepted := c.memory.Accept(a, r.index, kept, slices.MaxFunc([]time.Time{a.Schedule().Start(last), c.running}, time.Time.Compare))
	c.places.noteAccepted(accepted)
	c.askForAnchors(last+1, c.news())
	revised := c.revise()
	c.mu.Unlock()
	c.followRelays(a)
	if starting {
		c.sendOwed(owed)
	}
	for _, report := range revised {
		c.send(report)
	}

	c.logger.Info("assigned", "epoch", a.Epoch, "lines", len(a.Lines), "coming_lines", len(r.lines)-len(a.Lines))
	select {
	case c.adopted <- struct{}{}:
	default:
	}
	return nil
}

// keepLinesFile writes each new list of lines until ctx ends. It runs apart from the reports, which a slow disk must not hold up.
func (c *Collector) keepLinesFile(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.adopted:
			c.writeLinesFile()
		}
	}
}

func (c *Collector) writeLinesFile() {
	if err := c.disk.write(linesFile, c.currentLineTable().text()); err != nil {
		c.logger.Error("cannot write the list of lines", "error", err)
	}
}

// coming reports whether a line is only in the coming epoch.
func (r lineTable) coming(line int) bool { return line >= len(r.assignment.Lines) }

// cut returns the largest p-value that any of the line table's duties reports.
func (r lineTable) cut() (cut float64) {
	for _, duty := range r.assignment.Duties() {
		cut = max(cut, duty.Cut)
	}
	return cut
}

// text lists the line table's lines, one to a row.
func (r lineTable) text() []byte {
	if len(r.lines) == 0 {
		return nil
	}
	return []byte(strings.Join(r.lines, "\n") + "\n")
}
