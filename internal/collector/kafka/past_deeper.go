package kafka

// A new line's states may have been passed over, so the past is read afresh whenever the lines change. A deep past takes days,
// and lines change daily. So the deepest reading also goes on, in turns with the fresh one, for the lines that it began with.

// followDuty begins a fresh reading if the duty has changed. The caller holds the lock.
func (p *partition) followDuty(duty *Duty) {
	if p.generation != duty.Generation && p.generation != 0 && len(duty.OnChange) > 0 {
		switch {
		case duty.Generation != p.generation+1 || duty.Configured > p.generation: // A line may have left and come back, or other metrics may be states.
			p.deeper = past{}
		case p.deeper.to == 0:
			p.deeper = p.past
		}
		p.past = pastBefore(p.at.Offset)
	}
	if p.generation != duty.Generation && p.deeper.to != 0 {
		p.deeper.noteNewcomers(p.readFor, duty)
	}
	p.generation, p.readFor = duty.Generation, duty.Lines
}

func (p *past) noteNewcomers(before map[string]int, duty *Duty) {
	now := map[string]bool{}
	for line := range duty.Lines {
		if _, had := before[line]; !had || p.newcomers[line] {
			now[line] = true
		}
	}
	p.newcomers = now
	for name := range p.states {
		if now[name.line] || !duty.hasLine(name.line) {
			delete(p.states, name)
		}
	}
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
		for line, here := range p.Lines {
			here.pastRead = here.pastRead || !p.deeper.newcomers[line]
		}
	}
	if finished || p.past.to <= p.deeper.from {
		p.deeper = past{}
	}
}
