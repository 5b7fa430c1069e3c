package incident

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// A SilenceIndex finds the first of some silences that holds a line, without trying each of them.
// No edit of the inventory or its labels outdates it. It is safe for concurrent use, and a nil one is empty.
type SilenceIndex struct {
	silences []Silence
	// Each silence is filed once: under its list if it has one, else its label, else its place.
	byPlace placeIndex
	byLabel []labelIndex
	byList  listIndex
	// byLine says that the lines of one port may differ.
	byLine bool
}

// placeIndex has the position of the first silence for each place.
type placeIndex struct {
	first      map[Place]int
	shapes     []shape // of those places
	namesLines bool
}

// A shape says which levels a place names.
type shape struct{ region, node, port, line bool }

type labelIndex struct {
	name    string
	byValue map[string]*placeIndex // by FoldCase
}

// listIndex tries each list while it is asked about few lines. Once that has cost as much as reading them all, it does so.
type listIndex struct {
	positions []int
	lines     int64
	tries     atomic.Int64
	read      sync.Once
	chains    lineset.Chains
	heirs     heirCache
}

// linesPerTry is how many lines of a list can be read in the time that it takes to look for one.
const linesPerTry = 16

// IndexSilences keeps the order that it is given.
func IndexSilences(silences []Silence) *SilenceIndex {
	x := &SilenceIndex{silences: silences}
	for n := range silences {
		s := &silences[n]
		x.byLine = x.byLine || s.ByLine()
		switch {
		case s.Listed.Len() > 0:
			x.byList.positions = append(x.byList.positions, n)
			x.byList.lines += int64(s.Listed.Len())
		case s.Label.Name != "":
			x.placesFor(s.Label).add(s.Place, n)
		default:
			x.byPlace.add(s.Place, n)
		}
	}
	return x
}

func (x *SilenceIndex) placesFor(label facts.Label) *placeIndex {
	at := slices.IndexFunc(x.byLabel, func(l labelIndex) bool { return l.name == label.Name })
	if at < 0 {
		at, x.byLabel = len(x.byLabel), append(x.byLabel, labelIndex{label.Name, map[string]*placeIndex{}})
	}
	byValue, value := x.byLabel[at].byValue, string(FoldCase(nil, label.Value))
	if byValue[value] == nil {
		byValue[value] = new(placeIndex)
	}
	return byValue[value]
}

// FoldCase appends a label's value in a form that is the same for all that strings.EqualFold takes for equal.
func FoldCase(folded []byte, value string) []byte {
	for _, r := range value {
		switch {
		case 'a' <= r && r <= 'z':
			r -= 'a' - 'A'
		case r >= utf8.RuneSelf:
			for first, other := r, unicode.SimpleFold(r); other != first; other = unicode.SimpleFold(other) {
				r = min(r, other)
			}
		}
		folded = utf8.AppendRune(folded, r)
	}
	return folded
}

func (p *placeIndex) add(place Place, position int) {
	if _, known := p.first[place]; known {
		return
	}
	if p.first == nil {
		p.first = map[Place]int{}
	}
	p.first[place], p.namesLines = position, p.namesLines || place.Line != ""
	if s := (shape{place.Region != "", place.Node != "", place.Port != "", place.Line != ""}); !slices.Contains(p.shapes, s) {
		p.shapes = append(p.shapes, s)
	}
}

// find returns the first position for a port, if that is before another. With a line's name, it looks only at the places that name a line.
func (p *placeIndex) find(at topology.Place, line string, before int) int {
	for _, s := range p.shapes {
		if s.line != (line != "") {
			continue
		}
		key := Place{Line: line}
		if s.region {
			key.Region = cmp.Or(at.Region, Unnamed)
		}
		if s.node {
			key.Node = cmp.Or(at.Node, Unnamed)
		}
		if s.port {
			key.Port = cmp.Or(at.Port, Unnamed)
		}
		if position, found := p.first[key]; found {
			before = min(before, position)
		}
	}
	return before
}

// Len returns the number of silences.
func (x *SilenceIndex) Len() int {
	if x == nil {
		return 0
	}
	return len(x.silences)
}

// A finder asks an index about the lines of one inventory, for one goroutine. It is quickest if they ascend.
// Its positions are those of the index, whose Len stands for none.
type finder struct {
	*SilenceIndex
	inventory *topology.Inventory
	labels    *facts.Table
	folded    []byte
	// at is the place of the last line, whose index is one less than place, and ofPlace the first silence for all of it.
	place   uint32
	at      topology.Place
	ofPlace int
}

func (x *SilenceIndex) finder(inventory *topology.Inventory, labels *facts.Table) *finder {
	if x == nil {
		x = new(SilenceIndex)
	}
	if x.byLine {
		labels = labels.Scanning()
	}
	return &finder{SilenceIndex: x, inventory: inventory, labels: labels}
}

// holds reports whether any silence holds a line.
func (f *finder) holds(line uint32) bool { return f.first(line) < f.Len() }

