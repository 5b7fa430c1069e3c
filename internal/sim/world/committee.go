package world

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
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
	// households has those of Off that say why.
	households []uint32

	hot []hotLine
	// stormy holds the positions of the storm's lines, and levels their levels.
	stormy []uint32
	levels []fdr.P
}

// Committee returns the window's view of lines, which ascend. It tests one bit
// for each line; everything else costs only what is near the cut.
func (w *Window) Committee(lines []uint32) *Committee {
	c := &Committee{Window: w, Lines: lines}
	for position, line := range lines {
		if !w.marked.Has(line) && !w.world.lacks(line) {
			continue
		}
		if dark := w.blackout.off.Has(line); dark || w.world.Off(line) {
			c.Off = append(c.Off, uint32(position))
			if dark || w.world.households.Has(line) {
				c.households = append(c.households, uint32(position))
			}
			continue
		}
		if w.Storm.Has(line) {
			c.Faulty = append(c.Faulty, uint32(position))
			c.stormy, c.levels = append(c.stormy, uint32(position)), append(c.levels, w.Storm.level(line))
			continue
		}
		fault, faulty := w.Faults.Find(line)
		if faulty {
			c.Faulty = append(c.Faulty, uint32(position))
		}
		fault.Line = line
		hot := w.hotLine(fault)
		hot.position = uint32(position)
		c.hot = append(c.hot, hot)
	}
	return c
}

// Honest returns the report of the collector with this id, if it is honest.
// The committee's reports may share their slices of positions.
func (c *Committee) Honest(collector uint32) *fdr.Report {
	calm := c.calm(collector)
	if len(c.stormy) == 0 {
		return calm
	}
	storm, size := c.Window.Storm, len(c.stormy)+len(calm.Lines)
	report, own := &fdr.Report{Lines: c.stormy, P: make([]fdr.P, 0, size), NoData: c.Off, Off: c.households}, storm.seenBy(collector)
	mixed, next := len(calm.Lines) > 0, 0
	if mixed {
		report.Lines = make([]uint32, 0, size)
	}
	for i, position := range c.stormy {
		for ; next < len(calm.Lines) && calm.Lines[next] < position; next++ {
			report.Lines, report.P = append(report.Lines, calm.Lines[next]), append(report.P, calm.P[next])
		}
		if report.P = append(report.P, storm.test(own, c.Lines[position], c.levels[i])); mixed {
			report.Lines = append(report.Lines, position)
		}
	}
	report.Lines, report.P = slices.Clip(append(report.Lines, calm.Lines[next:]...)), append(report.P, calm.P[next:]...)
	return report
}

// calm returns an honest collector's report on the lines outside the storm.
func (c *Committee) calm(collector uint32) *fdr.Report {
	w := c.Window
	room := len(c.Faulty) - len(c.stormy) + 8
	report := &fdr.Report{Lines: make([]uint32, 0, room), P: make([]fdr.P, 0, room), NoData: c.Off, Off: c.households}
	if len(c.Lines) == 0 {
		return report
	}
	add := func(position uint32, p fdr.P) {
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
		if line := c.Lines[position]; !w.marked.Has(line) && !w.world.lacks(line) {
			own := chance.Sigmas(w.tailRate * key.Uniform())
			add(uint32(position), w.pValue(w.side(collector)*w.shared(line)+w.ownPart*own))
		}
	}
	addHotBefore(len(c.Lines))
	return report
}
