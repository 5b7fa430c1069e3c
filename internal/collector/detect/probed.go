package detect

import "strings"

// probed reports whether a metric is measured by sending something to the line's address.
func (m *metric) probed() bool { return m.liveness == proves || m.config.Profile == "ping" }

// Probed reports whether a line's verdict rests on probes, whether the collector's own or a poller's.
func (d *Detector) Probed(line int) bool { return d.hasMetric(line, (*metric).probed) }

// Pinged reports whether some of a line's metrics are a poller's pings, which have no port.
func (d *Detector) Pinged(line int) bool {
	return d.hasMetric(line, func(m *metric) bool {
		return m.setup || m.probed() && (strings.Contains(m.name, "ping") || strings.Contains(m.name, "icmp"))
	})
}

func (d *Detector) hasMetric(line int, wanted func(*metric) bool) bool {
	for _, r := range d.index[line].refs {
		if m, _, _ := d.view(r); wanted(m) {
			return true
		}
	}
	return false
}
