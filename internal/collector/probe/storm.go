package probe

import "time"

// A storm is more lines falling silent at once than all members' trains could silence. A wide outage therefore waits for no period,
// even while a collector is still measuring its modems.
type storm struct {
	// excess is how many more silences have begun since from than trains can explain, as of at.
	excess   float64
	from, at time.Duration
	// The silences that began from first to last were part of one.
	first, last time.Duration
}

// noteSilence takes the start of one that a spent count might explain, on a line with so many members.
func (s *storm) noteSilence(began time.Duration, seats int) {
	atOnce := float64(seats * mostTrains)
	s.excess = max(s.excess-atOnce*(began-s.at).Seconds()/shortestTrain.Seconds(), 0)
	if s.excess == 0 {
		s.from = began
	}
	s.excess, s.at = s.excess+1, began
	if s.excess > atOnce {
		s.first, s.last = s.from, began+time.Duration(seats)*probeGap
	}
}

// weighStorm takes a line whose probe has just been judged.
func (p *Prober) weighStorm(l *line) {
	s := &l.silences
	if !s.explained || l.modem.Counts > 0 {
		return
	}
	if l.losses.Silent() == 1 {
		p.storm.noteSilence(s.beganAt, l.Seats)
	}
	if p.storm.first <= s.beganAt && s.beganAt < p.storm.last {
		s.explained, s.watchedFrom = false, never
	}
}
