package placement

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// MaxLines is the most line ids that a cluster can issue.
const MaxLines = 200_000_000

// ErrDuplicate says that a name was listed twice.
var ErrDuplicate = errors.New("listed twice")

// Builder makes an inventory from the full list of its active lines.
type Builder struct {
	previous *Inventory
	next     *Inventory
	index    nameIndex
	placeIDs map[Place]uint32
	// Today's file is mostly yesterday's, in the same order, and neighbours share a
	// place. These two guesses spare most lookups, each of which misses the cache.
	expected, lastPlace uint32
}

// NewBuilder starts the inventory that follows previous, or a first one if
// previous is nil. Lines that are not added again are retired.
func NewBuilder(previous *Inventory) *Builder {
	if previous == nil {
		previous = &Inventory{}
	}
	next := &Inventory{
		names:   previous.names.clip(),
		active:  make([]bool, previous.Len()),
		placeOf: slices.Clone(previous.placeOf),
		places:  slices.Clip(previous.places),
	}
	b := &Builder{previous: previous, next: next, index: indexNames(&next.names), placeIDs: map[Place]uint32{}}
	for id, place := range next.places {
		b.placeIDs[place] = uint32(id)
	}
	return b
}

// Add lists a line and returns its id: the same as before if it was active,
// and a new one otherwise. With ErrDuplicate it returns the id already listed.
func (b *Builder) Add(name string, place Place) (uint32, error) {
	if err := checkName(name); err != nil {
		return 0, err
	}
	v := b.next
	id, known := b.find(name)
	if known && v.active[id] {
		return id, fmt.Errorf("line %q is %w", name, ErrDuplicate)
	}
	placeID, err := b.placeID(place)
	if err != nil {
		return 0, err
	}
	if known && b.previous.Active(id) {
		v.active[id], v.placeOf[id] = true, placeID
		return id, nil
	}
	if v.Len() >= MaxLines || len(v.names.text)+len(name) > math.MaxInt32 {
		return 0, fmt.Errorf("the inventory is full at %d lines", v.Len())
	}
	v.active = append(v.active, true)
	v.placeOf = append(v.placeOf, placeID)
	return b.index.add(&v.names, name), nil
}

// find returns the latest id of a name.
func (b *Builder) find(name string) (id uint32, known bool) {
	if id, known = b.expected, true; !b.previous.Active(id) || b.previous.Name(id) != name {
		id, known = b.index.find(&b.next.names, name)
	}
	if known {
		b.expected = id + 1
	}
	return id, known
}

func (b *Builder) placeID(place Place) (uint32, error) {
	if places := b.next.places; len(places) > 0 && places[b.lastPlace] == place {
		return b.lastPlace, nil
	}
	if id, ok := b.placeIDs[place]; ok {
		b.lastPlace = id
		return id, nil
	}
	for _, name := range []*string{&place.Region, &place.Node, &place.Port} {
		if *name == "" {
			continue
		}
		if err := checkName(*name); err != nil {
			return 0, err
		}
		*name = strings.Clone(*name) // It may be a slice of a whole buffer of input.
	}
	id := uint32(len(b.next.places))
	b.next.places = append(b.next.places, place)
	b.placeIDs[place] = id
	return id, nil
}

// Build returns the inventory. The builder must not be used again.
func (b *Builder) Build() *Inventory {
	b.next.summarise()
	return b.next
}
