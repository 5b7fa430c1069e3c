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

const portsAtOnce = askedAtMost / (2 * askedOfPort)

// AskWereOff returns those of some lines that, by most of their collectors, had lost their power by an earlier window.
type AskWereOff func(window int64, lines lineset.Set) lineset.Set

// withoutOff sorts the lines of some old alerts. Those have no cause, but pings stop a poll before a line is known to be off,
// and return a little after. So it leaves out the lines that were off about then. It sets apart those that were off in the next
// published window, long after, since they may have been all along. Being off at any other time excuses nothing.
func (t *Tracker) withoutOff(lines lineset.Set) (faults, offLater lineset.Set) {
	h := &t.history
	suspects := lines.In(h.off.lately.Word)
	if len(suspects) == 0 {
		return lines, nil
	}
	var offThen lineset.Set
	next := 0 // the age of the first published window after the alerts
	for age, window := range h.numbers {
		if window > t.source {
			next = age
		}
		if t.source-recent <= window && window <= t.source+young {
			offThen = offThen.Union(suspects.In(h.off.windows[age].Word))
		}
	}
	if h.numbers[next] > t.source {
		// Collectors take a while to return, so the first word on a line may come later.
		offLater = suspects.Without(offThen).In(func(at int) (off uint64) {
			unseen := ^uint64(0)
			for age := next; age >= 0; age-- {
				unseen &= h.blind.word(at, age) | h.alerts.word(at, min(Memory-1, int(t.window-h.numbers[age])))
				off |= unseen & h.off.word(at, age)
			}
			return off
		})
	}
	return lines.Without(offThen).Without(offLater), offLater
}

// withFaultsBeforeOff adds to some past faults those of the lines that were off later, if they page and had their power then.
// Too few for a page are not worth the questions.
func (t *Tracker) withFaultsBeforeOff(faults, offLater lineset.Set, silences []Silence) lineset.Set {
	lines := t.withoutPastPowerCuts(t.unrecorded(offLater), silences)
	if t.owesPage(lines, silences) {
		return faults.Union(lines)
	}
	return faults
}

// wasCut reports whether a port has been found to have had no power at about the time of the alerts being placed.
func (t *Tracker) wasCut(port site) bool {
	window, found := t.pastCuts[port]
	return found && max(window-t.source, t.source-window) < young
}

// withoutPastPowerCuts leaves out of some past faults those that a power cut explains, if they would page.
func (t *Tracker) withoutPastPowerCuts(lines lineset.Set, silences []Silence) lineset.Set {
	pages := func() bool { return t.owesPage(lines, silences) }
	if t.askWereOff == nil || !pages() {
		return lines
	}
	maps.DeleteFunc(t.pastCuts, func(port site, _ int64) bool { return !t.wasCut(port) })
	failed := t.topology.byHolder(lines)
	var unasked []site
	for port, own := range failed {
		if t.wasCut(port) && t.fewOn(port, own) {
			lines = lines.Without(own)
		} else {
			unasked = append(unasked, port)
		}
	}
	slices.SortFunc(unasked, func(a, b site) int {
		return cmp.Or(failed[b].Len()-failed[a].Len(), cmp.Compare(a.id, b.id), cmp.Compare(a.tier, b.tier))
	})
	for ports := range slices.Chunk(unasked, portsAtOnce) {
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
