package memory

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/anchor"
)

// Answers from an address that lines share end that address's own outage, but no fault that a line brought there.
// So a collector must know that a line has been free of faults while it shared its address. That is saved, and
// is passed to later collectors as an anchor of no series. Where it is not known, answers end nothing.

// sharedAnchor is Stopped, so a release that does not know it waits for no samples of it.
var sharedAnchor = anchor.Anchor{Key: anchor.Key{Metric: "(shared address)"}, Marks: anchor.Stopped}

// NoteShared takes the lines that share their addresses now.
func (m *Memory) NoteShared(shared map[string]bool, index map[string]int, news *News) {
	before := len(m.wellShared)
	maps.DeleteFunc(m.wellShared, func(name string, _ bool) bool { return !shared[name] })
	m.shared, m.unsaved = shared, m.unsaved || len(m.wellShared) < before
	for name := range shared {
		if news.Told && news.Fresh && !news.Faulty.Has(uint32(index[name])) {
			m.noteFaultless(name)
		}
	}
}

func (m *Memory) noteFaultless(name string) {
	if m.shared[name] && !m.wellShared[name] {
		m.wellShared[name], m.unsaved = true, true
	}
}

// FailedWhileShared reports whether a faulty line's fault is known to have begun at a shared address.
func (m *Memory) FailedWhileShared(name string) bool { return m.wellShared[name] }

// takeShared returns an answer's anchors without sharedAnchor. The cluster's word may be minutes old, so it counts only for a line that is new here.
func (m *Memory) takeShared(name string, l *line, answer anchor.Line) []anchor.Anchor {
	if answer.Past&anchor.Faulty == 0 {
		m.noteFaultless(name)
	}
	anchors := answer.Anchors
	at := slices.IndexFunc(anchors, func(a anchor.Anchor) bool { return a.Key == sharedAnchor.Key })
	if at < 0 {
		return anchors
	}
	if !l.answered && !l.restarted && !anchors[at].Has(anchor.Distrusted) {
		m.wellShared[name] = true
	}
	return slices.Concat(anchors[:at], anchors[at+1:])
}
