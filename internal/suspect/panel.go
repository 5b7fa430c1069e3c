package suspect

import (
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/evidence"
)

// Levels of evidence besides the cut and evidence.Strong.
const (
	marked   evidence.P = 20 << 10 // p = 2^-20, about 1e-6
	flagrant evidence.P = 60 << 10 // p = 2^-60, about 1e-18
)

// tally counts what a committee's reports say about one line.
type tally struct{ listed, strong, flagrant, noData uint8 }

// consensus is what a majority says about one line. A majority always holds
// an honest collector, so liars cannot make one up.
type consensus struct{ seen, dark, passed, faulty, beyondDoubt bool }

// conduct compares one report with its committee's consensus.
type conduct struct {
	listed, marked int // its entries at or under the cut, and at or under marked
	noData         int // lines that a majority has a verdict on, and it has not

	confirmed          int // its entries on faulty lines
	unbacked, invented int // its entries, and its strong ones, on lines that a majority passed
	hidden, denied     int // faulty lines, and those beyond doubt, that it passed
	dark               int // its strong entries on lines of which a majority has no data
}

// panel is one committee's reports of one window.
type panel struct {
	rule     *evidence.Rule
	lines    int
	present  int         // reports
	tallies  []tally     // by position
	verdicts []consensus // by position
	total    struct{ seen, dark, faulty, beyondDoubt int }
}

// panels lends its tables, which would otherwise be a quarter of an aggregator's garbage.
var panels = sync.Pool{New: func() any { return new(panel) }}

// convene returns the panel of a window's reports, to be put back in panels.
// It returns nil if too few reported to hold a majority.
func convene(lines int, reports []*evidence.Report, rule *evidence.Rule) *panel {
	present := slices.DeleteFunc(slices.Clone(reports), func(r *evidence.Report) bool { return r == nil })
	if len(present) < rule.Need() {
		return nil
	}
	p := panels.Get().(*panel)
	*p = panel{rule: rule, lines: lines, present: len(present), tallies: append(p.tallies[:0], make([]tally, lines)...), verdicts: slices.Grow(p.verdicts[:0], lines)[:lines]}
	p.agree(present)
	return p
}

func (p *panel) agree(reports []*evidence.Report) {
	tallies, cut := p.tallies, p.rule.Cut()
	for _, report := range reports {
		for i, line := range report.Lines {
			t, value := &tallies[line], report.P[i]
			t.listed += one(value >= cut)
			t.strong += one(value >= evidence.Strong)
			t.flagrant += one(value >= flagrant)
		}
		for _, line := range report.NoData {
			tallies[line].noData++
		}
	}
	need, most := p.rule.Need(), p.most()
	for line, t := range tallies {
		verdicts := len(reports) - int(t.noData)
		c := consensus{
			seen:        verdicts >= need,
			dark:        int(t.noData) >= need,
			passed:      verdicts-int(t.listed) >= need,
			faulty:      int(t.strong) >= need,
			beyondDoubt: int(t.flagrant) >= need || int(t.strong) >= most,
		}
		p.verdicts[line] = c
		p.total.seen += int(one(c.seen))
		p.total.dark += int(one(c.dark))
		p.total.faulty += int(one(c.faulty))
		p.total.beyondDoubt += int(one(c.beyondDoubt))
	}
}

// most returns a number of seats that holds several honest collectors.
func (p *panel) most() int { return p.rule.Need() + max(1, p.rule.Need()/2) }

func (p *panel) compare(report *evidence.Report) conduct {
	c, cut := conduct{hidden: p.total.faulty, denied: p.total.beyondDoubt}, p.rule.Cut()
	for i, line := range report.Lines {
		v, value := p.verdicts[line], report.P[i]
		if value < cut {
			continue
		}
		c.listed++
		c.confirmed += int(one(v.faulty))
		c.marked += int(one(value >= marked))
		c.unbacked += int(one(v.passed))
		c.invented += int(one(v.passed && value >= evidence.Strong))
		c.dark += int(one(v.dark && value >= evidence.Strong))
		c.hidden -= int(one(v.faulty))
		c.denied -= int(one(v.beyondDoubt))
	}
	for _, line := range report.NoData {
		v := p.verdicts[line]
		c.noData += int(one(v.seen))
		c.hidden -= int(one(v.faulty))
		c.denied -= int(one(v.beyondDoubt))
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
