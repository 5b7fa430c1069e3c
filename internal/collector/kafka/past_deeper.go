package kafka

// A new line's states may have been passed over, so the past is read afresh whenever the scope widens. A deep past takes days,
// and lines change daily. So the deepest reading also goes on, in turns with the fresh one, for the lines that it began with.

// followScope begins a fresh reading if the scope has widened. All later records must be read for a duty of that generation, or a later one.
// It does so even if no state is known to be sent on change, since the past may have the first. The caller holds the lock.
func (p *partition) followScope(s *scope, generation int32) {
	if p.past.generation == 0 { // Nothing has been read yet.
		p.past.generation = generation
	}
	if p.past.generation >= min(s.widened, generation) {
		return
	}
	p.finishedFor = p.readFor()
	switch {
	case p.past.generation < s.renewed:
		p.deeper = past{}
	case p.deeper.to == 0:
		p.deeper = p.past
	}
	p.past.generation = generation
	p.past.beginBefore(p.at.Offset)
}

// readFor returns the latest generation for whose lines the past has been read to its start, or 0.
func (p *partition) readFor() int32 {
	if p.past.to == 0 {
		return p.past.generation
	}
	return p.finishedFor
}

// takeTurn returns the reading that is to fetch next. A fresh one has its free bytes first.
func (p *partition) takeTurn() *past {
	if p.reading == &p.past && p.deeper.to != 0 && p.past.bytes >= freePast {
		p.reading = &p.deeper
	} else {
		p.reading = &p.past
	}
	return p.reading
}

// settleDeeper follows the end of a stretch. The deeper reading is over once it reaches the start, or is overtaken. The caller holds the lock.
func (p *partition) settleDeeper() {
	finished := p.reading == &p.deeper && p.deeper.to == 0
	if finished {
		p.finishedFor = max(p.finishedFor, p.deeper.generation)
	}
	if finished || p.past.to <= p.deeper.from {
		p.deeper = past{}
	}
}
