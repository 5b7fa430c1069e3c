package detect

import "math"

// teach passes a finding on to the pools. A lesson waits for one window, and the
// windows on either side of an episode teach nothing, since they hold its edges.
func (t *track) teach(f *finding, s *series) {
	e := &t.Episode
	now, least := f.own(s), s.far()
	if e.Length > 0 || s.Held {
		least *= float32(calmScore) / farScore
	}
	switch stray := s.eventful() && e.dwarfs(now); {
	case now >= least && !stray:
		if e.extend(f, t, s); e.lingers() && f.pools.admit() {
			f.pools.each(func(p *pool) { p.Lengths.Lingered++ })
		}
		t.Pending.Valid = false
	case e.Length > 0 && s.Flag && s.sparse() && f.Scores[single] >= s.far(): // One of two was lost.
		e.Gap = 0
	case e.Length > 0 && e.Gap < longestGap && s.eventful():
		e.Gap++
	case e.Length > 0:
		t.conclude(f, s)
	case s.Held: // The other side is alerting.
		t.Pending.Valid = false
	default:
		if t.Pending.Valid {
			f.pools.learn(&t.Pending)
			t.noteRecord(t.Pending.own(s), now)
		}
		t.Pending = f.times(s.discount())
	}
}

// conclude ends the episode. Noise is taught as a steady fall from its worst window to its least.
func (t *track) conclude(f *finding, s *series) {
	e, pools := t.Episode, f.pools
	t.Episode = episode{}
	if !e.Worst.Valid || !pools.admit() {
		return
	}
	if s.rareCounts() && e.burst() { // It says what size the line's events are, however strange to the other lines.
		s.Events.add(float32(math.Log(float64(e.Height))))
	}
	if e.Strange {
		if e.Length <= brief {
			pools.all.Blips.learn(e.Worst.own(s), e.Length)
		}
		return
	}
	if !e.Alerted && (e.noise(s) || !e.Worst.Odd) {
		pools.each(func(p *pool) { p.Lengths.learn(e.Length) })
	}
	if !e.noise(s) {
		if e.shift(f, s) {
			pools.all.Shifts.learn(e.Worst.own(s), e.Length, e.Worst.Odd)
		}
		return
	}
	t.Record = farScore
	windows := min(e.Length, longest)
	fall := float32(math.Pow(float64(e.Least/e.Worst.own(s)), 1/float64(max(windows-1, 1))))
	for l := e.Worst.times(s.discount()); windows > 0; windows-- {
		pools.learn(&l)
		l = l.times(fall)
	}
}
