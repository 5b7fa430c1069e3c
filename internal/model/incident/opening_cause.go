package incident

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// askAboutOpened asks for the causes of the faults that have just opened with none of their lines asked about,
// such as the lines that are left down after a repair. It comes before causeOf.
func (t *Tracker) askAboutOpened() {
	if t.askCauses == nil {
		return
	}
	var asked, known lineset.Set
	for _, line := range slices.Sorted(maps.Keys(t.causes)) {
		known.Push(line)
	}
	for _, c := range t.cases {
		opened := c.Kind == Fault && (c.isNew || c.back) && !c.gathers()
		if !opened || asked.Len() >= askedAtMost {
			continue
		}
		if lines := LinesOf(c.cohorts); lines.CountIn(known.Word) == 0 {
			asked = asked.Union(sampleOf(lines.In(t.history.clear.Word).Without(t.causeless), askedFirst))
		}
	}
	if len(asked) == 0 {
		return
	}
	if t.causes == nil {
		t.causes = map[uint32]wire.Cause{}
	}
	answers := t.askCauses(t.source, asked)
	for line := range asked.All() {
		t.causes[line] = answers[line]
	}
}

// causeOf returns the cause of an incident that has just got its first lines.
func (t *Tracker) causeOf(c *tracked, lines lineset.Set) wire.Cause {
	if c.Kind == Power {
		return wire.PowerLost
	}
	asked, signal := 0, 0
	for line, cause := range t.causes {
		if lines.Has(line) {
			asked++
			if cause == wire.SignalLost {
				signal++
			}
		}
	}
	if c.Kind == Fault && 2*signal > asked && !c.gathers() {
		return wire.SignalLost
	}
	return ""
}
