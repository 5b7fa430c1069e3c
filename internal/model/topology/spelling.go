package topology

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/quorvet/quorvet/internal/support/paged"
)

// plain returns a name without what saving a file or pasting can change: its Unicode form, invisible characters, and a final dot.
func plain(name string) string {
	visible := strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII && unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, name)
	return cmp.Or(strings.TrimSuffix(strings.TrimSpace(norm.NFKC.String(visible)), "."), name)
}

// PlainLower is the same for any two names that differ only in case, Unicode form, invisible characters or a final dot.
func PlainLower(name string) string { return strings.ToLower(plain(name)) }

func (p Place) spelt(as func(string) string) Place {
	return Place{as(p.Region), as(p.Node), as(p.Port)}
}

// respelt refuses a new name that would replace the cluster's own. The two may look the same, so it escapes them.
func respelt(kind, name, present string) error {
	return fmt.Errorf("%s %+q differs only in Unicode form or a final dot from the cluster's %+q: spell them alike, or first apply a file with neither", kind, name, present)
}

// spellings finds places that are spelt in two ways. Taken as two, they would split an
// incident, and a silence on one would miss the other. A file may correct a place's case throughout.
type spellings struct {
	checked []bool             // by place id
	first   map[Place]spelling // by the place, plain and in lower case
	// earlier has the places that hold lines in the inventory before, which may go on as they are.
	earlier map[Place]bool
	// unplain has those of them that are not plain, by their plain spelling.
	unplain map[Place]Place
}

type spelling struct {
	place Place
	row   int // 0 if it is in no file
}

// livePlaces yields the places that have lines. If nodes is not nil, it yields only the region of a
// place whose node, plain and in lower case, is not among them.
func (v *Inventory) livePlaces(nodes map[Place]bool) iter.Seq[Place] {
	return func(yield func(Place) bool) {
		last, wanted := Place{}, nodes == nil || nodes[Place{}]
		for id, place := range v.places.All {
			if v.placeSizes.At(id) == 0 {
				continue
			}
			if node, _ := place.upTo(Node); nodes != nil && node != last {
				if last, wanted = node, nodes[node.spelt(PlainLower)]; !wanted && !yield(Place{Region: place.Region}) {
					return
				}
			}
			if wanted && !yield(place) {
				return
			}
		}
	}
}

// CheckSpelling refuses an edit that spells a place or a line in a second way.
func CheckSpelling(before, after *Inventory) error {
	d, nodes := Compare(before, after), map[Place]bool{}
	arrivals := slices.DeleteFunc(slices.Concat(d.LinesRewired, d.LinesAdded), func(line uint32) bool { return before.placeSizes.At(after.placeOf.At(line)) > 0 })
	for _, line := range arrivals {
		node, _ := after.Place(line).upTo(Node)
		nodes[node.spelt(PlainLower)] = true
	}
	if len(arrivals) > 0 {
		s := newSpellings(before.livePlaces(nodes))
		for place := range after.livePlaces(nodes) {
			for _, level := range place.levels() {
				if s.earlier[level] {
					s.first[level.spelt(PlainLower)] = spelling{place: level}
				}
			}
		}
		for _, line := range arrivals {
			if err := s.check(after.placeOf.At(line), after.Place(line), 0); err != nil {
				return fmt.Errorf("line %q: %w", after.Name(line), err)
			}
		}
	}
	for _, line := range d.LinesAdded {
		if twin, found := before.twinOf(after.Name(line)); found {
			return respelt("line", after.Name(line), twin)
		}
	}
	return checkRespeltLines(before, after, func(uint32) string { return "the edit retires one line for another" })
}

// mentions has the row in which a file first names each place, in the file's order.
type mentions struct {
	first []mention
	seen  paged.List[bool] // by place id
}

type mention struct {
	place uint32
	row   int
}

func (m *mentions) add(place uint32, row int) {
	if !m.seen.At(place) {
		m.seen.Set(place, true)
		m.first = append(m.first, mention{place, row})
	}
}

