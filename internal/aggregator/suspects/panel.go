package suspects

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// consensus is what a majority says about each line. A majority always holds
// an honest collector, so liars cannot make one up.
type consensus struct {
	seen, dark, passed, backed, faulty, beyondDoubt lineset.Bitmap
	// doubted lines are faulty, and yet passed by some report.
	doubted lineset.Bitmap
}

// conduct compares one report with its committee's consensus.
type conduct struct {
	listed, marked int // its entries at or under the cut, and at or under marked
	noData         int // lines that a majority has a verdict on, and it has not

	confirmed          int // its entries on faulty lines
	unbacked, invented int // its entries, and its strong ones, on lines that a majority passed
	hidden, denied     int // faulty lines, and those beyond doubt, that it passed
	dark               int // its strong entries on lines of which a majority has no data
}

// panel is one committee's reports of one window. It handles lines 64 at a time, so floods and storms cost little.
type panel struct {
	rule    *fdr.Rule
	lines   int
	present int      // reports
	ballots []ballot // by seat; empty for a missing report
	consensus
	total struct{ seen, dark, faulty, beyondDoubt int }
}

// panels lends its tables, which would otherwise be a quarter of an aggregator's garbage.
var panels = sync.Pool{New: func() any { return new(panel) }}

// convene returns the panel of a window's reports, to be put back in panels.
// It returns nil if too few reported to hold a majority.
func convene(lines int, reports []*fdr.Report, rule *fdr.Rule) *panel {
	present := 0
	for _, report := range reports {
		present += int(one(report != nil))
	}
	if present < rule.Need() {
		return nil
	}
	p := panels.Get().(*panel)
	p.rule, p.lines, p.present = rule, lines, present
	p.ballots = slices.Grow(p.ballots[:0], len(reports))[:len(reports)]
	for seat, report := range reports {
		p.ballots[seat].fill(lines, report, rule.Cut())
	}
	p.agree()
	return p
}

func (p *panel) agree() {
	empty(p.lines, &p.seen, &p.dark, &p.passed, &p.backed, &p.faulty, &p.beyondDoubt, &p.doubted)
	need, most := p.rule.Need(), p.most()
	for i := range p.seen {
		var listed, strong, flagrant, noData, notPassed lineset.Counts
		for seat := range p.ballots {
			if b := &p.ballots[seat][i]; b.listed|b.noData != 0 {
				listed.Add(b.listed)
				strong.Add(b.strong)
				flagrant.Add(b.flagrant)
				noData.Add(b.noData)
				notPassed.Add(b.listed | b.noData)
			}
		}
		exist := ^uint64(0) >> max(0, 64*(i+1)-p.lines)
		p.seen[i], p.dark[i] = exist&^noData.AtLeast(p.present-need+1), noData.AtLeast(need)
		p.passed[i], p.backed[i] = exist&^notPassed.AtLeast(p.present-need+1), listed.AtLeast(need)
		if p.backed[i] != 0 {
			p.faulty[i], p.beyondDoubt[i] = strong.AtLeast(need), flagrant.AtLeast(need)|strong.AtLeast(most)
			p.doubted[i] = p.faulty[i] &^ notPassed.AtLeast(p.present)
		}
	}
	size := func(set lineset.Bitmap) int { return common(set, set) }
	p.total.seen, p.total.dark, p.total.faulty, p.total.beyondDoubt = size(p.seen), size(p.dark), size(p.faulty), size(p.beyondDoubt)
}

// empty makes each set an empty one with room for so many lines, reusing its memory.
func empty(lines int, sets ...*lineset.Bitmap) {
	for _, set := range sets {
		*set = append((*set)[:0], make(lineset.Bitmap, (lines+63)/64)...)
	}
}

// most returns a number of seats that holds several honest collectors.
func (p *panel) most() int { return p.rule.Need() + max(1, p.rule.Need()/2) }

// strong returns how many reports on a line are strong.
func (p *panel) strong(line uint32) (n int) {
	for _, b := range p.ballots {
		n += int(b[line/64].strong >> (line % 64) & 1)
	}
	return n
}

func (p *panel) compare(seat int) conduct {
	c, count := conduct{hidden: p.total.faulty, denied: p.total.beyondDoubt}, bits.OnesCount64
	for i := range p.ballots[seat] {
		b := &p.ballots[seat][i]
		if b.listed|b.noData == 0 {
			continue
		}
		c.listed += count(b.listed)
		c.unbacked += count(b.listed & p.passed[i])
		if b.marked|b.noData|p.backed[i] == 0 { // As in most words of an honest report.
			continue
		}
		c.marked += count(b.marked & b.listed)
		c.noData += count(b.noData & p.seen[i])
		c.confirmed += count(b.listed & p.faulty[i])
		c.invented += count(b.strong & p.passed[i])
		c.dark += count(b.strong & p.dark[i])
		c.hidden -= count((b.listed | b.noData) & p.faulty[i])
		c.denied -= count((b.listed | b.noData) & p.beyondDoubt[i])
	}
	return c
}

// typical returns a count that a majority does not exceed, so liars cannot
// push it under the least honest one. It sorts the counts.
func (p *panel) typical(counts []int) int {
	slices.Sort(counts)
	return counts[p.rule.Need()-1]
}

func one(b bool) uint8 {
	if b {
		return 1
	}
	return 0
}
