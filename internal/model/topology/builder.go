package topology

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// MaxLines is the most line ids that a cluster can issue.
const MaxLines = 200_000_000

// ErrDuplicate says that a name was listed twice.
var ErrDuplicate = errors.New("listed twice")

// Builder makes the inventory that follows another.
type Builder struct {
	previous *Inventory
	next     *Amendment
	// whole says that the lines which are not listed are retired.
	whole bool
	// listed has the lines of previous that have been added or retired.
	listed lineset.Bitmap
	// These find what previous does not have.
	newNames  hashIndex[string]
	newPlaces map[Place]uint32
	// Today's file is mostly yesterday's, in the same order, and neighbours share a
	// place. These two guesses spare most lookups, each of which misses the cache.
	expected, lastPlace uint32
}

// NewBuilder starts the inventory that follows previous, or a first one if
// previous is nil. Lines that are not added again are retired.
func NewBuilder(previous *Inventory) *Builder {
	b := NewEditor(cmp.Or(previous, &Inventory{}))
	b.whole = true
	return b
}

// NewEditor is NewBuilder, except that lines which it is not told of stay as they are. It costs only what changes.
func NewEditor(previous *Inventory) *Builder {
	issued := uint32(previous.Len())
	return &Builder{
		previous: previous, next: previous.Amend(), listed: lineset.NewBitmap(previous.Len()),
		newNames: hashIndex[string]{from: issued, to: issued}, newPlaces: map[Place]uint32{},
	}
}

// Add lists a line and returns its id: the same as before if it was active,
// and a new one otherwise. With ErrDuplicate it returns the id already listed.
func (b *Builder) Add(name string, place Place) (uint32, error) {
	if err := CheckName(name); err != nil {
		return 0, err
	}
	id, active, err := b.list(name)
	if err != nil {
		return id, err
	}
	placeID, err := b.placeID(place)
	if err != nil {
		return 0, err
	}
	if !active {
		if err := CheckNewLine(name); err != nil {
			return 0, err
		}
		if b.next.Len() >= MaxLines {
			return 0, fmt.Errorf("the inventory is full at %d lines", b.next.Len())
		}
		id = b.next.Issue(name)
		b.newNames.grow(b.next.Name)
	}
	b.next.Put(id, placeID)
	return id, nil
}

// Retire retires a line, and returns its id if it was active. A name that is not active is left as it is.
func (b *Builder) Retire(name string) (id uint32, active bool, err error) {
	if id, active, err = b.list(name); active && err == nil {
		b.next.Retire(id)
	}
	return id, active, err
}

// list notes that a name has been dealt with, and returns its id if it is active in the inventory before.
func (b *Builder) list(name string) (id uint32, active bool, _ error) {
	if id, active = b.expected, true; !b.previous.Active(id) || b.previous.Name(id) != name {
		id, active = b.previous.Lookup(name)
		active = active && b.previous.Active(id)
	}
	repeated := b.listed.Has(id)
	if active {
		b.expected = id + 1
		b.listed.Add(id)
	} else {
		id, repeated = b.newNames.find(b.next.Name, name)
	}
	if repeated {
		return id, active, fmt.Errorf("line %q is %w", name, ErrDuplicate)
	}
	return id, active, nil
}

func (b *Builder) placeID(place Place) (uint32, error) {
	if places := &b.next.places; places.Len() > 0 && places.At(b.lastPlace) == place {
		return b.lastPlace, nil
	}
	id, known := b.newPlaces[place]
	if !known {
		id, known = b.previous.placeIndex.find(b.previous.places.At, place)
	}
	if known {
		b.lastPlace = id
		return id, nil
	}
	for _, name := range []string{place.Region, place.Node, place.Port} {
		if err := CheckName(name); name != "" && err != nil {
			return 0, err
		}
	}
	b.lastPlace = b.next.AddPlace(place)
	b.newPlaces[b.next.places.At(b.lastPlace)] = b.lastPlace
	return b.lastPlace, nil
}

// Build returns the inventory. The builder must not be used again.
func (b *Builder) Build() *Inventory {
	for line := uint32(0); b.whole && int(line) < b.previous.Len(); line++ {
		if !b.listed.Has(line) {
			b.next.Retire(line)
		}
	}
	b.next.livesFrom = 0 // Only the log can say in which epoch these changes are made.
	return b.next.Done()
}
