package incident

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A line can alert before its equipment has said why: its pings stop at once, and its last-down cause may lag by a poll.
// Its collectors know when that is so. It then gets no incident until the poll has come, and nor do the others of its port,
// or the first of a power cut's lines to tell would be judged without their neighbours.
//
// Some line of a lossy port has always just lost a ping, and so awaits the next poll. Hence a line is waited for only once in
// a run of alerts or blind windows, and not by neighbours that failed well before it.

// answers is what the Tracker remembers of the collectors' answers. A new leader asks again.
type answers struct {
	// causes are those of the lines that were asked about, for the alerts being placed.
	causes map[uint32]wire.Cause
	// causeless are the lines whose equipment seems to give no causes, as the few of them that were asked about have none.
	causeless lineset.Set
	// answered are the lines whose cause has not been awaited all through their trouble. A new leader waits once more.
	answered lineset.Set
	// awaited are the lines that waited at their last alert, and saidAwaited has the last window in which each port's did.
	awaited     lineset.Set
	saidAwaited map[site]int64
	// onlyBlind are those of them that have gone blind since. They count as such, but as no faults.
	onlyBlind lineset.Bitmap
}

// together is how many windows apart the alerts of lines may begin that have failed in the same moment.
const together = 2

// The lines that are asked about in one window. Where no equipment has given a cause, a few show whether that has changed.
const askedFirst, askedAtMost = 4, 128

// AskCauses returns what most of each line's collectors give as its cause in a window. It leaves out those that give none.
// It gives wire.CauseUnanswered if too few have answered to tell.
type AskCauses func(window int64, lines lineset.Set) map[uint32]wire.Cause

// awaitCauses finds the lines that wait for theirs.
//
// Each collector has its own poller, so a line may also be blind for a part of a poll, while some call it off and a few
// say nothing. It waits for as long as it would be newly blind, and no longer.
func (t *Tracker) awaitCauses() {
	t.waiting, t.onlyBlind, t.causes, t.causeless = nil, nil, nil, nil
	if t.askCauses == nil {
		return
	}
	h := &t.history
	if t.saidAwaited == nil {
		t.recallAwaited()
	}
	maps.DeleteFunc(t.saidAwaited, func(_ site, window int64) bool { return t.window-window > recent })
	t.answered = t.answered.In(func(at int) uint64 { return h.alerted(at) | h.dark(at) })
	alerting := t.inquire(t.askOfAlerts, func(at int) uint64 { return h.clear.Word(at) &^ h.off.now(at) }, wire.CauseAwaited)
	dark := t.inquire(t.askOfDark, h.lost(shortestDark, longestDark-shortestDark), wire.PowerLost, wire.CauseAwaited, unpolled)
	t.awaited = alerting.waitingAlerts().Union(t.weakAndWaiting()).Union(t.stillAwaited())
	gone := t.awaited.In(func(at int) uint64 { return h.gone(at) &^ h.clear.Word(at) })
	t.causes, t.onlyBlind = alerting.said, gone.Bitmap()
	t.waiting = t.awaited.Without(gone).Union(dark.waitingDark()).Union(t.besideUnpolled()).Bitmap()
	if !alerting.known {
		t.causeless = alerting.lines
	}
}

// askOfAlerts is AskCauses for lines that alert. Silence is not "no cause": a line goes on waiting for recent windows
// after its port's collectors last said so. Some never answer, so silence alone begins no wait.
func (t *Tracker) askOfAlerts(window int64, lines lineset.Set) map[uint32]wire.Cause {
	causes := maps.Clone(t.askCauses(window, lines))
	for line, cause := range causes {
		if cause == wire.CauseAwaited {
			t.saidAwaited[t.topology.holding(line)] = t.window
		}
	}
	for line, cause := range causes {
		_, lately := t.saidAwaited[t.topology.holding(line)]
		if cause == wire.CauseUnanswered && lately && t.awaited.Has(line) {
			causes[line] = wire.CauseAwaited
		}
	}
	return causes
}

// stillAwaited returns the lines that waited at their last alert, and have none now: their reports are late, or the cluster is
// out, or they are back. Their earlier alerts count for nothing meanwhile.
func (t *Tracker) stillAwaited() lineset.Set {
	h := &t.history
	return t.awaited.In(func(at int) uint64 { return h.alerted(at) &^ (h.clear.Word(at) | h.alerts.word(at, 0)) })
}

// recallAwaited finds the lines that waited under the last leader, and have not alerted since.
func (t *Tracker) recallAwaited() {
	h, source := &t.history, t.source
	t.saidAwaited = map[site]int64{}
	for age := 1; age < recent; age++ {
		t.source = t.window - int64(age)
		lastAlerted := func(at int) uint64 { return h.alerts.word(at, age) &^ (h.alerts.any(at, age) | h.off.now(at)) }
		t.awaited = t.awaited.Union(t.inquire(t.askOfAlerts, lastAlerted, wire.CauseAwaited).waitingAlerts())
	}
	t.source = source
}

