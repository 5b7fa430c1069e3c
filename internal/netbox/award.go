package netbox

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/client"
)

// A line is contested if it was synced from one object, and another now has its name. Either names have passed among devices,
// or ids have, as when NetBox is rebuilt. So the line goes to whichever of the two fits it better.
// But an object with no line of its own may be the old one's replacement. It takes the line unless the old one has its address.

// award matches contested lines to the objects of their names, and returns those that stay with their former objects.
// hasLine has the objects from which a line of another name was synced.
func (l listing) award(contested []client.Line, hasLine map[*entry]bool) (staying []client.Line) {
	concerning := map[*entry][]int{}
	queue := make([]int, len(contested))
	for at, line := range contested {
		queue[at] = at
		for _, object := range [...]*entry{l.byName[line.Line], l.objectOf(line)} {
			concerning[object] = append(concerning[object], at)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		line := contested[queue[0]]
		named, former := l.byName[line.Line], l.objectOf(line)
		fit := compareFit(line, named, former)
		mayReplace := !hasLine[named] && (former == nil || !former.hasAddressOf(line))
		if named.found || !mayReplace && (fit < 0 || fit == 0 && hasLine[named]) {
			continue
		}
		named.match(line)
		// One object is now taken and the other has lost its line, which may decide their other lines.
		queue = append(queue, concerning[named]...)
		if former != nil {
			delete(hasLine, former)
			queue = append(queue, concerning[former]...)
		}
	}
	staying = slices.DeleteFunc(contested, func(line client.Line) bool { return l.byName[line.Line].found })
	for _, line := range staying {
		l.byName[line.Line].awaitsName = true
	}
	return staying
}

// compareFit is positive if the object of a line's name fits it better than its former one, and negative if worse.
// The address counts first. A former object that is gone, has no name or has taken another line cannot keep it.
func compareFit(line client.Line, named, former *entry) int {
	atItsAddress := func(e *entry) int {
		if e.hasAddressOf(line) {
			return 1
		}
		return 0
	}
	if former == nil {
		return atItsAddress(named)
	}
	fit := cmp.Or(atItsAddress(named)-atItsAddress(former), differences(former.row, line)-differences(named.row, line))
	if former.found || former.row.Line == "" {
		return max(fit, atItsAddress(named))
	}
	return fit
}

func (e *entry) hasAddressOf(line client.Line) bool {
	return e.row.Address != nil && line.Address != "" && e.row.Address.String() == line.Address
}