// first returns the position of the first silence that holds a line.
func (f *finder) first(line uint32) int {
	return f.firstInherited(line, f.firstListing(line, f.firstUnlisted(line)))
}

// firstUnlisted is first among the silences that have no list.
func (f *finder) firstUnlisted(line uint32) int {
	if place := f.inventory.PlaceIndex(line); place+1 != f.place {
		f.place, f.at = place+1, f.inventory.PlaceAt(place)
		f.ofPlace = f.byPlace.find(f.at, "", f.Len())
	}
	if !f.byLine {
		return f.ofPlace
	}
	first := f.firstNaming(&f.byPlace, line, f.ofPlace)
	for _, l := range f.byLabel {
		f.folded = FoldCase(f.folded[:0], f.labels.LastLabel(line, l.name))
		if places := l.byValue[string(f.folded)]; places != nil {
			first = f.firstNaming(places, line, places.find(f.at, "", first))
		}
	}
	return first
}

func (f *finder) firstNaming(places *placeIndex, line uint32, before int) int {
	if !places.namesLines {
		return before
	}
	return places.find(f.at, f.inventory.Name(line), before)
}

// firstListing returns the first position of a silence that lists a line and holds it, if that is before another.
func (f *finder) firstListing(line uint32, before int) int {
	lists := &f.byList
	if len(lists.positions) == 0 || before < lists.positions[0] {
		return before
	}
	if lists.tries.Add(int64(len(lists.positions)))*linesPerTry < lists.lines {
		for _, n := range lists.positions {
			if n < before && f.silences[n].Listed.Has(line) && f.silences[n].admits(f.inventory, f.labels, line) {
				return n
			}
		}
		return before
	}
	lists.read.Do(f.readLists)
	for n := range lists.chains.Sets(lists.chains.Of(line)) {
		if int(n) < before && f.silences[n].admits(f.inventory, f.labels, line) {
			before = int(n)
		}
	}
	return before
}

func (x *SilenceIndex) readLists() {
	whole := make([]bool, x.Len()) // It holds all of its list. Most do, and this is far smaller than the silences.
	for _, n := range x.byList.positions {
		s := &x.silences[n]
		whole[n] = s.Place == Place{} && s.Label.Name == ""
		x.byList.chains.Add(uint32(n), s.Listed.All, func(earlier uint32) bool {
			e := &x.silences[earlier]
			return whole[earlier] || e.Place.Covers(s.Place) && (e.Label.Name == "" || e.Label == s.Label)
		})
	}
}

// Lines returns those that the silences hold, or nil if there are no silences. It reads the inventory and each list once.
func (x *SilenceIndex) Lines(inventory *topology.Inventory, labels *facts.Table) lineset.Bitmap {
	if x.Len() == 0 {
		return nil
	}
	lines, f := lineset.NewBitmap(inventory.Len()), x.finder(inventory, labels)
	for _, n := range x.byList.positions {
		s := &x.silences[n]
		for line := range s.Listed.All {
			if int(line) < inventory.Len() && !lines.Has(line) && inventory.Active(line) && s.admits(inventory, f.labels, line) {
				lines.Add(line)
			}
		}
	}
	for line := range x.heirs(inventory) {
		if int(line) < inventory.Len() && inventory.Active(line) && f.firstInherited(line, x.Len()) < x.Len() {
			lines.Add(line)
		}
	}
	if len(x.byList.positions) == x.Len() {
		return lines
	}
	for line := range uint32(inventory.Len()) {
		// A retired line keeps its place, and so stays under the silences of that.
		if f.firstUnlisted(line) < x.Len() && (f.ofPlace < x.Len() || inventory.Active(line)) {
			lines.Add(line)
		}
	}
	return lines
}

// CountByPlace tells add of the silenced lines that are in the inventory, by the index of their place.
// It takes a step for each line only if some silence picks lines.
func (x *SilenceIndex) CountByPlace(inventory *topology.Inventory, labels *facts.Table, add func(place uint32, lines int)) {
	switch {
	case x.Len() == 0:
	case x.byLine:
		for line := range lineset.Select(inventory.Len(), x.Lines(inventory, labels).Word).All() {
			if inventory.Active(line) {
				add(inventory.PlaceIndex(line), 1)
			}
		}
	default:
		for place := range uint32(inventory.PlaceCount()) {
			if x.byPlace.find(inventory.PlaceAt(place), "", x.Len()) < x.Len() {
				add(place, inventory.PlaceSize(place))
			}
		}
	}
}

// Cover says whether the silences together cover some lines, wherever the inventory has those. They must be as InForce returns them.
func (x *SilenceIndex) Cover(lines lineset.Set, inventory *topology.Inventory, labels *facts.Table) Mute {
	if x.Len() == 0 || len(lines) == 0 {
		return Mute{}
	}
	needed, f := 0, x.finder(inventory, labels)
	for line := range lines.All() {
		needed = max(needed, f.first(line))
		if needed == x.Len() {
			return Mute{}
		}
	}
	since, _ := x.silences[needed].Span()
	return Mute{By: x.silences[needed].ID, Since: since}
}
