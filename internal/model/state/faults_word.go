package state

// A word holds one bit for each of 64 lines in each field.
type word struct {
	// alerting and blind are as in the last window.
	active, alerting, blind uint64
	// relapsed lines have alerted again after they were seen well, within one fault.
	relapsed uint64
	// kept lines have had anchors stored since their faults began. overdue lines have been owed that for RecoveryWindows.
	kept, overdue uint64
	// well counts an active line's good windows, and waited the windows for which a line has been owed.
	well, waited counter
}

type counter [counterBits]uint64

// increment adds one for some lines, and returns those that have come round to zero.
func (c *counter) increment(lines uint64) (wrapped uint64) {
	for bit := range c {
		c[bit], lines = c[bit]^lines, c[bit]&lines
	}
	return lines
}

func (c *counter) reset(lines uint64) {
	for bit := range c {
		c[bit] &^= lines
	}
}

// counting returns the lines whose count is not zero.
func (c counter) counting() (lines uint64) {
	for _, bit := range c {
		lines |= bit
	}
	return lines
}

func (w *word) owed() uint64 { return (w.active | w.blind) &^ w.kept }

func (w *word) unexplained() uint64 { return w.active &^ w.kept &^ (w.well.counting() &^ w.relapsed) }

func (w *word) lasting() uint64 {
	twice := w.waited
	twice[0] = w.overdue
	return w.unexplained() & twice.counting()
}

// alert drops what was kept before a fault began: only now can the committee say which metrics show it.
func (w *word) alert(lines uint64) {
	w.drop(lines & w.kept &^ w.active)
	w.active |= lines
	w.relapsed |= lines & w.well.counting()
	w.well.reset(lines)
}

// observe takes in one window.
func (w *word) observe(alerts, blind uint64) {
	w.alert(alerts)
	w.alerting, w.blind = alerts, blind
	w.active &^= w.well.increment(w.active &^ alerts &^ blind)
	w.relapsed &= w.active
	w.drop(^(w.active | w.blind))
	w.overdue |= w.waited.increment(w.owed() &^ w.overdue)
}

// drop forgets that some lines were kept, and how long that was waited for.
func (w *word) drop(lines uint64) {
	w.kept &^= lines
	w.overdue &^= lines
	w.waited.reset(lines)
}

func (w *word) keep(lines uint64) {
	w.drop(lines)
	w.kept |= lines
}

func (w *word) accept(lines uint64) {
	w.drop(lines)
	w.active &^= lines
	w.relapsed &^= lines
	w.well.reset(lines)
}
