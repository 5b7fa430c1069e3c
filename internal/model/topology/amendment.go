package topology

import (
	"slices"
	"strings"
)

// An Amendment is an inventory in the making. It shares with the one before it all that it does not change,
// so it costs what it changes. It checks nothing.
type Amendment struct {
	*Inventory
	// newGroups has the nodes and regions that the inventory's indexes do not cover yet.
	newGroups [levels]map[Place]uint32
	// parts has one copy of each name in the new places. A million ports have few, and every copy would slow the garbage collector.
	parts map[string]string
}

// Amend starts the inventory that follows v.
func (v *Inventory) Amend() *Amendment {
	next := *v
	next.Listed = nil
	next.names, next.active, next.placeOf, next.lives = v.names.fork(), slices.Clone(v.active), v.placeOf.Fork(), v.lives.Fork()
	next.places, next.placeSizes, next.groupsOf = v.places.Fork(), v.placeSizes.Fork(), v.groupsOf.Fork()
	a := &Amendment{Inventory: &next, parts: map[string]string{}}
	for level := range levels {
		next.sizes[level], next.firstPlace[level], a.newGroups[level] = v.sizes[level].Fork(), v.firstPlace[level].Fork(), map[Place]uint32{}
	}
	return a
}

// AddPlace takes a place that the inventory does not have. It keeps copies of the names.
func (a *Amendment) AddPlace(place Place) uint32 {
	return a.addPlace(Place{a.part(place.Region), a.part(place.Node), a.part(place.Port)})
}

func (a *Amendment) addPlace(place Place) uint32 {
	id, groups := a.places.Add(place), [levels]GroupID{NoGroup, NoGroup, NoGroup}
	before := a.places.At(id - 1) // It is empty for the first.
	for level := range levels {
		prefix, named := place.upTo(level)
		prefixBefore, _ := before.upTo(level)
		switch {
		case !named:
		case level != Port && prefix == prefixBefore: // A node's ports mostly follow each other, which spares the search.
			groups[level] = a.groupsOf.At(id - 1)[level]
		default:
			groups[level] = GroupID(a.groupFor(level, prefix, id))
		}
	}
	a.groupsOf.Add(groups)
	return a.placeSizes.Add(0)
}

func (a *Amendment) part(name string) string {
	kept, known := a.parts[name]
	if !known {
		kept = strings.Clone(name)
		a.parts[kept] = kept
	}
	return kept
}

func (a *Amendment) groupFor(level Level, prefix Place, place uint32) uint32 {
	if level != Port { // A new place is always a new port.
		group, known := a.newGroups[level][prefix]
		if !known {
			group, known = a.findGroup(level, prefix)
		}
		if known {
			return group
		}
		a.newGroups[level][prefix] = uint32(a.sizes[level].Len())
	}
	a.firstPlace[level].Add(place)
	return a.sizes[level].Add(0)
}

// Issue gives a name the next id. The line is not active until it is put somewhere.
func (a *Amendment) Issue(name string) uint32 {
	if a.Len() == 64*len(a.active) {
		a.active = append(a.active, 0)
	}
	a.placeOf.Add(0)
	return a.names.add(name)
}

// Put makes an issued line active at a place.
func (a *Amendment) Put(line, place uint32) {
	if a.Active(line) && a.placeOf.At(line) == place {
		return
	}
	a.Retire(line)
	a.active.Add(line)
	a.placeOf.Set(line, place)
	a.resize(place, 1)
}

// Retire does nothing to a line that is not active.
func (a *Amendment) Retire(line uint32) {
	if a.Active(line) {
		a.active[line/64] &^= 1 << (line % 64)
		a.resize(a.placeOf.At(line), -1)
	}
}

func (a *Amendment) resize(place uint32, by int32) {
	a.count += int(by)
	a.placeSizes.Set(place, a.placeSizes.At(place)+by)
	for level, group := range a.groupsOf.At(place) {
		if sizes := &a.sizes[level]; group != NoGroup {
			sizes.Set(uint32(group), sizes.At(uint32(group))+by)
		}
	}
}

// Done returns the inventory. The amendment must not be used again.
func (a *Amendment) Done() *Inventory {
	a.nameIndex, a.placeIndex = a.nameIndex.upTo(a.Len()), a.placeIndex.upTo(a.places.Len())
	for level := range levels {
		a.groupIndex[level] = a.groupIndex[level].upTo(a.sizes[level].Len())
	}
	return a.Inventory
}

// AsOf returns the inventory with the lines of an earlier epoch, at their latest places. It is nil if those are not known.
func (v *Inventory) AsOf(epoch uint64) *Inventory {
	wasActive, known := v.ActiveIn(epoch)
	if !known {
		return nil
	}
	then := v.Amend()
	for line := range uint32(v.Len()) {
		if wasActive(line) {
			then.Put(line, v.placeOf.At(line))
		} else {
			then.Retire(line)
		}
	}
	return then.Done()
}

// Rewind starts an inventory that shares nothing with v, and has the ids, places and lives that an earlier epoch had.
// No line is active. Each is at its latest place, which the caller must take back if the line has been rewired since.
func (v *Inventory) Rewind(epoch uint64, issued, places int) *Amendment {
	was := new(Inventory).Amend()
	for place := range uint32(places) {
		was.AddPlace(v.places.At(place))
	}
	for line := range uint32(issued) {
		was.MoveInactive(was.Issue(v.Name(line)), v.placeOf.At(line))
		life := v.lives.At(line)
		if life.Until > epoch {
			life.Until = 0
		}
		was.lives.Set(line, life)
	}
	was.livesFrom = v.livesFrom
	return was
}

// MoveInactive says where a line that is not active last was.
func (a *Amendment) MoveInactive(line, place uint32) { a.placeOf.Set(line, place) }

// SetLife records the epochs that added and retired a line.
func (a *Amendment) SetLife(line uint32, life Life) { a.lives.Set(line, life) }
