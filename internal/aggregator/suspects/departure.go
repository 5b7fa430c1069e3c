package suspects

import (
	"math"
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// departure is how badly a seat behaved in one window, and on how many lines.
type departure struct {
	weight, lines int
	dispute       *dispute // until it is settled
}

// The weights of departures. An honest collector makes faint ones by missing
// brief faults, and slight ones by catching them alone. A grave one is far beyond that.
const (
	faint   = 1 // a Span of these names nobody
	slight  = 5 * faint
	grave   = 3 * slight
	damning = 5 * grave // names a collector
)

// norms are what a typical member's report holds. Honest collectors disagree
// about weak faults, so each limit is scaled to how many of those there may be.
type norms struct {
	listed, marked int // counting lines without data
	ahead          int // faults that it has seen before its committee, when each polls the lines in an order of its own
	outliers       int // not counting lines without data, or faulty ones
}

// departures judges each seat's report, for each Behaviour.
func (s *Scorer) departures(p *panel, reports []*fdr.Report, every int) [][behaviours]departure {
	conducts, usual := p.survey(reports)
	s.faults.follow(p, reports)
	flooders := 0
	for _, c := range conducts {
		flooders += int(one(p.floods(c, usual)))
	}
	judged := make([][behaviours]departure, len(reports))
	for seat, report := range reports {
		c, d := conducts[seat], &judged[seat]
		if d[withholds] = p.withholding(c, report); report == nil {
			continue
		}
		s.habits[seat].note(c, usual, p.floods(c, usual))
		s.habits[seat].misses.note(p, &s.past, seat, report.NoData, every, flooders)
		d[floods] = s.flooding(p, seat, c, every)
		if every > 1 {
			d[hides] = s.hidingSeldom(seat, c, usual, every)
		} else if d[hides] = s.hiding(p, seat, c, usual); d[hides].weight > 0 {
			d[hides].dispute = s.past.hide(seat, report.NoData)
		}
	}
	return judged
}

// survey returns each seat's conduct, and the committee's norms.
func (p *panel) survey(reports []*fdr.Report) ([]conduct, norms) {
	conducts := make([]conduct, len(reports))
	listed := slices.Repeat([]int{math.MaxInt32}, len(reports))
	markedLines, invented, outliers := slices.Clone(listed), slices.Clone(listed), slices.Clone(listed)
	for seat, report := range reports {
		if report != nil {
			c := p.compare(seat)
			conducts[seat], listed[seat], markedLines[seat], invented[seat] = c, c.listed+c.noData, c.marked+c.noData, c.invented
			outliers[seat] = c.listed - c.confirmed
		}
	}
	return conducts, norms{listed: p.typical(listed), marked: p.typical(markedLines), ahead: p.typical(invented), outliers: p.typical(outliers)}
}

func (p *panel) floods(c conduct, usual norms) bool {
	byChance := 20 + int(4*float64(p.lines)*p.rule.Cut().Float())
	return c.invented >= 3+usual.listed/4+3*usual.ahead || c.unbacked > byChance+2*usual.listed
}

// flooding weighs a seat's flood, if its habit has just noted one.
func (s *Scorer) flooding(p *panel, seat int, c conduct, every int) departure {
	habit := &s.habits[seat]
	d := departure{weight: habit.floodWeight(every), lines: c.unbacked}
	switch {
	case habit.floods > 0 && c.dark >= max(3, p.total.dark): // No poll, however timed, finds a fault on every modem that is off.
		d.weight = grave
	case d.weight > 0 && every <= 1:
		d.dispute = s.past.flood(seat)
	}
	return d
}

// hiding weighs the faults that a seat passes by how long they have stood. One
// that is over within a window can fall between two of its polls, and one that
// flaps can do so a few times.
func (s *Scorer) hiding(p *panel, seat int, c conduct, usual norms) departure {
	d := departure{lines: c.hidden}
	if c.hidden == 0 {
		return d
	}
	passes := func(suits func(fault) bool) bool { return s.faults.passed(seat, suits) > usual.marked/10 }
	plain := func(f fault) bool {
		return f.windows >= lasting || f.doubtless >= 3 && bits.OnesCount64(f.witnesses) >= p.most()
	}
	switch {
	case passes(plain):
		d.weight = damning
	case passes(func(f fault) bool { return f.doubtless >= 2 }):
		d.weight = grave
	case c.denied > usual.marked/10 || c.hidden > usual.marked/3:
		d.weight = faint
	}
	return d
}

// hidingSeldom is hiding for a committee that polls every so many windows.
func (s *Scorer) hidingSeldom(seat int, c conduct, usual norms, every int) departure {
	if c.hidden > 0 && s.faults.passed(seat, func(f fault) bool { return int(f.windows) >= lasting*every }) > usual.marked/10 {
		return departure{weight: damning, lines: c.hidden}
	}
	return departure{}
}

func (p *panel) withholding(c conduct, report *fdr.Report) departure {
	switch {
	case report == nil:
		return departure{weight: slight, lines: p.total.seen}
	case 2*c.noData > p.total.seen:
		return departure{weight: slight, lines: c.noData}
	}
	return departure{}
}
