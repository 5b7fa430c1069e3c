package wire

// LinesOfSubject returns a duty's lines in the place that a PlaceSubject stands for. It is nil for any other subject.
func (d *Duty) LinesOfSubject(subject string) (lines []string) {
	for _, w := range d.Wiring {
		if port, node := w.Keys(); subject != PlaceSubject(port) && subject != PlaceSubject(node) {
			continue
		}
		for position := range w.Positions(len(d.Lines)) {
			lines = append(lines, d.Lines[position])
		}
	}
	return lines
}
