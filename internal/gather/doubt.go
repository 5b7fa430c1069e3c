package gather

import "iter"

// complete reports whether nothing more is wanted of a committee.
func (t *Tally) complete(i int) bool {
	return len(t.term.Committees[i].Lines) == 0 || t.suffice(i, t.committees[i].merged())
}

// suffice reports whether seats are all that are awaited, and enough to alert.
// With fewer, those that are gone have until the grace to show up.
func (t *Tally) suffice(i int, seats uint64) bool {
	return t.committees[i].awaited&^seats == 0 && count(seats) >= t.term.Merger.Need()
}

// dark reports whether so many awaited reports are not among seats that any line could be a clear fault.
func (t *Tally) dark(i int, seats uint64) bool {
	return count(t.committees[i].awaited&^seats) >= t.term.Merger.Need()
}

// doubtful reports whether the awaited reports that a committee's view lacks could make
// a clear fault, or those that have come could cure a blind line.
func (t *Tally) doubtful(i int) bool {
	for range t.doubtfulLines(i) {
		return true
	}
	return t.dark(i, t.committees[i].merged()) || t.curable(i)
}

// curable reports whether shards hold reports that could cure one of a committee's blind lines.
func (t *Tally) curable(i int) bool {
	_, union := t.holdings(i)
	return t.cures(i, union)
}

// cures reports whether seats are so many more than a committee's view has, that
// they could give one of its blind lines the verdicts that an alert needs.
func (t *Tally) cures(i int, seats uint64) bool {
	view := t.committees[i].view
	return view != nil && len(view.Blind) > 0 && count(seats)-count(view.Seats) >= t.term.Merger.Need()-view.BlindVerdicts
}

// doubtfulLines yields the lines with some strong reports, which the awaited ones could make
// enough, and the contested lines that another report could spare from being named blind.
func (t *Tally) doubtfulLines(i int) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		c := &t.committees[i]
		if c.view == nil {
			return
		}
		enough := t.term.Merger.Need() - count(c.awaited&^c.view.Seats)
		for _, line := range c.view.Unsettled {
			if line.Strong >= enough && !yield(t.term.Committees[i].Lines[line.Line]) {
				return
			}
		}
		if len(c.view.Contested) == 0 || !t.mayGrow(i) {
			return
		}
		for _, position := range c.view.Contested {
			if !yield(t.term.Committees[i].Lines[position]) {
				return
			}
		}
	}
}

// mayGrow reports whether shards hold reports that a committee's view lacks, or it is early and some are awaited.
func (t *Tally) mayGrow(i int) bool {
	c := &t.committees[i]
	_, union := t.holdings(i)
	return c.worth(union) > c.worth(c.merged()) || t.early && c.awaited&^c.merged() != 0
}
