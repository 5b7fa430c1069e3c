package relay

import (
	"slices"
	"strings"
	"time"

	identities "github.com/quorvet/quorvet/internal/collector/stream"
)

// A state that is sent on change takes new labels when its line's polled series do. A collector that saw the change knows that.
// A new one would take the old series for another link, and alert for good on a fault that has ended under the new labels.
//
// So the relay marks a series as replaced once a later one has the labels that are polled now, in place of some that were.
// The polls under the old labels are the proof, since a dead link that never had any would look the same.
// A member's config may tell the two apart, so it is not dropped until its successor has been replaced in turn.

const (
	// fewBeats is enough to show which labels are polled.
	fewBeats = 2
	// settledAfter lets the members come to the same view first.
	settledAfter = 5 * time.Minute
	// lastWord is how far apart the words of one event may come: an old modem's last and a new one's first, or the states that begin a subscription.
	lastWord = 5 * time.Second
)

func (h *shelf) reviewReplaced(l *line, now second) {
	unpolled := 0
	for _, s := range l.series {
		if !s.polled() {
			unpolled++
		}
	}
	if unpolled < 2 {
		return
	}
	for _, alike := range h.alike(slices.DeleteFunc(slices.Clone(l.series), (*series).polled)) {
		if len(alike) < 2 || len(alike) > mostTested {
			continue
		}
		h.review(alike, pollsBeside(alike[0], now), now)
		h.dropReplaced(alike, now)
	}
}

func (h *shelf) review(alike []*series, polls *polledLabels, now second) {
	if !polls.shareNameWith(alike) { // That spares a line's sessions the comparison of all with all.
		return
	}
	for _, next := range alike {
		rest := h.identity(next).Rest
		unpolled := polls.firstUnpolled(rest)
		for _, old := range alike {
			if old == next || !strings.Contains(string(old.Labels), unpolled) {
				continue
			}
			from, to := h.identity(old).Rest, rest
			if from == to { // They differ only in their pollers.
				from, to = old.Labels, next.Labels
			}
			if old.replaced || !polls.changed(from, to) {
				continue
			}
			if next.replaced && polls.firstUnpolled(next.Labels) == "" { // The polls have gone back to its labels.
				next.revive(now)
			}
			old.replaced = !next.replaced && h.follows(next, old, alike) && polls.succeeded(h.identity(old).Rest, rest, alike)
		}
	}
}

// follows reports whether a series began well after another, and about when that last changed or later. If they ran side by side, they are two links.
func (h *shelf) follows(next, old *series, alike []*series) bool {
	changed, its := old.values[old.newest()].at, next.values[next.newest()].at
	rest := h.identity(next).Rest
	if rest == h.identity(old).Rest { // A device's own stamp is the same by all pollers.
		return its > changed || its == changed && next.born > old.born
	}
	ended := changed - int64(lastWord)
	return next.born.since(old.born) > lastWord && its >= ended && !slices.ContainsFunc(alike, func(s *series) bool {
		return !s.replaced && s.born < secondOf(time.Duration(ended)) && h.identity(s).Rest == rest
	})
}

// dropReplaced keeps the last to be replaced, and any other with a value that the rest lack. That may show that their link has worked.
func (h *shelf) dropReplaced(alike []*series, now second) {
	for _, s := range alike {
		outlived := func(other *series) bool { return other.replaced && other.born > s.born }
		settled := s.replaced && now.since(s.heard) > settledAfter
		// It may be all that shows another state to be a second link, and no forerunner of its own successors.
		ranBeside := func(other *series) bool {
			return !other.replaced && s.born.since(other.born) >= -lastWord && h.identity(other).Rest != h.identity(s).Rest
		}
		if settled && slices.ContainsFunc(alike, outlived) && !slices.ContainsFunc(alike, ranBeside) && (s.measured() || s.addsNoValue(alike)) {
			h.drop(s)
		}
	}
}

