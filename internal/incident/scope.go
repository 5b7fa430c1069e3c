package incident

import (
	"slices"
	"strings"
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
	Level Level `json:"level"`
	Place
}

// String gives the level and the path, such as "port north/n1/p7".
func (s Scope) String() string {
	if s.Level == LevelLine {
		return "line " + s.Line
	}
	return strings.TrimSpace(string(s.Level) + " " + s.Place.String())
}
