package detect

// Paused reports whether a line's latest samples are good, and it has no verdict because it has failed so often of late.
func (d *Detector) Paused(line int) bool {
	end := (d.buffer.closed + 1) * d.buffer.length
	for _, r := range d.index[line].refs {
		if m := d.metrics[r.metric]; !m.limited() || m.series.troubleFree(r.slot) {
			continue
		}
		if _, s, _ := d.view(r); s.HeldSince == 0 {
			continue
		}
		d.Learn() // Until then, the series are those of the window before.
		_, s, o := d.view(r)
		if c := &s.Counts[limit]; c.Lull.Doubt && c.Run == 0 && s.current(o, end) {
			return true
		}
	}
	return false
}
