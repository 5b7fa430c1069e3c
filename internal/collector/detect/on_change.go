package detect

// OnChange reports whether a metric is a state that may be sent only when it changes. Its newest sample then holds, however old.
func (d *Detector) OnChange(name string) bool {
	if id, known := d.ids[name]; known {
		return d.metrics[id].config.OnChange
	}
	return d.meaning(name).OnChange
}

// OnChangeMetrics returns those of them that have been sent.
func (d *Detector) OnChangeMetrics() (names []string) {
	for _, m := range d.metrics {
		if m.config.OnChange {
			names = append(names, m.name)
		}
	}
	return names
}
