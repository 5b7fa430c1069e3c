package detect

// ShowsLife reports whether a line has sent something that a link which is down would not: traffic, an answer to a probe, or a state that is up.
// Counts of errors show nothing, since a dead link has none. A signal serves only where no traffic is counted, since a link can be lit and down.
func (d *Detector) ShowsLife(line int) bool {
	lit, countsTraffic := false, false
	for _, r := range d.index[line].refs {
		m, s, _ := d.view(r)
		switch {
		case s.Reader.LastTime == 0:
		case m.role != noRole:
			if m.failure(s.Reader.LastValue) == 0 {
				return true
			}
		case s.traffic(m) && !m.errors():
			if s.hasCarriedTraffic() {
				return true
			}
			countsTraffic = true
		case m.isSignal():
			lit = true
		}
	}
	return lit && !countsTraffic
}

func (s *series) hasCarriedTraffic() bool {
	if s.Reader.Counter {
		return s.Reader.Rises > 0
	}
	return s.Reader.LastValue > 0
}
