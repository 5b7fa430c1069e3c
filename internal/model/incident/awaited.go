package incident

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A line can alert before its equipment has said why: its pings stop at once, and its last-down cause may lag by a poll.
// Its collectors know when that is so. It then gets no incident until the poll has come, and nor do the others of its port,
// or the first of a power cut's lines to tell would be judged without their neighbours.

// The lines that are asked about in one window. Where no equipment has given a cause, a few show whether that has changed.
const askedFirst, askedAtMost = 4, 128

// AskCauses returns what most of each line's collectors give as its cause in a window. It leaves out those that give none.
type AskCauses func(window int64, lines lineset.Set) map[uint32]wire.Cause

// awaitCauses finds the lines that wait for theirs.
func (t *Tracker) awaitCauses() {
	t.waiting, t.causes = nil, nil
	if t.askCauses == nil {
		return
	}
	h := &t.history
	fresh := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.clear.Word(at) & t.free(at) &^ h.off.now(at) })
	if len(fresh) == 0 {
		return
	}
	ports := t.topology.byHolder(fresh)
	t.causes = map[uint32]wire.Cause{}
	if !h.off.some && !t.ask(ports, askedFirst) {
		return
	}
	t.ask(ports, askedAtMost)
	asked, awaited := map[site]bool{}, map[site]bool{}
	for line, cause := range t.causes {
		port := t.topology.holding(line)
		if asked[port] = true; cause == wire.CauseAwaited {
			awaited[port] = true
		}
	}
	// The ports that there was no time to ask about go with the majority. Others are asked in the next window.
	mostWait := 2*len(awaited) > len(asked)
	t.waiting = fresh.Where(func(line uint32) bool {
		port := t.topology.holding(line)
		cause, wasAsked := t.causes[line]
		if wasAsked && port.tier > tierPort { // So wide a place always has some line that waits.
			return cause == wire.CauseAwaited
		}
		return awaited[port] || !asked[port] && mostWait
	}).Bitmap()
}

// ask adds the causes of up to so many lines, the fullest ports' first. It reports whether any is known.
func (t *Tracker) ask(ports map[site]lineset.Set, lines int) (known bool) {
	turn := func(s site) uint32 { return (s.id + uint32(t.window)) * 0x9e3779b9 }
	order := slices.SortedFunc(maps.Keys(ports), func(a, b site) int {
		return cmp.Or(ports[b].Len()-ports[a].Len(), cmp.Compare(turn(a), turn(b)), cmp.Compare(a.tier, b.tier))
	})
	order = order[:min(len(order), lines)]
	var asked lineset.Set
	for _, port := range order {
		asked = asked.Union(sampleOf(ports[port], max(1, lines/len(order))))
	}
	asked = asked.Where(func(line uint32) bool {
		_, answered := t.causes[line]
		return !answered
	})
	if len(asked) == 0 {
		return false
	}
	answers := t.askCauses(t.source, asked)
	for line := range asked.All() {
		t.causes[line] = answers[line]
	}
	return len(answers) > 0
}
