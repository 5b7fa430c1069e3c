package incident

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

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
	return sortedBy(held, func(a, b *Silence) int {
		first, _ := a.Span()
		second, _ := b.Span()
		return first.Compare(second)
	})
}

// unsilencedBy returns a test for the lines that none of some silences holds.
func (t *Tracker) unsilencedBy(silences []Silence) func(line uint32) bool {
	f := IndexSilences(silences).finder(t.topology.Inventory, t.labels)
	return func(line uint32) bool { return !f.holds(line) }
}

// heldBy returns those of some lines that any of some silences holds.
func (t *Tracker) heldBy(silences []Silence, lines lineset.Set) lineset.Set {
	if len(silences) == 0 {
		return nil
	}
	return lines.Where(IndexSilences(silences).finder(t.topology.Inventory, t.labels).holds)
}

// resilence looks again only at the lines that are new, or have moved, since an earlier inventory. Every window can have its own.
func (t *Tracker) resilence(before *topology.Inventory) {
	d := topology.Compare(before, t.topology.Inventory)
	t.silenced = append(t.silenced, make(lineset.Bitmap, max(0, len(t.held)-len(t.silenced)))...)
	t.silenced.Exclude(lineset.SetOf(d.LinesRewired...))
	changed := slices.Concat(d.LinesAdded, d.LinesRewired)
	if len(changed) == 0 {
		return
	}
	unsilenced := t.unsilencedBy(t.silences)
	for _, line := range changed {
		if !unsilenced(line) {
			t.silenced.Add(line)
		}
	}
}

// Mute says that silences cover an incident. The zero value says that they do not.
type Mute struct {
	By    uint64    `json:"by"`    // the last of them to begin
	Since time.Time `json:"since"` // when it did, or when the incident came under it later
}

// heldLines is some lines, and the last of their silences to end, if they have any.
type heldLines struct {
	by    *Silence
	lines lineset.Set
}

// lastToEnd indexes some silences so that the first to hold a line is the last to end.
func lastToEnd(silences []Silence) *SilenceIndex {
	return IndexSilences(sortedBy(silences, func(a, b *Silence) int {
		_, first := a.Span()
		_, second := b.Span()
		return second.Compare(first)
	}))
}

// sortedBy is a stable sort that moves each silence once, since they are large.
func sortedBy(silences []Silence, compare func(a, b *Silence) int) []Silence {
	order := make([]int, len(silences))
	for n := range order {
		order[n] = n
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(compare(&silences[a], &silences[b]), a-b) })
	sorted := slices.Grow([]Silence(nil), len(silences))
	for _, n := range order {
		sorted = append(sorted, silences[n])
	}
	return sorted
}

// heldUntil sorts some lines by the last of their silences to end, in an index of lastToEnd. It disregards those that ended before some time.
func (f *finder) heldUntil(lines lineset.Set, oldest time.Time) (held []heldLines) {
	recent := sort.Search(f.Len(), func(n int) bool {
		_, until := f.silences[n].Span()
		return until.Before(oldest)
	})
	const none = -1
	groups := map[int]*lineset.Set{}
	for line := range lines.All() {
		n := f.first(line)
		if n >= recent {
			n = none
		}
		if groups[n] == nil {
			groups[n] = new(lineset.Set)
		}
		groups[n].Push(line)
	}
	for _, n := range slices.Sorted(maps.Keys(groups)) {
		group := heldLines{lines: *groups[n]}
		if n != none {
			group.by = &f.silences[n]
		}
		held = append(held, group)
	}
	return held
}
