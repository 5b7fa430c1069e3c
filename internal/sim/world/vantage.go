package world

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/sim/chance"
)

// partialWindows is how long a fault lasts that only some collectors see.
const partialWindows = 3

// withPartial adds a window's partial faults to the others. Each is on one line that is otherwise healthy.
func (w *World) withPartial(faults Faults, window int64) Faults {
	rate := w.config.Vantage * w.config.Faults / float64(w.config.Lines)
	for line := range w.key.Named("partial").At(uint64(window/partialWindows)).Sample(w.config.Lines, rate) {
		if at, taken := faults.search(uint32(line)); !taken && !w.Off(uint32(line)) {
			faults = slices.Insert(faults, at, Fault{Line: uint32(line), Shift: ClearShift, Partial: true})
		}
	}
	return faults
}

// Seen returns a fault as one collector meets it. The shift is 0 if the fault is
// not on that collector's path to the line. A weak fault is scaled by the collector's sensitivity.
func (w *World) Seen(fault Fault, collector uint32) Fault {
	if fault.Shift == 0 || fault.Obvious() {
		return fault
	}
	line := w.vantageKey.At(uint64(fault.Line))
	path := line.At(uint64(collector))
	switch {
	case fault.Partial && path.Uniform() > line.Uniform(): // Each line has its own share of collectors that see it.
		fault.Shift = 0
	case !fault.Partial && w.config.Sensitivity > 0:
		fault.Shift = min(ClearShift-1, fault.Shift*float32(math.Exp(w.config.Sensitivity*chance.Sigmas(path.Uniform()))))
	}
	return fault
}
