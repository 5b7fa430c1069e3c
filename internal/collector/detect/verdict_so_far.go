package detect

// SoFar returns the p-values that Seal would give a window if no more samples came, or nil if it has none or is not the next to close.
// They are valid until the Detector is used again.
func (d *Detector) SoFar(window int64) []float64 {
	d.Forecast(window)
	if b := d.buffer.oldest(window); b == nil || d.forecast.batch != b {
		return nil
	}
	return d.forecast.p
}

// WorsenedSoFar is Worsened for a line that SoFar has just called faulty, if none of its baselines is trusted.
func (d *Detector) WorsenedSoFar(line int) bool {
	return !d.metrics[d.forecast.lines[line].series.metric].twoSided()
}
