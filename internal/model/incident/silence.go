package incident

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// Silence keeps the lines of a place from paging for a while. It changes no
// alert set, and the incidents are still recorded.
type Silence struct {
	ID      uint64    `json:"id"`
	Place   Place     `json:"place"` // empty for the whole network
	From    time.Time `json:"from"`
	Until   time.Time `json:"until"`
	Reason  string    `json:"reason"`
	Created Stamp     `json:"created"`
	Lifted  *Stamp    `json:"lifted,omitempty"` // set if it was ended early
	Plan
}

// Unnamed, in a silence's place, stands for a level that a line lacks. No inventory file can give it as a name.
const Unnamed = "-"

// Holds reports whether a silence for the place is one for a line.
func (p Place) Holds(line Place) bool {
	line.Region, line.Node, line.Port = cmp.Or(line.Region, Unnamed), cmp.Or(line.Node, Unnamed), cmp.Or(line.Port, Unnamed)
	return p.Covers(line)
}

// Over reports whether the silence has expired or was lifted.
func (s *Silence) Over(now time.Time) bool { return s.Lifted != nil || !now.Before(s.End()) }

// Span returns when the silence is, or was, in force. For one that recurs, see Turns.
func (s *Silence) Span() (from, until time.Time) {
	from, until = s.From, s.Until
	if s.Created.At.After(from) {
		from = s.Created.At
	}
	if s.Lifted != nil {
		until = s.Lifted.At
	}
	return from, until
}

// InForce returns the silences that mute at a time, as they are for that time, in the order in which they began.
func InForce(silences []Silence, at time.Time) (held []Silence) {
	for _, s := range silences {
		if turn, inForce := s.at(at); inForce && s.UpTo == 0 {
			held = append(held, turn)
		}
	}
	slices.SortStableFunc(held, func(a, b Silence) int {
		first, _ := a.Span()
		second, _ := b.Span()
		return first.Compare(second)
	})
	return held
}

// silencedLines returns the lines that some silences hold, or nil if there are no silences.
func (t wiring) silencedLines(silences []Silence, labels *facts.Table) lineset.Bitmap {
	if len(silences) == 0 {
		return nil
	}
	lines := lineset.NewBitmap(t.Len())
	byPlace := slices.DeleteFunc(slices.Clone(silences), func(s Silence) bool { return s.ByLine() })
	// Lines with the same narrowest site have the same place.
	held, last, silenced := map[site]bool{}, site{}, false
	for line := range uint32(t.Len()) {
		if s := t.holding(line); s != last {
			known := false
			if silenced, known = held[s]; !known {
				silenced = t.under(byPlace, nil, line)
				held[s] = silenced
			}
			last = s
		}
		if silenced {
			lines.Add(line)
		}
	}
	for _, s := range silences {
		if s.ByLine() {
			lines.Include(s.PickedLines(t.Inventory, labels))
		}
	}
	return lines
}

// under reports whether some silences hold a line.
func (t wiring) under(silences []Silence, labels *facts.Table, line uint32) bool {
	return firstFor(silences, t.Inventory, labels, line) >= 0
}

// firstFor returns the position of the first of some silences that holds a line, or -1.
func firstFor(silences []Silence, inventory *topology.Inventory, labels *facts.Table, line uint32) int {
	for n := range silences {
		if silences[n].HoldsLine(inventory, labels, line) {
			return n
		}
	}
	return -1
}

// resilence looks again only at the lines that are new, or have moved, since an earlier inventory. Every window can have its own.
func (t *Tracker) resilence(before *topology.Inventory) {
	d := topology.Compare(before, t.topology.Inventory)
	t.silenced = append(t.silenced, make(lineset.Bitmap, max(0, len(t.held)-len(t.silenced)))...)
	t.silenced.Exclude(lineset.SetOf(d.LinesRewired...))
	for _, line := range slices.Concat(d.LinesAdded, d.LinesRewired) {
		if t.topology.under(t.silences, t.labels, line) {
			t.silenced.Add(line)
		}
	}
}

// Mute says that silences cover an incident. The zero value says that they do not.
type Mute struct {
	By    uint64    `json:"by"`    // the last of them to begin
	Since time.Time `json:"since"` // when it did, or when the incident came under it later
}

// Cover says whether silences that are InForce together cover some lines, wherever the inventory has those.
func Cover(inForce []Silence, lines lineset.Set, inventory *topology.Inventory, labels *facts.Table) Mute {
	needed := -1
	var covered *topology.Place // A storm's lines come place by place.
	for line := range lines.All() {
		at := inventory.Place(line)
		if covered != nil && *covered == at {
			continue
		}
		first := firstFor(inForce, inventory, labels, line)
		if first < 0 {
			return Mute{}
		}
		if needed = max(needed, first); !inForce[first].ByLine() {
			covered = new(at)
		}
	}
	if needed < 0 {
		return Mute{}
	}
	since, _ := inForce[needed].Span()
	return Mute{By: inForce[needed].ID, Since: since}
}

// heldLines is some lines, and the last of their silences to end, if they have any.
type heldLines struct {
	by    *Silence
	lines lineset.Set
}

// heldUntil sorts some lines by the last of their silences to end.
func heldUntil(silences []Silence, lines lineset.Set, inventory *topology.Inventory, labels *facts.Table) []heldLines {
	silences = slices.SortedStableFunc(slices.Values(silences), func(a, b Silence) int {
		_, first := a.Span()
		_, second := b.Span()
		return second.Compare(first)
	})
	held := make([]heldLines, len(silences)+1)
	for n := range silences {
		held[n+1].by = &silences[n]
	}
	byLine := slices.ContainsFunc(silences, func(s Silence) bool { return s.ByLine() })
	var known topology.Place // A storm's lines come place by place.
	var group *heldLines
	for line := range lines.All() {
		if at := inventory.Place(line); group == nil || byLine || at != known {
			known, group = at, &held[1+firstFor(silences, inventory, labels, line)]
		}
		group.lines.Push(line)
	}
	return slices.DeleteFunc(held, func(h heldLines) bool { return len(h.lines) == 0 })
}
