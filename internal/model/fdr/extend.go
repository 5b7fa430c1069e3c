package fdr

// Extend is the global step for a window that has alerts already. It returns the lowest level of the candidates
// that may join them, or LogEs if none may. An alert's level may be understated. The package's comment has the proof.
func (r *Rule) Extend(alerts, candidates *Histogram) LogE {
	var ties []Tie
	for level := LogEs - 1; level >= 0; level-- {
		if lines := alerts[level] + candidates[level]; lines > 0 {
			ties = append(ties, Tie{LogE(level).E(), uint64(lines)})
		}
	}
	size := countLines(ties)
	for i := len(ties) - 1; i >= 0; i-- {
		level := ties[i].E.LogE()
		weakest := uint64(candidates[level])
		if weakest > 0 && (ties[i].E >= r.Ample(int(size)) || r.safe(ties, size)) {
			return level
		}
		size, ties[i].Lines = size-weakest, ties[i].Lines-weakest
		if i == len(ties)-1 && ties[i].Lines == 0 {
			ties = ties[:i]
		}
	}
	return LogEs
}

// Ample returns the least e-value that pays for its own place among so many alerts, whatever the others are.
func (r *Rule) Ample(alerts int) E {
	return max(r.least, E(mulDiv(uint64(r.threshold(uint64(alerts))), WholeSlack, uint64(WholeSlack-r.params.Slack))+1))
}

// Reach returns a level under which no line can ever alert. It takes the highest levels that
// some lines can reach, and the number of all other lines that alert or may do so.
func (r *Rule) Reach(highest *Histogram, others int) LogE {
	reach, size := LogE(LogEs), uint64(others)
	for level := LogEs - 1; level >= 0; level-- {
		size += uint64(highest[level])
		if highest[level] > 0 && LogE(level).E() >= r.floor(size) {
			reach = LogE(level)
		}
	}
	return reach
}

// floor returns the least e-value of any one of so many alerts.
func (r *Rule) floor(size uint64) E {
	return max(r.least, r.threshold(size*uint64(r.params.Discount)))
}
