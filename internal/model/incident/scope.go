package incident

import (
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// Level is a tier of the topology.
type Level string

const (
	LevelLine    Level = "line"
	LevelPort    Level = "port"
	LevelNode    Level = "node"
	LevelRegion  Level = "region"
	LevelNetwork Level = "network"
)

// Place names a part of the topology. An empty field stands for any.
type Place struct {
	Region string `json:"region,omitempty"`
	Node   string `json:"node,omitempty"`
	Port   string `json:"port,omitempty"`
	Line   string `json:"line,omitempty"`
}

// Covers reports whether all of other lies within p.
func (p Place) Covers(other Place) bool {
	matches := func(want, got string) bool { return want == "" || want == got }
	return matches(p.Region, other.Region) && matches(p.Node, other.Node) &&
		matches(p.Port, other.Port) && matches(p.Line, other.Line)
}

// String gives the place as a path, widest first.
func (p Place) String() string {
	parts := []string{p.Region, p.Node, p.Port, p.Line}
	return strings.Join(slices.DeleteFunc(parts, func(s string) bool { return s == "" }), "/")
}

// Scope is the part of the topology that holds an incident's lines. It names
// the groups above its level too.
type Scope struct {
	Level Level  `json:"level"`
	ID    uint32 `json:"id"` // the inventory's id of the line or group
	Place
}

// String gives the level and the path, such as "port north/n1/p7".
func (s Scope) String() string {
	if s.Level == LevelLine {
		return "line " + s.Line
	}
	return strings.TrimSpace(string(s.Level) + " " + s.Place.String())
}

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

func (t tier) placement() topology.Level { return topology.Port + topology.Level(t-tierPort) }

// site is a Scope without its names.
type site struct {
	tier tier
	id   uint32
}

var network = site{tier: tierNetwork}

func (s Scope) site() site { return site{tier(slices.Index(tierLevels, s.Level)), s.ID} }

// wiring answers questions about sites. As groups do not know their parents,
// each question comes with a line that lies within the site.
type wiring struct{ *topology.Inventory }

// above returns the next wider site that the inventory names for the line.
func (t wiring) above(s site, line uint32) site {
	return t.from(s.tier+1, line)
}

// from returns the line's narrowest site of at least a tier.
func (t wiring) from(least tier, line uint32) site {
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

// holding returns the narrowest site that a line shares with others.
func (t wiring) holding(line uint32) site { return t.from(tierPort, line) }

// widen returns the narrowest site that holds one, in which the line first lies, and some more lines.
func (t wiring) widen(s site, first uint32, lines lineset.Set) site {
	for line := range lines.All() {
		for t.from(s.tier, line) != s {
			s = t.above(s, first)
		}
	}
	return s
}

// around returns the narrowest site that holds some lines.
func (t wiring) around(lines lineset.Set) site {
	return t.widen(site{tierLine, lines.First()}, lines.First(), lines)
}

func (t wiring) size(s site) int {
	switch s.tier {
	case tierLine:
		return 1
	case tierNetwork:
		return t.Count()
	}
	return t.GroupSize(s.tier.placement(), topology.GroupID(s.id))
}

func (t wiring) scope(s site, line uint32) Scope {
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
