package placement

import (
	"fmt"
	"slices"
	"strings"
)

// spellings finds places in one file that differ only in case. Taken as two,
// they would split an incident, and a silence on one would miss the other.
type spellings struct {
	checked []bool             // by place id
	first   map[Place]spelling // by the place in lower case
	// earlier has the places that hold lines in the inventory before, which may go on as they are.
	earlier map[Place]bool
}

type spelling struct {
	place Place
	row   int
}

func newSpellings(earlier *Inventory) *spellings {
	s := &spellings{first: map[Place]spelling{}, earlier: map[Place]bool{}}
	seen := make([]bool, len(earlier.places))
	for line, id := range earlier.placeOf {
		if !earlier.active[line] || seen[id] {
			continue
		}
		seen[id] = true
		for _, level := range earlier.places[id].levels() {
			s.earlier[level] = true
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
		lower := Place{strings.ToLower(level.Region), strings.ToLower(level.Node), strings.ToLower(level.Port)}
		switch first, seen := s.first[lower]; {
		case !seen:
			s.first[lower] = spelling{level, row}
		case first.place == level:
		case s.earlier[level] && s.earlier[first.place]:
			return nil
		default:
			return fmt.Errorf("%q differs only in case from %q in row %d: spell them alike", level.path(), first.place.path(), first.row)
		}
	}
	return nil
}

func (p Place) path() string { return strings.Trim(p.Region+"/"+p.Node+"/"+p.Port, "/") }
