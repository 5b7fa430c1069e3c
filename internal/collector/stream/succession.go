package stream

import (
	"cmp"
	"slices"
	"time"
)

// A state that is sent on change never stops, so its own samples cannot show whether one under other labels replaces it or is a second link.
// To take a dead link for replaced hides a fault, so that needs proof. Relays and collectors ask for the same, in each label in which the two differ:
//
//   - Some polled metric of the line has gone from the old value to the new.
//   - No polled metric has had both at one time, but for a single poll as they changed.
//   - Nor have the states: none had the new value until the old one's last word, unless the labels have only gone back to it.
//   - The old one did not speak between the new value's first poll and the next that its own value was due.
//
// Only a port's own polls and those of the whole line count, if they have had both values. But any port that has had both at once contradicts them.

// LastWord is how far apart the words of one event may come: an old modem's last and a new one's first, or the states that begin a subscription.
const LastWord = 5 * time.Second

// A Relation is what is known of two states of a line that differ only in undeclared labels. A later one claims more.
type Relation uint8

// The relations.
const (
	Beside   Relation = iota // they have run side by side, so they are two links
	Unproven                 // nothing shows either
	Changing                 // the polls have only just gone from the first's labels to the second's
	Replaced                 // the first goes on as the second
)

// Evidence is what a line's past shows about the states of one metric.
type Evidence struct {
	// Words has the first and last samples of those states.
	Words []Spell
	// Polls has the line's polled metrics.
	Polls []History

	// changes has what Polls shows of each change of a label that has been asked about, and ports has Polls as each port sees it.
	changes map[labelChange]finding
	ports   map[Labels][]History
	// twofold has the answers of somePortHadBoth.
	twofold map[labelChange]bool
}

// A labelChange is of one port, or of the whole line if that is empty.
type labelChange struct {
	port           Labels
	name, from, to string
}

// A finding is what a line's polled metrics show of one change.
type finding struct {
	// compared says that some metric has had both values, and polledAnew that some has had the new one.
	compared, polledAnew bool
	overlapped, begun    bool
	// over has the metrics that have completed it.
	over []change
}

// Reset empties it, and keeps its memory.
func (e *Evidence) Reset() {
	e.Words, e.Polls = e.Words[:0], e.Polls[:0]
	clear(e.changes)
	clear(e.ports)
	clear(e.twofold)
}

// find goes by a port's own polls where they have had both values. Another port may have had its new ifIndex all along, or be renamed later.
func (e *Evidence) find(label labelChange) finding {
	own := e.findIn(label)
	if label.port == "" {
		return own
	}
	label.port = ""
	if own.compared {
		own.overlapped = own.overlapped || e.somePortHadBoth(label)
		return own
	}
	pooled := e.findIn(label)
	if pooled.overlapped && own.polledAnew { // Its old polls may have been dropped, and other ports' cannot contradict what they showed.
		return finding{}
	}
	return pooled
}

// somePortHadBoth reports whether any one port has been polled with both values at once. They then name two things, such as two devices.
func (e *Evidence) somePortHadBoth(label labelChange) bool {
	both, known := e.twofold[label]
	if known {
		return both
	}
	both = slices.ContainsFunc(e.Polls, func(h History) bool { return h.overlapsOnOnePort(label.name, label.from, label.to) })
	if e.twofold == nil {
		e.twofold = map[labelChange]bool{}
	}
	e.twofold[label] = both
	return both
}

func (e *Evidence) findIn(label labelChange) finding {
	found, known := e.changes[label]
	if known {
		return found
	}
	all := e.pollsOf(label.port)
	for i := 0; i < len(all) && !found.overlapped; i++ {
		polls := &all[i]
		if !polls.has(label.name, label.to) {
			continue
		}
		if found.polledAnew = true; !polls.has(label.name, label.from) {
			continue
		}
		c := change{polls.turns(label.name, label.from), polls.turns(label.name, label.to), polls.Forgotten}
		found.compared, found.overlapped, found.begun = true, c.overlaps(), found.begun || c.hasBegun()
		if c.hasBegun() && c.isOver() {
			found.over = append(found.over, c)
		}
	}
	if e.changes == nil {
		e.changes = map[labelChange]finding{}
	}
	e.changes[label] = found
	return found
}

// pollsOf returns the line's polls less those of other ports, or none if the port has none of its own.
func (e *Evidence) pollsOf(port Labels) []History {
	if port == "" {
		return e.Polls
	}
	polls, known := e.ports[port]
	if known {
		return polls
	}
	var labels [][2]string
	for name, value := range port.All() {
		labels = append(labels, [2]string{name, value})
	}
	isPolled := false
	for _, all := range e.Polls {
		own := History{Metric: all.Metric, Forgotten: all.Forgotten}
		for i := range all.Spells {
			if shared, fits := all.Spells[i].fits(labels); fits {
				own.Spells, isPolled = append(own.Spells, all.Spells[i]), isPolled || shared
			}
		}
		polls = append(polls, own)
	}
	if !isPolled {
		polls = nil
	}
	if e.ports == nil {
		e.ports = map[Labels][]History{}
	}
	e.ports[port] = polls
	return polls
}

