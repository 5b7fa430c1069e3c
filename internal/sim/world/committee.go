package world

import (
	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/sim/chance"
)

// A Committee is one window of the lines that some collectors test together.
// It is immutable.
type Committee struct {
	Window *Window
	// Lines holds the line id at each position.
	Lines []uint32
	// Faulty and Off hold positions, ascending.
	Faulty, Off []uint32

	hot []hotLine
}

// Committee returns the window's view of lines, which ascend. It tests one bit
// for each line; everything else costs only what is near the cut.
func (w *Window) Committee(lines []uint32) *Committee {
	c := &Committee{Window: w, Lines: lines}
	for position, line := range lines {
		if !w.marked.Has(line) {
			continue
		}
		if w.world.Off(line) {
			c.Off = append(c.Off, uint32(position))
			continue
		}
		fault, faulty := w.Faults.Find(line)
		if faulty {
			c.Faulty = append(c.Faulty, uint32(position))
		}
		hot := w.hotLine(Fault{Line: line, Shift: fault.Shift})
		hot.position = uint32(position)
		c.hot = append(c.hot, hot)
	}
	return c
}

// Honest returns the report of the collector with this id, if it is honest.
// The committee's reports share one NoData slice.
func (c *Committee) Honest(collector uint32) *evidence.Report {
	w := c.Window
	room := len(c.Faulty) + 8
	report := &evidence.Report{Lines: make([]uint32, 0, room), P: make([]evidence.P, 0, room), NoData: c.Off}
	if len(c.Lines) == 0 {
		return report
	}
	add := func(position uint32, p evidence.P) {
		if p >= w.cut {
			report.Lines, report.P = append(report.Lines, position), append(report.P, p)
		}
	}
	hot := c.hot
	addHotBefore := func(position int) {
		for ; len(hot) > 0 && int(hot[0].position) < position; hot = hot[1:] {
			add(hot[0].position, w.test(hot[0], collector))
		}
	}
	tailKey := w.tailKey.At(uint64(c.Lines[0])).At(uint64(collector))
	for position, key := range tailKey.Sample(len(c.Lines), w.tailRate) {
		addHotBefore(position)
		if line := c.Lines[position]; !w.marked.Has(line) {
			own := chance.Sigmas(w.tailRate * key.Uniform())
			add(uint32(position), w.pValue(w.side(collector)*w.shared(line)+w.ownPart*own))
		}
	}
	addHotBefore(len(c.Lines))
	return report
}
