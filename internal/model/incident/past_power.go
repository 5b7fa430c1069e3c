package incident

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A power cut that lay wholly in an outage of the cluster shows only in late alerts: those of pings, which stop a poll before a line
// is known to be off, and those of lost gasps. Late lists have no off lines, so the collectors are asked before such alerts page.

// A port is judged by so many of its alerting lines, and as many of its others.
const askedOfPort = 5

// AskWereOff returns those of some lines that, by most of their collectors, had lost their power by an earlier window.
type AskWereOff func(window int64, lines lineset.Set) lineset.Set

// withoutPastPowerCuts leaves out of some past faults those that a power cut explains, if they would page.
func (t *Tracker) withoutPastPowerCuts(lines lineset.Set, silences []Silence) lineset.Set {
	pages := func() bool { return len(lines) > 0 && t.severityOwed(lines, silences) == Critical }
	if t.askWereOff == nil || !pages() {
		return lines
	}
	maps.DeleteFunc(t.pastCuts, func(_ site, window int64) bool { return max(window-t.source, t.source-window) >= young })
	failed := t.topology.byHolder(lines)
	var unasked []site
	for port, own := range failed {
		if _, wasCut := t.pastCuts[port]; wasCut && t.fewOn(port, own) {
			lines = lines.Without(own)
		} else {
			unasked = append(unasked, port)
		}
	}
	slices.SortFunc(unasked, func(a, b site) int {
		return cmp.Or(failed[b].Len()-failed[a].Len(), cmp.Compare(a.id, b.id), cmp.Compare(a.tier, b.tier))
	})
	for ports := range slices.Chunk(unasked, askedAtMost/(2*askedOfPort)) {
		if !pages() {
			break
		}
		explained := t.askAboutPorts(ports, failed)
		if len(explained) == 0 { // It is a real outage, or nobody answers. Either way its page must not wait.
			break
		}
		lines = lines.Without(explained)
	}
	return lines
}

// fewOn reports whether some lines could be the lost gasps of a port whose others are off.
func (t *Tracker) fewOn(port site, lines lineset.Set) bool {
	return couldBeLostGasps(lines.Len(), t.topology.size(port)-lines.Len())
}

// askAboutPorts returns the failed lines of those ports on which most of them were off, or they are few and most others were.
func (t *Tracker) askAboutPorts(ports []site, failed map[site]lineset.Set) (explained lineset.Set) {
	members := t.topology.byHolder(lineset.Select(t.topology.Len(), t.active.Word).Where(func(line uint32) bool {
		return slices.Contains(ports, t.topology.holding(line))
	}))
	var asked lineset.Set
	for _, port := range ports {
		asked = asked.Union(sampleOf(failed[port], askedOfPort)).Union(sampleOf(members[port].Without(failed[port]), askedOfPort))
	}
	off := t.askWereOff(t.source, asked)
	mostlyOff := func(lines lineset.Set) bool { return 2*off.In(lines.Word).Len() > asked.In(lines.Word).Len() }
	for _, port := range ports {
		own := failed[port]
		if mostlyOff(own) || t.fewOn(port, own) && mostlyOff(members[port].Without(own)) {
			explained, t.pastCuts[port] = explained.Union(own), t.source
		}
	}
	return explained
}
