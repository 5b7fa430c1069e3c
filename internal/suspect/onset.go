package suspect

// onsets remembers how a committee came to agree on its faulty lines.
//
// Collectors that poll a line seldom, each at its own time, learn of its fault
// one by one, and of its recovery too. On such a line, one that differs is only
// behind or ahead, until the count of strong reports has stood for a whole Span.
type onsets struct {
	// rising marks the lines that, in each of the last two windows, had many strong reports while a majority passed them.
	// With a seat missing, a line goes on rising while neither side has a majority.
	rising  [2]map[uint32]bool
	gradual map[uint32]count // the faulty lines that had been rising
	// ahead is how many seats have claimed most lines, and may yet be right. They are no flood.
	ahead int
}

// count is a line's number of strong reports, and the windows for which it has stood.
type count struct {
	strong uint8
	stood  int
}

// excuse takes a window's consensus, and withdraws it where it may still be forming.
func (o *onsets) excuse(p *panel) {
	many := max(0, p.floods()-o.ahead) + max(1, p.rule.Need()/4)
	rising, gradual := map[uint32]bool{}, map[uint32]count{}
	for position, t := range p.tallies {
		line := uint32(position)
		if !p.verdicts[line].faulty {
			if int(t.strong) >= many && (p.verdicts[line].passed || o.rising[0][line]) {
				rising[line] = true
			}
			continue
		}
		c, known := o.gradual[line]
		if rose := o.rising[0][line] && o.rising[1][line]; !known && !rose {
			continue
		}
		if c.strong != t.strong {
			c = count{strong: t.strong}
		}
		if c.stood++; c.stood <= Span {
			p.doubt(line)
		}
		gradual[line] = c
	}
	o.rising, o.gradual = [2]map[uint32]bool{rising, o.rising[0]}, gradual
}

// floods returns how many strong reports an ordinary line has. They say nothing of any.
func (p *panel) floods() int {
	strong, passed := 0, 0
	for line, t := range p.tallies {
		if p.verdicts[line].passed {
			strong, passed = strong+int(t.strong), passed+1
		}
	}
	return (strong + passed/2) / max(1, passed)
}

// doubt takes back the consensus that a line is faulty.
func (p *panel) doubt(line uint32) {
	v := &p.verdicts[line]
	p.total.faulty--
	p.total.beyondDoubt -= int(one(v.beyondDoubt))
	v.faulty, v.beyondDoubt = false, false
}
