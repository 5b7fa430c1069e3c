package record

import (
	"slices"
	"strings"
)

// A Claim is that a port or a node is degraded, or that it is dead.
type Claim struct {
	Region string `json:"region,omitempty"`
	Node   string `json:"node,omitempty"`
	Port   string `json:"port,omitempty"`
	Dead   bool   `json:"dead,omitempty"`
}

// Name returns the place's path, as docs/api.md defines it.
func (c Claim) Name() string {
	return strings.Join(slices.DeleteFunc([]string{c.Region, c.Node, c.Port}, func(name string) bool { return name == "" }), "/")
}

// Trouble returns the API's word for the claim.
func (c Claim) Trouble() string {
	if c.Dead {
		return "dead"
	}
	return "degraded"
}

// A PlaceVerdict is a collector's p-value for a claim.
type PlaceVerdict struct {
	Claim
	P float64 `json:"p"`
	// Lines is how many of the place's lines the collector has, and Faulty the truth. Neither was sent.
	Lines  int  `json:"lines"`
	Faulty bool `json:"faulty,omitempty"`
}
