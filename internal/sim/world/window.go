package world

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/sim/chance"
)

// A Window is one window's truth and noise. It is immutable.
//
// An honest collector's statistic for a line is
//
//	shift + sqrt(rho) * shared + sqrt(1-rho) * own
//
// with standard normal errors, and its p-value is the upper tail. Drawing all
// of them would cost lines times collectors, so the window splits the lines.
// A line is hot if it is faulty or its shared error exceeds hotAt, and every
// collector draws its own error for those. Any other line gets under the cut
// only if a collector's own error is in a known tail, so each collector draws
// just that tail. The result has exactly the model's distribution.
type Window struct {
	Number int64
	// Faults leaves out the storm, which overrides them: see AllFaults.
	Faults Faults
	Storm  Storm
	// Ports has the troubles of whole ports, by their numbers.
	Ports map[uint32]PortTrouble

	world               *World
	cut                 fdr.P
	blackout            blackout
	portKey             chance.Key
	sharedKey           chance.Key
	ownKey, tailKey     chance.Key
	sharedPart, ownPart float64
	cutAt, hotAt        float64 // in sigmas
	hotRate, tailRate   float64
	unitLines           int            // consecutive lines that have one shared error
	hotUnits            lineset.Bitmap // units whose shared error exceeds hotAt
	marked              lineset.Bitmap // lines that are hot or off
}

// Window returns a window as collectors that report p-values at or under cut see it.
func (w *World) Window(number int64, cut fdr.P) *Window {
	window := w.WindowWith(number, cut, w.calmFaults(number))
	window.Storm = w.storm(number)
	for i, word := range window.Storm.lines {
		window.marked[i] |= word
	}
	window.Ports, window.portKey, window.blackout = w.PortTroubles(number), w.key.Named("ports").At(uint64(number)), w.blackout(number)
	for i, word := range window.blackout.off {
		window.marked[i] |= word
	}
	return window
}

// AllFaults returns the window's truth, its storm included.
func (w *Window) AllFaults() Faults { return w.Storm.over(w.Faults) }

// Faulty reports whether a line has a fault.
func (w *Window) Faulty(line uint32) bool {
	_, faulty := w.Faults.Find(line)
	return faulty || w.Storm.Has(line)
}

// WindowWith is like Window, with the caller's faults in place of the world's.
func (w *World) WindowWith(number int64, cut fdr.P, faults Faults) *Window {
	key := w.key.Named("noise").At(uint64(number))
	rho, unitLines, sides := w.config.Rho, 1, 1.0
	switch w.config.Noise {
	case Independent:
		rho = 0
	case AcrossPort:
		unitLines = PortLines
	case Negative:
		unitLines, sides = 2, 2
	}
	win := &Window{
		Number: number, Faults: faults, world: w, cut: cut, unitLines: unitLines,
		sharedKey: key.At(0), ownKey: key.At(1), tailKey: key.At(2),
		sharedPart: math.Sqrt(rho), ownPart: math.Sqrt(1 - rho),
		cutAt: chance.Sigmas(cut.Float()),
	}
	// This split makes the two tails equally rare, which is about the cheapest.
	win.hotAt = win.cutAt / (win.sharedPart + win.ownPart)
	win.hotRate = min(1, sides*chance.Tail(win.hotAt))
	if rho < 1 {
		win.tailRate = chance.Tail(win.hotAt)
	}
	win.mark(key.At(3))
	return win
}

func (w *Window) mark(key chance.Key) {
	lines := w.world.config.Lines
	units := (lines + w.unitLines - 1) / w.unitLines
	w.hotUnits, w.marked = lineset.NewBitmap(units), slices.Clone(w.world.off)
	for unit := range key.Sample(units, w.hotRate) {
		w.hotUnits.Add(uint32(unit))
		for line := unit * w.unitLines; line < min(lines, (unit+1)*w.unitLines); line++ {
			w.marked.Add(uint32(line))
		}
	}
	for _, fault := range w.Faults {
		w.marked.Add(fault.Line)
	}
}

// Cut returns the weakest p-value that the window's reports hold.
func (w *Window) Cut() fdr.P { return w.cut }

// shared returns the error that a line's collectors share, already weighted.
func (w *Window) shared(line uint32) float64 {
	unit := line / uint32(w.unitLines)
	key := w.sharedKey.At(uint64(unit))
	tail := w.hotRate * key.Uniform()
	if !w.hotUnits.Has(unit) {
		tail = w.hotRate + (1-w.hotRate)*key.Uniform()
	}
	if w.world.config.Noise != Negative {
		return w.sharedPart * chance.Sigmas(tail)
	}
	sign := float64(1 - 2*((key.At(0).Below(2)+int(line))%2))
	return sign * w.sharedPart * chance.Sigmas(tail/2)
}

// side is the sign with which a collector feels the shared error.
func (w *Window) side(collector uint32) float64 {
	if w.world.config.Noise == Negative && collector%2 == 1 {
		return -1
	}
	return 1
}

// hotLine is what all collectors have in common for one hot line.
type hotLine struct {
	position uint32
	own      chance.Key
	fault    Fault
	shared   float64
}

func (w *Window) hotLine(fault Fault) hotLine {
	return hotLine{own: w.ownKey.At(uint64(fault.Line)), fault: fault, shared: w.shared(fault.Line)}
}

// test returns a collector's p-value for a hot line, or 0 if it is above the cut.
func (w *Window) test(line hotLine, collector uint32) fdr.P {
	shift := float64(w.world.Seen(line.fault, collector).Shift)
	return w.pValue(shift + w.side(collector)*line.shared + w.ownPart*line.own.At(uint64(collector)).Normal())
}

func (w *Window) pValue(z float64) fdr.P {
	if z < w.cutAt {
		return 0
	}
	p, _ := fdr.ParseP(chance.Tail(z)) // A tail is always a valid p-value.
	return p
}

// Clear reports whether a fault is clear: whether each of its line's honest
// collectors, given by id, finds a p-value of at most 1e-12.
func (w *Window) Clear(fault Fault, honest []uint32) bool {
	if fault.Obvious() {
		return true
	}
	if w.Storm.Has(fault.Line) {
		return len(honest) > 0 && w.Storm.clear(fault.Line, honest)
	}
	line := w.hotLine(fault)
	return len(honest) > 0 && !slices.ContainsFunc(honest, func(collector uint32) bool {
		return w.test(line, collector) < fdr.Strong
	})
}
