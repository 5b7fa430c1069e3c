package memory

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
)

// A restore takes away the lines that were added since its backup, and their anchors. So a collector
// keeps its own anchors of a line that leaves it, in case the line comes back to a cluster that calls it new.

// absenceLife is for how long. The cluster remembers acceptances for as long, and one of those ends it sooner.
const absenceLife = 7 * 24 * time.Hour

// An absence is kept until its line is back and all Own.
type absence struct {
	Since time.Time `json:"since"`
	// Accepted is the serial of the last acceptance that the anchors reflect. One from just before the line left may never have come.
	Accepted int64 `json:"accepted,omitempty"`
	// Anchors is a pack of one line.
	Anchors []byte `json:"anchors"`
	Faulty  bool   `json:"faulty,omitempty"`
	// Needed says that the cluster has called the line new since.
	Needed bool `json:"needed,omitempty"`
}

// noteAbsences comes before the lines that an index lacks are dropped.
func (m *Memory) noteAbsences(index map[string]int, now time.Time) {
	left := map[string]*absence{}
	for position, name := range m.detector.Lines() {
		if _, stays := index[name]; stays {
			continue
		}
		anchors, _ := m.offer(position, name)
		if anchors = slices.DeleteFunc(anchors, func(a anchor.Anchor) bool { return a.Has(anchor.Pending | anchor.Unchecked) }); len(anchors) > 0 {
			var pack anchor.Pack
			pack.Add(anchor.Line{Anchors: anchors}, math.MaxInt)
			left[name] = &absence{Since: now, Accepted: m.accepted, Anchors: pack.Bytes(), Faulty: slices.ContainsFunc(anchors, func(a anchor.Anchor) bool { return a.Has(anchor.Blamed) })}
		}
	}
	// Healthy lines are many, so those that left earlier give way.
	crowded := len(left) > 0 && len(m.absent)+len(left) > 2*len(m.detector.Lines())
	maps.DeleteFunc(m.absent, func(name string, a *absence) bool {
		return m.lines[name] == nil && (now.Sub(a.Since) > absenceLife || crowded && !a.Faulty)
	})
	maps.Copy(m.absent, left)
	m.unsaved = m.unsaved || len(left) > 0
}

// recall fills an answer in with the collector's own anchors, if the cluster has lost the line's.
func (m *Memory) recall(name string, answer anchor.Line) anchor.Line {
	a := m.absent[name]
	if a == nil {
		return answer
	}
	own, _ := anchor.Unpack(a.Anchors)
	if a.Needed = a.Needed || answer.Past&anchor.New != 0 && len(answer.Anchors) == 0; !a.Needed || len(own) != 1 {
		delete(m.absent, name)
		return answer
	}
	answer.Past &^= anchor.New
	answer.Anchors = slices.Clone(answer.Anchors)
	for _, kept := range own[0].Anchors {
		switch i := slices.IndexFunc(answer.Anchors, func(told anchor.Anchor) bool { return told.Key == kept.Key }); {
		case i < 0:
			answer.Anchors = append(answer.Anchors, kept)
		case answer.Anchors[i].Has(anchor.Pending):
			kept.Marks |= answer.Anchors[i].Marks & anchor.Blamed
			answer.Anchors[i] = kept
		}
	}
	answer.Anchors = anchor.Sort(answer.Anchors)
	return answer
}
