package detect

// Learning reports whether a line has a metric that is still warming up, and
// whose samples are coming at least once in so many windows. The line may have
// verdicts from its other metrics meanwhile.
func (d *Detector) Learning(line, windows int) bool {
	longest := int64(windows) * d.buffer.length
	for _, m := range d.metrics {
		if line >= len(m.Series) {
			continue
		}
		s := &m.Series[line]
		if s.P == 0 && s.LastTime != 0 && int64(s.Interval) <= longest && d.buffer.closed*d.buffer.length-s.LastTime <= 2*longest {
			return true
		}
	}
	return false
}
