package placement

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// plain returns a name without what saving a file can change: its Unicode form, and a final dot.
func plain(name string) string {
	return cmp.Or(strings.TrimSuffix(norm.NFKC.String(name), "."), name)
}

func plainLower(name string) string { return strings.ToLower(plain(name)) }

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
	row   int
}

func newSpellings(earlier *Inventory) *spellings {
	s := &spellings{first: map[Place]spelling{}, earlier: map[Place]bool{}, unplain: map[Place]Place{}}
	seen := make([]bool, len(earlier.places))
	for line, id := range earlier.placeOf {
		if !earlier.active[line] || seen[id] {
			continue
		}
		seen[id] = true
		for _, level := range earlier.places[id].levels() {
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
		lower := level.spelt(plainLower)
		switch first, seen := s.first[lower]; {
		case !seen:
			s.first[lower] = spelling{level, row}
		case first.place == level:
		case s.earlier[level] && s.earlier[first.place]:
			return nil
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
// which would lose its baselines and its feed. rowOf is by line.
func checkRespeltLines(previous, next *Inventory, rowOf []uint32) error {
	retired := map[string]uint32{}
	for id := uint32(0); int(id) < previous.Len() && next.Len() > previous.Len(); id++ {
		if previous.Active(id) && !next.Active(id) {
			retired[plain(next.Name(id))] = id
		}
	}
	for id := uint32(previous.Len()); int(id) < next.Len() && len(retired) > 0; id++ {
		if old, found := retired[plain(next.Name(id))]; found {
			return fmt.Errorf("row %d: %w", rowOf[id], respelt("line", next.Name(id), next.Name(old)))
		}
	}
	return nil
}

func (p Place) path() string { return strings.Trim(p.Region+"/"+p.Node+"/"+p.Port, "/") }