// weakAndWaiting returns the lines that wait though their alerts are not yet clear. At one ping a window, those of a power cut
// may last for long enough to page. They hold up no clear fault, and wait only in their first windows.
func (t *Tracker) weakAndWaiting() lineset.Set {
	h := &t.history
	if !h.off.some {
		return nil
	}
	weak := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.alerts.often(at, 2) &^ (h.clear.Word(at) | h.off.now(at)) })
	fresh := weak.Where(func(line uint32) bool { return h.alerts.past(line)>>(2*recent) == 0 })
	return t.inquire(t.askOfAlerts, fresh.Word, wire.CauseAwaited).waitingAlerts()
}

// An inquiry is what the collectors of some lines have said. The lines wait if that is among some causes.
type inquiry struct {
	*Tracker
	put    AskCauses
	lines  lineset.Set
	ports  map[site]lineset.Set
	waitOn []wire.Cause
	said   map[uint32]wire.Cause
	known  bool // some line has a cause
}

// inquire asks about those lines of a mask that are in no incident.
func (t *Tracker) inquire(put AskCauses, mask lineset.Mask, waitOn ...wire.Cause) *inquiry {
	q := &inquiry{Tracker: t, put: put, lines: lineset.Select(t.topology.Len(), mask).In(t.free), waitOn: waitOn}
	if len(q.lines) == 0 {
		return q
	}
	q.ports, q.said = t.topology.byHolder(q.lines), map[uint32]wire.Cause{}
	if !t.history.off.some {
		q.ask(askedFirst)
	}
	if t.history.off.some || q.known {
		q.ask(askedAtMost)
	}
	return q
}

// ask adds the causes of up to so many lines, the fullest ports' first. One that gets no answer counts as not asked about.
func (q *inquiry) ask(lines int) {
	turn := func(s site) uint32 { return (s.id + uint32(q.window)) * 0x9e3779b9 }
	order := slices.SortedFunc(maps.Keys(q.ports), func(a, b site) int {
		return cmp.Or(q.ports[b].Len()-q.ports[a].Len(), cmp.Compare(turn(a), turn(b)), cmp.Compare(a.tier, b.tier))
	})
	order = order[:min(len(order), lines)]
	var asked lineset.Set
	for _, port := range order {
		asked = asked.Union(sampleOf(q.ports[port], lines/len(order)))
	}
	asked = asked.Where(func(line uint32) bool {
		_, answered := q.said[line]
		return !answered
	})
	if len(asked) == 0 {
		return
	}
	answers := q.put(q.source, asked)
	for line := range asked.All() {
		if cause := answers[line]; cause != wire.CauseUnanswered {
			q.said[line], q.known = cause, q.known || cause != ""
		}
	}
}

// waitingAlerts returns the alerting lines that wait.
func (q *inquiry) waitingAlerts() lineset.Set {
	return q.waiting(func(line uint32) int { return bits.Len32(uint32(q.history.alerts.past(line))) })
}

// waitingDark returns the blind lines that wait. Pollers differ in when they blind a line, so all count as of one age.
func (q *inquiry) waitingDark() lineset.Set { return q.waiting(func(uint32) int { return 0 }) }

// waiting takes how many windows ago each line failed. It notes the lines that need not be waited for again.
func (q *inquiry) waiting(age func(line uint32) int) lineset.Set {
	q.answered = q.answered.Union(q.lines.Where(func(line uint32) bool {
		cause, wasAsked := q.said[line]
		return wasAsked && !slices.Contains(q.waitOn, cause)
	}))
	isAwaited := func(line uint32) bool {
		cause := q.said[line]
		awaitedAgain := cause == wire.CauseAwaited && q.answered.Has(line)
		return slices.Contains(q.waitOn, cause) && !awaitedAgain
	}
	asked, oldestAwaited := map[site]bool{}, map[site]int{}
	for line := range q.said {
		port := q.topology.holding(line)
		asked[port] = true
		if isAwaited(line) {
			oldestAwaited[port] = max(oldestAwaited[port], age(line))
		}
	}
	if len(oldestAwaited) == 0 {
		return nil
	}
	// The ports that there was no time to ask about go with the majority. Others are asked in the next window.
	mostWait := 2*len(oldestAwaited) > len(asked)
	return q.lines.Where(func(line uint32) bool {
		port := q.topology.holding(line)
		if _, wasAsked := q.said[line]; wasAsked && port.tier > tierPort { // So wide a place always has some line that waits.
			return isAwaited(line)
		}
		if oldest, awaited := oldestAwaited[port]; awaited {
			return age(line) <= oldest+together
		}
		return !asked[port] && mostWait && !q.answered.Has(line)
	})
}
