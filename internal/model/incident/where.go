package incident

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// worstPlaces is how many places a page names.
const worstPlaces = 3

// Share is the part of an incident that lies in one place.
type Share struct {
	Place Place `json:"place"`
	Lines int   `json:"lines"`
	Size  int   `json:"size"` // the place's lines in all
}

// Where names the places that have most of the incident's lines, such as "north/olt-1 (128 of 128)".
// It is empty for a line or a port, which the title names.
func (i *Incident) Where() string {
	names := make([]string, len(i.Worst))
	for n, share := range i.Worst {
		names[n] = fmt.Sprintf("%s (%d of %d)", share.Place, share.Lines, share.Size)
	}
	return strings.Join(names, ", ")
}

// worst returns the nodes of a wide site that have most of some lines, or the ports of a node.
func (t wiring) worst(within site, lines lineset.Set) (shares []Share) {
	if within.tier <= tierPort {
		return nil
	}
	var counts tally
	for line, n := range t.counts(lines) {
		s := t.holding(line)
		if within.tier > tierNode {
			if node := t.from(tierNode, line); node.tier == tierNode {
				s = node
			}
		}
		if s.tier < within.tier {
			counts.of(s, line).ever += n
		}
	}
	slices.SortStableFunc(counts.all, func(a, b *counted) int { return cmp.Compare(b.ever, a.ever) })
	for _, c := range counts.all[:min(len(counts.all), worstPlaces)] {
		shares = append(shares, Share{t.scope(c.site, c.line).Place, c.ever, t.size(c.site)})
	}
	return shares
}

// tally counts lines by site.
type tally struct {
	byID [tierNetwork + 1][]*counted // with gaps
	all  []*counted                  // in the order of their first lines
}

type counted struct {
	site
	line      uint32 // one that lies in it
	now, ever int
	onset     int64
}

func (t *tally) of(s site, line uint32) *counted {
	at := slot(&t.byID[s.tier], s.id)
	if *at == nil {
		*at = &counted{site: s, line: line}
		t.all = append(t.all, *at)
	}
	return *at
}

// slot returns the element of a list for an id, and makes room for it.
func slot[T any](list *[]T, id uint32) *T {
	if short := int(id) + 1 - len(*list); short > 0 {
		*list = append(*list, make([]T, short)...)
	}
	return &(*list)[id]
}

// Row is one place of an incident's Breakdown.
type Row struct {
	Scope
	Now, Ever int // its lines that are affected, and that ever were
	Size      int
	Onset     int64 // the first window of those that are affected or, if none is, of the others
}

// Distinct keeps only the last id that each name has among some lines. A line gets a new id when it is retired and put back.
func Distinct(inventory *topology.Inventory, lines lineset.Set) lineset.Set {
	retired, last := lines.Where(func(line uint32) bool { return !inventory.Active(line) }), map[string]uint32{}
	for line := range retired.All() {
		name := inventory.Name(line)
		if newest, _ := inventory.Lookup(name); lines.Has(newest) {
			line = newest
		}
		last[name] = line
	}
	return lines.Without(retired.Where(func(line uint32) bool { return last[inventory.Name(line)] != line }))
}

// Breakdown counts an incident's lines by the places of one level, with the most affected first.
// A line that lacks the level counts toward the narrowest wider place that it has. No line may be in two cohorts.
func Breakdown(where Whereabouts, level Level, now, earlier []Cohort) []Row {
	least := Scope{Level: level}.site().tier
	var counts tally
	byPlace := make([]*counted, where.PlaceCount())
	add := func(cohorts []Cohort, affected int) {
		for _, cohort := range cohorts {
			for line := range cohort.Lines.All() {
				place := where.PlaceIndex(line)
				if byPlace[place] == nil {
					byPlace[place] = counts.of(where.scope(least, line).site(), line)
				}
				c := byPlace[place]
				if c.ever == 0 || cohort.Onset < c.onset && (affected > 0 || c.now == 0) {
					c.onset = cohort.Onset
				}
				c.now, c.ever = c.now+affected, c.ever+1
			}
		}
	}
	add(now, 1)
	add(earlier, 0)
	slices.SortFunc(counts.all, func(a, b *counted) int {
		return cmp.Or(cmp.Compare(b.now, a.now), cmp.Compare(b.ever, a.ever), cmp.Compare(a.tier, b.tier), cmp.Compare(a.id, b.id))
	})
	rows := make([]Row, len(counts.all))
	for n, c := range counts.all {
		size := max(c.ever, wiring{where.Inventory}.size(c.site)) // Its lines may have left it since.
		rows[n] = Row{where.scope(least, c.line), c.now, c.ever, size, c.onset}
	}
	return rows
}