// check refuses a file that spells a place in a second way. Only a node that has gained a place can have one.
func (m *mentions) check(before, after *Inventory) error {
	nodeOf := func(id uint32) Place {
		node, _ := after.places.At(id).upTo(Node)
		return node.spelt(PlainLower)
	}
	nodes := map[Place]bool{}
	for _, named := range m.first {
		if before.placeSizes.At(named.place) == 0 {
			nodes[nodeOf(named.place)] = true
		}
	}
	s := newSpellings(before.livePlaces(nodes))
	for _, named := range m.first {
		place := after.places.At(named.place)
		if !nodes[nodeOf(named.place)] {
			place = Place{Region: place.Region}
		}
		if err := s.check(named.place, place, named.row); err != nil {
			return fmt.Errorf("row %d: %w", named.row, err)
		}
	}
	return nil
}

// twinOf returns an active line that a new name may be meant for. It tries the usual spellings, since an edit cannot look at every line.
func (v *Inventory) twinOf(name string) (string, bool) {
	bare := plain(name)
	decomposed := norm.NFD.String(bare)
	return v.firstActive(slices.Compact([]string{bare, decomposed, bare + ".", decomposed + "."})...)
}

func newSpellings(earlier iter.Seq[Place]) *spellings {
	s := &spellings{first: map[Place]spelling{}, earlier: map[Place]bool{}, unplain: map[Place]Place{}}
	for place := range earlier {
		for _, level := range place.levels() {
			s.earlier[level] = true
			if key := level.spelt(plain); key != level {
				s.unplain[key] = level
			}
		}
	}
	return s
}

// levels returns a place's region, its node and itself.
func (p Place) levels() [3]Place {
	region, _ := p.upTo(Region)
	node, _ := p.upTo(Node)
	return [3]Place{region, node, p}
}

// check takes a row's place, and its id.
func (s *spellings) check(id uint32, place Place, row int) error {
	if missing := int(id) + 1 - len(s.checked); missing > 0 {
		s.checked = slices.Grow(s.checked, missing)[:id+1]
	}
	if s.checked[id] {
		return nil
	}
	s.checked[id] = true
	for _, level := range place.levels() {
		if present, found := s.present(level); found && present != level {
			return respelt("place", level.path(), present.path())
		}
		lower := level.spelt(PlainLower)
		switch first, seen := s.first[lower]; {
		case !seen:
			s.first[lower] = spelling{level, row}
		case first.place == level:
		case s.earlier[level] && s.earlier[first.place]:
			return nil
		case first.row == 0:
			return fmt.Errorf("%+q differs only in case, Unicode form or a final dot from %+q: spell them alike", level.path(), first.place.path())
		default:
			return fmt.Errorf("%q differs only in case, Unicode form or a final dot from %q in row %d: spell them alike", level.path(), first.place.path(), first.row)
		}
	}
	return nil
}

// present returns a place as the inventory before spells it.
func (s *spellings) present(place Place) (Place, bool) {
	if s.earlier[place] {
		return place, true
	}
	key := place.spelt(plain)
	if present, found := s.unplain[key]; found {
		return present, true
	}
	return key, s.earlier[key]
}

// checkRespeltLines refuses to retire a line for a new one with the same plain name,
// which would lose its baselines and its feed. where says where a new line is listed.
func checkRespeltLines(previous, next *Inventory, where func(line uint32) string) error {
	d, retired := Compare(previous, next), map[string]uint32{}
	if len(d.LinesAdded) == 0 || len(d.LinesRetired) == 0 {
		return nil
	}
	for _, id := range d.LinesRetired {
		retired[plain(next.Name(id))] = id
	}
	for _, id := range d.LinesAdded {
		if old, found := retired[plain(next.Name(id))]; found {
			return fmt.Errorf("%s: %w", where(id), respelt("line", next.Name(id), next.Name(old)))
		}
	}
	return nil
}

func (p Place) path() string { return strings.Trim(p.Region+"/"+p.Node+"/"+p.Port, "/") }
