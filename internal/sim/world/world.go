// Package world is the simulator's ground truth: which lines are faulty in
// each window, and the p-values that honest collectors find. All of it follows
// from a seed, so any process can recompute any window, in any order.
package world

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/sim/chance"
)

// The topology of a synthetic inventory: consecutive lines share a port, and
// consecutive ports a node.
const (
	PortLines = topology.LinesPerPort
	NodeLines = topology.PortsPerNode * PortLines
)

// Noise says how honest collectors' errors depend on each other. Under each
// kind, every honest p-value of a normal line is exactly uniform.
type Noise string

// The kinds of noise.
const (
	// Independent errors share nothing, whatever Rho is.
	Independent Noise = "independent"
	// WithinLine errors have correlation Rho between the collectors of a line.
	WithinLine Noise = "line"
	// AcrossPort errors have correlation Rho between all the collectors of all
	// the lines of a port.
	AcrossPort Noise = "port"
	// Negative errors have correlation -Rho between neighbouring lines, and
	// between a line's odd and even collectors.
	Negative Noise = "negative"
)

// Noises lists every kind of noise.
func Noises() []Noise { return []Noise{Independent, WithinLine, AcrossPort, Negative} }

// Config describes a world. Start from Default.
type Config struct {
	Seed  uint64
	Lines int
	Noise Noise
	Rho   float64

	// Faults is roughly how many lines are faulty in an average window,
	// leaving out storms and Broken lines.
	Faults float64
	// Spell is the length of a cycle, in windows. No fault outlasts its cycle,
	// and the last tenth of each cycle has none.
	Spell int
	// Brief is the length of the shortest faults, in windows. Half of all are that short.
	Brief int
	// In each window whose number StormEvery divides, StormShare of all lines
	// have a clear fault. Zero means no storms.
	StormEvery int
	StormShare float64
	// StormVaried gives them p-values from 1e-4 to 1e-15 instead, and
	// StormScattered puts them on random lines and not on one stretch.
	StormVaried, StormScattered bool
	// Vantage is the number of further faults that only some collectors see, as a share of Faults.
	Vantage float64
	// Sensitivity is how much collectors differ in the size of a weak fault:
	// the standard deviation of its logarithm.
	Sensitivity float64
	// Broken is the share of lines that have a clear fault in every window.
	Broken float64
	// Off is the share of lines that never have data, and so never a fault.
	Off float64
	// Households is a further share that have none because they are switched off, as their equipment says.
	Households float64
	// Degraded is the share of ports that are slightly worse for a part of each cycle, and PowerCuts that of nodes in which a power cut begins.
	Degraded, PowerCuts float64
	// Stragglers is the share of honest reports that are later than Straggle.
	// Zero means that all are sent at the close.
	Stragglers float64
}

// Default returns a world of so many lines with uneven faults on a thousandth
// of them, more in a small world, and a correlation of 0.9 within each line.
func Default(seed uint64, lines int) Config {
	return Config{
		Seed: seed, Lines: lines, Noise: WithinLine, Rho: 0.9, Spell: 20, Brief: 1,
		Faults: max(float64(lines)/1000, min(30, float64(lines)/50)),
	}
}

// A World is immutable and safe for concurrent use.
type World struct {
	config Config
	key    chance.Key
	off    lineset.Bitmap
	// households has those of off that say why.
	households lineset.Bitmap
	broken     []Episode
	// vantageKey fixes each collector's path to each line.
	vantageKey  chance.Key
	degradedKey chance.Key
}

// New builds the world that config describes.
func New(config Config) (*World, error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	w := &World{config: config, key: chance.Key(config.Seed).Named("world"), off: lineset.NewBitmap(config.Lines)}
	w.vantageKey, w.degradedKey = w.key.Named("vantage"), w.key.Named("degraded")
	for line := range w.key.Named("off").Sample(config.Lines, config.Off) {
		w.off.Add(uint32(line))
	}
	w.households = lineset.NewBitmap(config.Lines)
	for line := range w.key.Named("households").Sample(config.Lines, config.Households) {
		w.off.Add(uint32(line))
		w.households.Add(uint32(line))
	}
	for line := range w.key.Named("broken").Sample(config.Lines, config.Broken) {
		w.broken = append(w.broken, Episode{First: uint32(line), Lines: 1, Shift: ClearShift})
	}
	return w, nil
}

func (c Config) check() error {
	shares := map[string]float64{
		"rho": c.Rho, "the storm's share": c.StormShare, "the broken share": c.Broken,
		"the share that is off": c.Off, "the share of stragglers": c.Stragglers,
		"the share of households": c.Households, "the vantage": c.Vantage, "the sensitivity": c.Sensitivity,
		"the share of degraded ports": c.Degraded, "the share of power cuts": c.PowerCuts,
	}
	for name, share := range shares {
		if !(share >= 0 && share <= 1) {
			return fmt.Errorf("%s must be from 0 to 1, not %g", name, share)
		}
	}
	switch {
	case !slices.Contains(Noises(), c.Noise):
		return fmt.Errorf("unknown noise %q: choose from %v", c.Noise, Noises())
	case c.PowerCuts > 0 && c.StormEvery > 0:
		return errors.New("a world has power cuts or storms, and not both")
	case c.Lines < 1:
		return errors.New("a world needs at least one line")
	case !(c.Faults >= 0 && c.Faults <= float64(c.Lines)):
		return fmt.Errorf("the number of faults must be from 0 to the %d lines, not %g", c.Lines, c.Faults)
	case c.Brief < 1 || c.Spell-c.Spell/10 < c.Brief || c.StormEvery < 0:
		return errors.New("faults, their cycles and those of storms need positive lengths, and a fault must fit in its cycle")
	}
	return nil
}

// Config returns what the world was built from.
func (w *World) Config() Config { return w.config }

// Off reports whether a line never has data. One that the world lacks has none.
func (w *World) Off(line uint32) bool { return w.lacks(line) || w.off.Has(line) }

// Household reports whether a line that is Off says that it has been switched off.
func (w *World) Household(line uint32) bool { return !w.lacks(line) && w.households.Has(line) }

func (w *World) lacks(line uint32) bool { return int(line) >= w.config.Lines }