func (s *series) addsNoValue(alike []*series) bool {
	for i, v := range s.values[:s.count] {
		hasIt := func(other *series) bool {
			return other.born > s.born && other.holds(v.bits, s.word(i)) < int(other.count)
		}
		if !slices.ContainsFunc(alike, hasIt) {
			return false
		}
	}
	return true
}

// polledLabels says which labels a line's series are polled with now, and which were in those that have ended.
type polledLabels struct {
	series, ended []*series
	known         map[[2]string]bool
}

// pollsBeside returns those of a series' line, less its own metric.
func pollsBeside(own *series, now second) *polledLabels {
	polls := &polledLabels{known: map[[2]string]bool{}}
	for _, s := range own.line.series {
		switch {
		case s.beats < fewBeats || s.Metric == own.Metric:
		case s.overdue(now):
			polls.ended = append(polls.ended, s)
		default:
			polls.series = append(polls.series, s)
		}
	}
	return polls
}

func (p *polledLabels) have(name, value string) bool {
	has, known := p.known[[2]string{name, value}]
	if !known {
		has = slices.ContainsFunc(p.series, func(s *series) bool { return s.Labels.Get(name) == value })
		p.known[[2]string{name, value}] = has
	}
	return has
}

// shareNameWith reports whether any series is polled with a label, whatever its value, that one of some others has.
func (p *polledLabels) shareNameWith(others []*series) bool {
	var checked []string
	for _, other := range others {
		for name := range other.Labels.All() {
			if slices.Contains(checked, name) {
				continue
			}
			hasIt := func(s *series) bool { return s.Labels.Get(name) != "" }
			if slices.ContainsFunc(p.series, hasIt) || slices.ContainsFunc(p.ended, hasIt) {
				return true
			}
			checked = append(checked, name)
		}
	}
	return false
}

// succeeded reports whether, in each label in which two sets differ, polls with the first's value ended before anything began with the second's.
// That includes the states which are compared, though a new modem's first word may come just before the old one's last poll.
func (p *polledLabels) succeeded(from, to identities.Labels, states []*series) bool {
	for name := range (from + "," + to).All() {
		old, now := from.Get(name), to.Get(name)
		if old == now {
			continue
		}
		var ended second
		for _, s := range p.ended {
			if s.Labels.Get(name) == old {
				ended = max(ended, s.heard)
			}
		}
		beganBefore := func(all []*series, by time.Duration) bool {
			return slices.ContainsFunc(all, func(s *series) bool { return s.Labels.Get(name) == now && ended.since(s.born) > by })
		}
		if ended == 0 || beganBefore(p.series, 0) || beganBefore(p.ended, 0) || beganBefore(states, lastWord) {
			return false
		}
	}
	return true
}

// isLastWitness reports whether a series that has stopped is all that shows that some state's label was polled.
func (h *shelf) isLastWitness(s *series) bool {
	for name, value := range s.Labels.All() {
		needsIt := func(state *series) bool {
			return !state.polled() && !state.replaced && h.identity(state).Rest.Get(name) == value
		}
		showsIt := func(other *series) bool { return other != s && other.polled() && other.Labels.Get(name) == value }
		if !slices.ContainsFunc(s.line.series, showsIt) && slices.ContainsFunc(s.line.series, needsIt) {
			return true
		}
	}
	return false
}

// firstUnpolled returns one of some labels that no series has, with its value, or nothing.
func (p *polledLabels) firstUnpolled(labels identities.Labels) string {
	for name, value := range labels.All() {
		if !p.have(name, value) {
			return name + "=" + value
		}
	}
	return ""
}

// changed reports whether, in each label in which two sets differ, some series has the second's value and none the first's.
func (p *polledLabels) changed(from, to identities.Labels) bool {
	for name := range (from + "," + to).All() {
		if old, now := from.Get(name), to.Get(name); old != now && (!p.have(name, now) || p.have(name, old)) {
			return false
		}
	}
	return from != to
}
