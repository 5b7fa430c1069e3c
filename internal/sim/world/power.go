package world

import "github.com/quorvet/quorvet/internal/model/lineset"

const (
	// A power cut takes a stretch of lines, which ignores the ends of ports and nodes.
	powerCutLines = 4*PortLines + PortLines/2
	// lostGasps is the share of them whose dying gasps are lost, so that they look broken.
	lostGasps = 0.1
	// In half of all power cuts, one port's fibre is cut too, from so many windows into it.
	fibreCutAfter = 8
)

// A blackout is what power cuts do to one window.
type blackout struct {
	// off has the lines that say that they have lost their power, and cut those that have lost their signal.
	off, cut lineset.Bitmap
	// faults are those lines, and the ones whose gasps were lost.
	faults []Episode
}

func (w *World) blackout(window int64) (b blackout) {
	if w.config.PowerCuts == 0 {
		return b
	}
	b.off, b.cut = lineset.NewBitmap(w.config.Lines), lineset.NewBitmap(w.config.Lines)
	nodes := (w.config.Lines + NodeLines - 1) / NodeLines
	for node, draw := range w.key.Named("power").At(uint64(window/PlaceCycle)).Sample(nodes, w.config.PowerCuts) {
		age, first := during(draw.At(0), window), node*NodeLines+draw.At(1).Below(NodeLines)
		if age == 0 {
			continue
		}
		cutPort := -1
		if age > fibreCutAfter && draw.At(2).Below(2) == 0 {
			cutPort = first/PortLines + 2
		}
		for line := first; line < min(first+powerCutLines, w.config.Lines); line++ {
			switch {
			case w.Off(uint32(line)):
			case line/PortLines == cutPort:
				b.cut.Add(uint32(line))
				fallthrough
			case draw.At(3).At(uint64(line)).Uniform() < lostGasps:
				b.faults = append(b.faults, Episode{First: uint32(line), Lines: 1, Shift: ClearShift})
			default:
				b.off.Add(uint32(line))
			}
		}
	}
	return b
}

// SwitchedOff returns the lines that honest collectors call off in a window, ascending.
func (w *World) SwitchedOff(window int64) []uint32 {
	return lineset.SetOf(w.households.IDs()...).Union(lineset.SetOf(w.blackout(window).off.IDs()...)).IDs()
}

// LostSignal reports whether a line's fibre has been cut inside a power cut.
func (w *Window) LostSignal(line uint32) bool { return w.blackout.cut.Has(line) }
