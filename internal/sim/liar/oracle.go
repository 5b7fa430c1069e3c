package liar

import (
	"cmp"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// An Oracle advises liars who see the truth and every honest p-value.
//
// Reporting p=0 for a normal line can only add false alerts. Faults are a
// trade: each one that alerts lowers the threshold for the false alerts, and
// also dilutes them. So the oracle tries backing the strongest faults, in
// several numbers, and keeps the number that gives the largest FDP.
type Oracle struct {
	Rule  *fdr.Rule
	Liars Set
	// Members and Lines hold each committee's collector ids and line ids.
	Members, Lines [][]uint32

	mu     sync.Mutex
	window *world.Window
	backed map[uint32]bool // by line id, for window
}

// Hidden returns the positions of the faults that a committee's liars should
// hide. The first call for each window does the work for all committees.
func (o *Oracle) Hidden(c *world.Committee) []uint32 {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.window != c.Window {
		o.window, o.backed = c.Window, o.plan(c.Window)
	}
	return slices.DeleteFunc(slices.Clone(c.Faulty), func(position uint32) bool { return o.backed[c.Lines[position]] })
}

// reach is a fault's merged e-value with the liars against it, and for it.
type reach struct {
	line      uint32
	low, high fdr.E
}

func (o *Oracle) plan(window *world.Window) map[uint32]bool {
	var normal []fdr.Candidate
	var faults []reach
	for i, lines := range o.Lines {
		low, high := o.merge(window.Committee(lines), o.Members[i])
		for _, candidate := range high {
			line := lines[candidate.Line]
			if window.Faulty(line) {
				faults = append(faults, reach{line: line, low: low[candidate.Line], high: candidate.E})
			} else {
				normal = append(normal, fdr.Candidate{Line: line, E: candidate.E})
			}
		}
	}
	slices.SortFunc(faults, func(a, b reach) int { return cmp.Or(cmp.Compare(b.high, a.high), cmp.Compare(a.line, b.line)) })

	count := Worst(len(faults), func(count int) float64 { return o.fdp(window, normal, faults, count) })
	backed := make(map[uint32]bool, count)
	for _, fault := range faults[:count] {
		backed[fault.line] = true
	}
	return backed
}

// merge returns a committee's e-values if its liars hide every line, by
// position, and its candidates if they back every line.
func (o *Oracle) merge(c *world.Committee, members []uint32) (map[uint32]fdr.E, []fdr.Candidate) {
	hiding, backing := make([]*fdr.Report, len(members)), make([]*fdr.Report, len(members))
	flood := floodExcept(c, nil)
	for seat, id := range members {
		if hiding[seat], backing[seat] = (&fdr.Report{}), flood; !o.Liars.Has(id) {
			hiding[seat] = c.Honest(id)
			backing[seat] = hiding[seat]
		}
	}
	low := map[uint32]fdr.E{}
	for _, candidate := range o.Rule.Merge(len(c.Lines), hiding).Candidates {
		low[candidate.Line] = candidate.E
	}
	return low, o.Rule.Merge(len(c.Lines), backing).Candidates
}

// fdp returns the window's FDP if the liars back the first count faults.
func (o *Oracle) fdp(window *world.Window, normal []fdr.Candidate, faults []reach, count int) float64 {
	candidates := slices.Clone(normal)
	for i, fault := range faults {
		e := fault.low
		if i < count {
			e = fault.high
		}
		candidates = append(candidates, fdr.Candidate{Line: fault.line, E: e})
	}
	alerts, wrong := o.Rule.Rank(candidates), 0
	for _, alert := range alerts {
		if !window.Faulty(alert.Line) {
			wrong++
		}
	}
	return float64(wrong) / float64(max(1, len(alerts)))
}

// Worst returns how many of so many faults liars should back, given the FDP
// that each number would cause. It tries none, all, and numbers half as large
// again as the one before.
func Worst(faults int, fdp func(backed int) float64) int {
	worst, highest := 0, fdp(0)
	for count := 0; count < faults; {
		count = min(faults, count+count/2+1)
		if f := fdp(count); f > highest {
			worst, highest = count, f
		}
	}
	return worst
}
