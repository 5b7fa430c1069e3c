package detect

// Worked names the probes and links of a line that have ever been up. Only those can fail.
func (d *Detector) Worked(line int) (metrics []string) {
	d.Learn()
	for m, s := range d.seriesOf(line) {
		if m.role != noRole && s.Reach >= justReached {
			metrics = append(metrics, m.name)
		}
	}
	return metrics
}

// InheritWorked takes other collectors' word that a line's probe or link has been up.
func (d *Detector) InheritWorked(line int, metric string) {
	d.beforeChange()
	if id, tested := d.Metric(metric); tested && d.metrics[id].role != noRole {
		d.metrics[id].grow(len(d.lines))
		d.metrics[id].series[line].Reach = reached
	}
}
