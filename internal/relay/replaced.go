package relay

import (
	"slices"
	"time"

	identities "github.com/quorvet/quorvet/internal/collector/stream"
)

// A state that is sent on change takes new labels when its line's polled series do. Package stream has the rule, and members apply it themselves.
// But a relay cannot keep the old polls for ever. So it applies the rule too, and marks the state as replaced.
// A member's config may tell the two states apart, so the old one and its last polls stay until its successor has been replaced in turn.

const (
	// fewBeats is enough to show that a metric is polled.
	fewBeats = 2
	// settledAfter lets the members come to the same view first.
	settledAfter = 5 * time.Minute
)

// rivals returns the groups of a line's series that may be one state under several sets of labels.
func (h *shelf) rivals(l *line) [][]*series {
	unpolled := 0
	for _, s := range l.series {
		if !s.polled() {
			unpolled++
		}
	}
	if unpolled < 2 {
		return nil
	}
	groups := h.alike(slices.DeleteFunc(slices.Clone(l.series), (*series).polled))
	return slices.DeleteFunc(groups, func(alike []*series) bool { return len(alike) < 2 || len(alike) > mostTested })
}

func (h *shelf) reviewReplaced(l *line, now second) {
	byMetric := map[string]*identities.Evidence{} // All of a line's ports share it.
	for _, alike := range h.rivals(l) {
		metric := alike[0].Metric
		if byMetric[metric] == nil {
			byMetric[metric] = &identities.Evidence{Polls: h.pollsBeside(l, metric)}
		}
		h.dropReplaced(alike, h.review(alike, byMetric[metric]), now)
	}
}

// review marks the states that are replaced, and returns the series as which each is proven to go on.
func (h *shelf) review(alike []*series, evidence *identities.Evidence) (heirs map[*series][]*series) {
	evidence.Words = evidence.Words[:0]
	for _, s := range alike {
		evidence.Words = append(evidence.Words, h.whole(s))
	}
	heirs = map[*series][]*series{}
	for i, old := range alike {
		if evidence.Polls == nil && !old.replaced && h.identity(old).Poller == 0 { // That spares a line's sessions the comparison of all with all.
			continue
		}
		stands := false
		for j, next := range alike {
			words, its := evidence.Words[i], evidence.Words[j]
			relation := identities.Beside
			if words.Rest == its.Rest && h.isResent(old, next, its.Last-words.Last) {
				relation = identities.Replaced
			} else if words.Rest != its.Rest && identities.MayGoOn(words, its, next.replaced) {
				relation = evidence.Relate(words, its)
			}
			if relation == identities.Replaced {
				heirs[old] = append(heirs[old], next)
			}
			stands = stands || old.replaced && relation != identities.Beside
		}
		old.replaced = stands || heirs[old] != nil
	}
	return heirs
}

// isResent reports whether a state now comes by another poller, which is ahead by some time. A device's own stamp is the same by all.
func (h *shelf) isResent(old, next *series, lead int64) bool {
	isLater := lead > 0 || lead == 0 && next.born > old.born
	return isLater && (old.replaced || h.hasLostItsPoller(old, next))
}

// hasLostItsPoller reports whether the line is still polled by one state's poller, and no longer by another's. A standby's state is no replaced one.
func (h *shelf) hasLostItsPoller(old, next *series) bool {
	pollsFor := func(state *series) bool {
		return slices.ContainsFunc(old.line.series, func(s *series) bool {
			return s.beats >= fewBeats && s.Metric != state.Metric && !s.overdue(next.line.heard()) && h.identity(s).Poller == h.identity(state).Poller
		})
	}
	return pollsFor(next) && !pollsFor(old)
}

// heard returns when a line last had a sample.
func (l *line) heard() (last second) {
	for _, s := range l.series {
		last = max(last, s.heard)
	}
	return last
}

// pollsBeside returns the histories of the polled metrics that have any label of one metric's states, whatever its value.
func (h *shelf) pollsBeside(l *line, metric string) (polls []identities.History) {
	var names []string
	for _, state := range l.series {
		if state.Metric != metric {
			continue
		}
		for name := range h.identity(state).Rest.All() {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	for _, s := range l.series {
		isNew := !slices.ContainsFunc(polls, func(h identities.History) bool { return h.Metric == s.Metric })
		isPolled := s.beats >= fewBeats && s.Metric != metric
		if isNew && isPolled && slices.ContainsFunc(names, func(name string) bool { return s.Labels.Get(name) != "" }) {
			polls = append(polls, h.history(s.line, s.Metric))
		}
	}
	return polls
}

// dropReplaced keeps each link's last to be replaced, and any other with a value that its heirs lack. That may show that their link has worked.
func (h *shelf) dropReplaced(alike []*series, heirs map[*series][]*series, now second) {
	for _, s := range alike {
		outlived := func(other *series) bool { return other.replaced && other.born > s.born }
		settled := s.replaced && now.since(s.heard) > settledAfter
		needless := settled && slices.ContainsFunc(heirs[s], outlived) && (s.measured() || s.addsNoValue(heirs[s]))
		if needless && !h.beganItsLink(s, heirs[s], alike) {
			h.drop(s)
		}
	}
}

// beganItsLink reports whether a state had the first word under a label that its heirs have kept, and another link has not.
// That word may be all that shows the two links to have run side by side.
func (h *shelf) beganItsLink(s *series, heirs, alike []*series) bool {
	own := h.whole(s)
	for _, other := range alike {
		its := h.identity(other).Rest
		for name := range (own.Rest + "," + its).All() {
			value := own.Rest.Get(name)
			hasIt := func(state *series) bool { return state.line != nil && h.identity(state).Rest.Get(name) == value }
			hadItFirst := func(state *series) bool { return state != s && hasIt(state) && h.whole(state).First <= own.First }
			if its.Get(name) != value && slices.ContainsFunc(heirs, hasIt) && !slices.ContainsFunc(alike, hadItFirst) {
				return true
			}
		}
	}
	return false
}

func (s *series) addsNoValue(heirs []*series) bool {
	for i, v := range s.values[:s.count] {
		hasIt := func(other *series) bool {
			return other.line != nil && other.holds(v.bits, s.word(i)) < int(other.count)
		}
		if !slices.ContainsFunc(heirs, hasIt) {
			return false
		}
	}
	return true
}

// isWitness reports whether a series that has stopped may yet show whether a state has been replaced.
// It has a label of that state which is no longer polled, or it ran beside one that has.
func (h *shelf) isWitness(s *series, now second) bool {
	own := h.whole(s)
	return slices.ContainsFunc(s.line.series, func(other *series) bool {
		if other.Metric != s.Metric || !other.overdue(now) {
			return false
		}
		its := h.whole(other)
		ranBeside := its.Rest != own.Rest && its.First <= own.Last && own.First <= its.Last
		return (other == s || ranBeside) && h.isLastWithLabel(other, other == s)
	})
}

// isLastWithLabel reports whether a series has a label of some state, and no later series of its metric has.
// If it must be alone, no other polled series may have that label at all.
func (h *shelf) isLastWithLabel(s *series, alone bool) bool {
	for name, value := range s.Labels.All() {
		needsIt := func(state *series) bool {
			return !state.polled() && h.identity(state).Rest.Get(name) == value
		}
		showsIt := func(other *series) bool {
			isLater := other.Metric == s.Metric && other.heard > s.heard
			return other != s && other.polled() && (alone || isLater) && other.Labels.Get(name) == value
		}
		if !slices.ContainsFunc(s.line.series, showsIt) && slices.ContainsFunc(s.line.series, needsIt) {
			return true
		}
	}
	return false
}
