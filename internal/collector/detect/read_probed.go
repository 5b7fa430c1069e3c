package detect

import (
	"regexp"
	"strings"
)

// probed reports whether a metric is measured by sending something to the line's address.
func (m *metric) probed() bool { return m.liveness == proves || m.config.Profile == "ping" }

// Probed reports whether a line's verdict rests on probes, whether the collector's own or a poller's.
func (d *Detector) Probed(line int) bool { return d.hasMetric(line, (*metric).probed) }

// Only a ping's metrics match pingName, and only those of a probe that connects match portName.
// The blackbox exporter's TCP module has no metric of its own but the one about a regex.
var (
	pingName = regexp.MustCompile(`(?i)ping|icmp`)
	portName = regexp.MustCompile(`(?i)tcp|http|tls|ssl|grpc|net_response|failed_due_to_regex`)
)

// Pinged reports whether some of a line's probes may be a poller's pings, which have no port. A probe that does not say what it is counts.
func (d *Detector) Pinged(line int) bool {
	pings := func(m *metric) bool { return m.setup || m.probed() && pingName.MatchString(m.name) }
	connects := d.connected[d.lines[line]] || d.hasMetric(line, func(m *metric) bool { return m.probed() && portName.MatchString(m.name) })
	return d.hasMetric(line, pings) || d.Probed(line) && !connects
}

// noteIgnored takes a metric that is not tested, but may still say how its line is probed.
func (d *Detector) noteIgnored(line int, metric string) {
	if !strings.HasPrefix(metric, "probe_") || !portName.MatchString(metric) {
		return
	}
	if d.connected == nil {
		d.connected = map[string]bool{}
	}
	d.connected[d.lines[line]] = true
	if len(d.connected) > 2*len(d.lines) {
		kept := map[string]bool{}
		for _, name := range d.lines {
			kept[name] = d.connected[name]
		}
		d.connected = kept
	}
}

func (d *Detector) hasMetric(line int, wanted func(*metric) bool) bool {
	for _, r := range d.index[line].refs {
		if wanted(d.metrics[r.metric]) {
			return true
		}
	}
	return false
}
