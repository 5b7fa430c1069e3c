package detect

// A declared gauge, or a level in decibels, is due on each line on which it has worked: it may be missing because the line has failed,
// or a change to its poller may be hiding a fault. After stoppedPolls its line is blind until it is back, ignored, optional or accepted.

// lapsed reports whether a series is due, and has missed enough polls by some time.
func (s *series) lapsed(m *metric, end int64) bool {
	wait := stoppedPolls * s.Reader.Interval
	if wait == 0 { // It has had one poll, and may be polled more slowly than any other line.
		wait = max(stoppedPolls*m.slowest, 1.5*float32(longestGuess))
	}
	late := float32(end-s.Reader.LastTime) > wait
	return m.due && late && !s.onlyZero(m)
}

// stoppedAlone reports whether an undeclared gauge has missed as many polls, while nearly every other line that had it still does.
// So it does not come and go, as the quality of a call does.
func (s *series) stoppedAlone(m *metric, o *binding, end int64) bool {
	plainGauge := m.config.Measures == "" && !m.declared && !s.Reader.Counter
	late := float32(end-s.Reader.LastTime) > stoppedPolls*s.Reader.Interval
	return plainGauge && late && m.stops.rare(end) && s.vanished(m, o, end)
}

// A metric comes and goes if it has stopped on one line and over stoppedShare of the rest, within a day.
// Under fewestToCount lines cannot show that, so there it takes only one that comes back.
const stoppedShare, fewestToCount = 0.1, 10

// stops follows how many of a metric's series are not sent.
type stops struct {
	stopped int
	usualAt int64 // when they last came and went, or 0
}

func (s stops) next(stopped, all int, now int64) stops {
	many, cameBack := float64(stopped) > 1+stoppedShare*float64(all), stopped < s.stopped
	if many || cameBack && all < fewestToCount {
		s.usualAt = now
	}
	s.stopped = stopped
	return s
}

func (s stops) rare(now int64) bool { return s.usualAt == 0 || now-s.usualAt > int64(oneDay) }

// Expects reports whether a metric is due, or else optional. The test need not have met it.
func (d *Detector) Expects(name string) (due, optional bool) {
	if id, known := d.ids[name]; known {
		return d.metrics[id].due, d.metrics[id].config.Optional
	}
	meaning := d.meaning(name)
	return meaning.Due(), meaning.Optional
}

// becomeDue is for a metric that was not due under its last terms. If no line was sending it by then, none misses it now.
func (d *Detector) becomeDue(m *metric) {
	var latest int64
	for _, other := range d.metrics {
		latest = max(latest, other.latest)
	}
	if latest-m.latest <= int64(goneAfter)+stoppedPolls*int64(m.slowest) {
		return
	}
	for _, s := range m.series.edit {
		s.Retired = s.Retired || s.HeldSince == 0
	}
}
