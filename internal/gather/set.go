package gather

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/lineset"
	"github.com/quorvet/quorvet/internal/wire"
)

// Set is a window's outcome. Both lists ascend by line id.
type Set struct {
	Alerts   []wire.Alert
	Blind    []uint32
	Degraded int
	// Reports is how many reports it rests on.
	Reports  int
	Timeline Timeline
}

// Has reports whether a line is among the alerts.
func (s *Set) Has(line uint32) bool {
	_, found := slices.BinarySearchFunc(s.Alerts, line, func(a wire.Alert, line uint32) int { return cmp.Compare(a.Line, line) })
	return found
}

// rank takes the global step over the current views. A committee without one is blind.
func (t *Tally) rank() *Set {
	if t.set != nil {
		return t.set
	}
	set, size := &Set{}, 0
	for _, c := range t.committees {
		if c.view != nil {
			size += len(c.view.Candidates)
		}
	}
	candidates := make([]evidence.Candidate, 0, size)
	blind := lineset.NewBitmap(t.term.Inventory.Len())
	for i, c := range t.committees {
		lines := t.term.Committees[i].Lines
		if c.view == nil {
			blind.Add(lines...)
			set.Degraded += len(lines)
			continue
		}
		for _, candidate := range c.view.Candidates {
			candidates = append(candidates, evidence.Candidate{Line: lines[candidate.Line], E: candidate.E})
		}
		for _, position := range c.view.Blind {
			blind.Add(lines[position])
		}
		set.Degraded += c.view.Degraded
		set.Reports += count(c.view.Seats)
	}
	set.Blind = blind.IDs()
	ranked := t.term.Merger.Rank(candidates)
	set.Alerts = make([]wire.Alert, len(ranked))
	for i, alert := range ranked {
		set.Alerts[i] = wire.Alert{Line: alert.Line, E: wire.StrengthOf(alert.E.Float())}
	}
	t.set = set
	return set
}
