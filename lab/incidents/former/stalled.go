package former

import "slices"

// A storm that is coming back takes its own lines without a page. At slow polls it cannot tell them from those of a
// port that is dying, one or two a window. If its return then stalls, such a port stands out, and gets its own page.

// splitDeadPorts gives incidents of their own to the ports that have died since a storm's return began, if that has stalled.
func (t *Tracker) splitDeadPorts() {
	for _, c := range slices.Clone(t.cases) {
		if c.State != Open || c.Relapsed <= c.Window || t.window-c.Since >= 2*young || !t.mostlyOver(c) {
			continue
		}
		ports, back := t.failedSinceRelapse(c)
		if 3*back >= c.Peak {
			continue // It did come back, and these are what is left of it.
		}
		for _, port := range ports {
			if len(port.lines) >= t.policy.PageLines && 4*len(port.lines) >= 3*t.topology.size(port.site) {
				t.splitOff(port)
			}
		}
	}
}

// failedSinceRelapse returns, by port, a storm's lines that failed after the first window of its
// relapse, and have paged nobody. It also counts all its lines that have alerted during the relapse.
func (t *Tracker) failedSinceRelapse(storm *tracked) (ports []*cluster, back int) {
	windows, bySite := int(min(t.window-storm.Since+1, Memory)), map[site]*cluster{}
	for i := range t.history.traces {
		line := &t.history.traces[i]
		since := *line
		if since.alerts = line.alerts.last(windows); since.alerts == 0 || !storm.hadAs(Fault, line.line) {
			continue
		}
		back++
		owner, s := t.seats[line.owner()], t.topology.from(tierPort, line.line)
		unpaged := owner == storm || owner != nil && !owner.isNew && owner.Severity != Critical && owner.Lines < t.policy.PageLines
		if !unpaged || s.tier != tierPort || !t.clear(line) || since.onset() == windows-1 || !t.history.wellBefore(&since, false) {
			continue
		}
		if bySite[s] == nil {
			bySite[s] = &cluster{site: s, kind: Fault}
			ports = append(ports, bySite[s])
		}
		bySite[s].lines = append(bySite[s].lines, line)
	}
	return ports, back
}
