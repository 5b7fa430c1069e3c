package detect

// HasUnprovenState reports whether a line has a state that is sent on change, and that could not yet show a fault.
// It still waits for its series, or may have been replaced, or its link is down and has never been seen up, so that it passes for an unused port.
func (d *Detector) HasUnprovenState(line int) bool {
	for _, r := range d.index[line].refs {
		m, s, o := d.view(r)
		if !o.onChange(m) {
			continue
		}
		if !o.Claimed || o.rare().Rivalled {
			return true
		}
		isDown := m.role == linkState && m.failure(o.Source.Newest.Value) > 0
		if isDown && s.Reach < justReached && !s.Retired {
			return true
		}
	}
	return false
}
