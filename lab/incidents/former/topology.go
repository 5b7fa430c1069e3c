package former

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/placement"
)

// tier is a Level as a number, from the narrowest.
type tier uint8

const (
	tierLine tier = iota
	tierPort
	tierNode
	tierRegion
	tierNetwork
)

var tierLevels = []Level{LevelLine, LevelPort, LevelNode, LevelRegion, LevelNetwork}

func (t tier) placement() placement.Level { return placement.Port + placement.Level(t-tierPort) }

// site is a Scope without its names.
type site struct {
	tier tier
	id   uint32
}

var network = site{tier: tierNetwork}

func siteOf(s Scope) site { return site{tier(slices.Index(tierLevels, s.Level)), s.ID} }

// topology answers questions about sites. As groups do not know their parents,
// each question comes with a line that lies within the site.
type topology struct{ *placement.Inventory }

// above returns the next wider site that the inventory names for the line.
func (t topology) above(s site, line uint32) site {
	return t.from(s.tier+1, line)
}

// from returns the line's narrowest site of at least a tier.
func (t topology) from(least tier, line uint32) site {
	if least == tierLine {
		return site{tierLine, line}
	}
	for next := least; next < tierNetwork; next++ {
		if id, ok := t.Group(line, next.placement()); ok {
			return site{next, uint32(id)}
		}
	}
	return network
}

func (t topology) size(s site) int {
	switch s.tier {
	case tierLine:
		return 1
	case tierNetwork:
		return t.Count()
	}
	return t.GroupSize(s.tier.placement(), placement.GroupID(s.id))
}

func (t topology) scope(s site, line uint32) Scope {
	scope := Scope{Level: tierLevels[s.tier], ID: s.id}
	place := t.Place(line)
	names := []string{t.Name(line), place.Port, place.Node, place.Region}
	for i, field := range []*string{&scope.Line, &scope.Port, &scope.Node, &scope.Region} {
		if tier(i) >= s.tier {
			*field = names[i]
		}
	}
	return scope
}
