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
	// contested has the lines of evidence.View.Contested that have a standing fault.
	contested []uint32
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
		for _, position := range c.view.Contested {
			set.contested = append(set.contested, lines[position])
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

// withhold names blind the contested lines that have a standing fault and do not alert.
// Liars could otherwise end a fault that few members can still judge.
func (s *Set) withhold() {
	if held := slices.DeleteFunc(s.contested, s.Has); len(held) > 0 {
		slices.Sort(held)
		s.Blind = lineset.Xor(s.Blind, held) // They share no line.
		s.Degraded = max(s.Degraded, len(s.Blind))
	}
}

// standing returns those of a committee's positions that have a standing fault.
func (r *run) standing(committee int, positions []uint32) []uint32 {
	lines := r.term.Committees[committee].Lines
	return slices.DeleteFunc(positions, func(position uint32) bool { return !r.head.Faults.Has(lines[position]) })
}
