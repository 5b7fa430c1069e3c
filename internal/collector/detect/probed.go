package detect

// Probed reports whether a line's verdict rests on probes, whether the collector's own or a poller's.
func (d *Detector) Probed(line int) bool {
	for _, r := range d.index[line].refs {
		if m, _, _ := d.view(r); m.name == probeSuccess {
			return true
		}
	}
	return false
}
