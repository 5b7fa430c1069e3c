package incident

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// An open incident follows the lines that it holds. For any other, a line stays where it was. So each move is saved.

// Move is some lines with consecutive ids that have left one place.
type Move struct {
	First, Count uint32
	// From is the place's position in the inventory, which never changes.
	From uint32
	// Holder is the incident that has followed them, or 0.
	Holder ID
}

// Has reports whether a line is one of them.
func (m Move) Has(line uint32) bool { return m.First <= line && line-m.First < m.Count }

// NewMoves returns those of the last Step, by line. They are saved with its changes.
func (t *Tracker) NewMoves() (moves []Move) {
	moves, t.moves = t.moves, nil
	return moves
}

// HasNews reports whether NewMutes or NewMoves would return anything.
func (t *Tracker) HasNews() bool { return len(t.muting.marks)+len(t.moves) > 0 }

// noteMoves runs once lines have been placed.
func (t *Tracker) noteMoves(before *topology.Inventory) {
	t.moves = nil
	if before == nil || before == t.topology.Inventory {
		return
	}
	lines := topology.Compare(before, t.topology.Inventory).LinesRewired
	if len(lines) == 0 {
		return
	}
	moved, holders := lineset.SetOf(lines...).Bitmap(), make([]ID, len(lines))
	positions := moved.Positions()
	for _, c := range t.cases {
		for _, cohort := range c.cohorts {
			for line := range cohort.Lines.In(moved.Word).All() {
				holders[positions.Of(line)] = c.ID
			}
		}
	}
	for n, line := range lines {
		next := Move{First: line, Count: 1, From: before.PlaceIndex(line), Holder: holders[n]}
		if last := len(t.moves) - 1; last >= 0 && t.moves[last].precedes(next) {
			t.moves[last].Count++
		} else {
			t.moves = append(t.moves, next)
		}
	}
}

func (m Move) precedes(next Move) bool {
	return m.First+m.Count == next.First && m.From == next.From && m.Holder == next.Holder
}

// Whereabouts has the places of an incident's lines, as they were while it held them.
type Whereabouts struct {
	*topology.Inventory
	// Moved are the lines that have been moved since, ascending, and From the positions of their former places.
	Moved, From []uint32
}

// PlaceIndex returns the position of a line's place.
func (w Whereabouts) PlaceIndex(line uint32) uint32 {
	if at, moved := slices.BinarySearch(w.Moved, line); moved {
		return w.From[at]
	}
	return w.Inventory.PlaceIndex(line)
}

// Place returns that place.
func (w Whereabouts) Place(line uint32) topology.Place { return w.PlaceAt(w.PlaceIndex(line)) }

// scope returns the narrowest scope of at least a tier, which is wider than a line, that holds a line's place.
func (w Whereabouts) scope(least tier, line uint32) Scope {
	index := w.PlaceIndex(line)
	at := w.PlaceAt(index)
	for next := least; next < tierNetwork; next++ {
		if id, ok := w.GroupAt(index, next.placement()); ok {
			places := [...]Place{tierPort: {Region: at.Region, Node: at.Node, Port: at.Port}, tierNode: {Region: at.Region, Node: at.Node}, tierRegion: {Region: at.Region}}
			return Scope{Level: tierLevels[next], ID: uint32(id), Place: places[next]}
		}
	}
	return Scope{Level: LevelNetwork}
}