// MayGoOn reports whether a state has spoken at about another's last word, or later. It is asked before Relate.
// Two states never replace each other, which would leave none.
func MayGoOn(old, next Spell, nextIsReplaced bool) bool {
	lead := next.Last - old.Last
	return lead > 0 || lead >= -int64(LastWord) && !nextIsReplaced
}

// ShowsTwoLinks reports whether a replaced state's words must be kept when it is sent again. The others are those beside it that are not replaced.
// Its words may be all that shows its link to have spoken before another's last word, as a backup's does.
func ShowsTwoLinks(own Spell, others []Spell) bool {
	for _, other := range others {
		ended := other.Last - int64(LastWord)
		for name := range (own.Rest + "," + other.Rest).All() {
			value := own.Rest.Get(name)
			seemsToFollow := func(heir Spell) bool { return heir.Rest.Get(name) == value && heir.First >= ended }
			if own.First < ended && other.Rest.Get(name) != value && slices.ContainsFunc(others, seemsToFollow) {
				return true
			}
		}
	}
	return false
}

// Relate says whether a state goes on as another.
func (e *Evidence) Relate(old, next Spell) Relation {
	if old.Part != next.Part || old.Rest == next.Rest {
		return Unproven
	}
	relation := Replaced
	for name := range (old.Rest + "," + next.Rest).All() {
		if old.Rest.Get(name) != next.Rest.Get(name) && relation != Beside {
			relation = min(relation, e.relateIn(name, old, next))
		}
	}
	return relation
}

func (e *Evidence) relateIn(name string, old, next Spell) Relation {
	from, to := old.Rest.Get(name), next.Rest.Get(name)
	for _, word := range e.Words { // The same link may have begun under yet other labels.
		if word.Part == next.Part && word.Rest.Get(name) == to {
			next.First = min(next.First, word.First)
		}
	}
	knowsWhole := func(c change) bool { return next.First > c.forgotten }
	switch found := e.find(labelChange{old.Part, name, from, to}); {
	case found.overlapped:
		return Beside
	case slices.ContainsFunc(found.over, func(c change) bool { return c.explains(old, next) }):
		if e.mayHaveDiedBeside(found.over, name, old, next) {
			return Unproven
		}
		return Replaced
	case slices.ContainsFunc(found.over, knowsWhole):
		return Beside
	case found.begun && found.over == nil:
		return Changing
	}
	return Unproven
}

// mayHaveDiedBeside reports whether the old state's link had its last word under some labels just as its polls ended, when the new ones had begun.
// A link that dies within a poll of its backup's start does that. So may a rolling rename, but a new state with the same stamp shows one.
func (e *Evidence) mayHaveDiedBeside(changes []change, name string, old, next Spell) bool {
	endsPolls := func(word Spell) bool {
		if word.Part != old.Part || word.Last == next.First || word.Rest.Get(name) != old.Rest.Get(name) {
			return false
		}
		return slices.ContainsFunc(changes, func(c change) bool { return c.isUnderWayAt(word.Last) })
	}
	return endsPolls(old) || slices.ContainsFunc(e.Words, endsPolls)
}

// A change has one metric's turns with two values of a label. Neither list is empty.
type change struct {
	old, next []Spell
	forgotten int64
}

func (c change) overlaps() bool {
	return slices.ContainsFunc(c.old, func(old Spell) bool {
		return slices.ContainsFunc(c.next, func(next Spell) bool { return old.overlaps(&next) })
	})
}

// hasBegun reports whether the new value has had the last turn of the two, from a time of which all is known.
func (c change) hasBegun() bool {
	old := c.old[len(c.old)-1]
	return c.next[len(c.next)-1].First > old.First && old.Last > c.forgotten
}

// isOver reports whether the new value has been polled twice since the old, which has missed a poll meanwhile.
func (c change) isOver() bool {
	old, next := c.old[len(c.old)-1], c.next[len(c.next)-1]
	missed := next.Last-old.Last > old.Step+old.Step/2
	return missed && next.First < next.Last
}

// isUnderWayAt reports whether the new value had been polled by some time, and the old one may not yet have missed a poll.
func (c change) isUnderWayAt(at int64) bool {
	old, next := c.old[len(c.old)-1], c.next[len(c.next)-1]
	step := cmp.Or(old.Step, next.Step)
	return next.First < at && (step == 0 || at <= old.Last+step+step/8)
}

// explains reports whether two states' words fit a change that is over.
func (c change) explains(old, next Spell) bool {
	const slack = int64(LastWord)
	if next.First >= old.Last-slack {
		return true
	}
	// Otherwise the labels must have gone back to those of an earlier turn. Its words may bear any earlier date, since a device stamps its last change.
	first, returned := c.next[0], c.next[len(c.next)-1].First
	hadTurn := first.First < c.old[len(c.old)-1].First && next.First <= first.Last+slack
	return hadTurn && old.Last-slack <= returned
}
