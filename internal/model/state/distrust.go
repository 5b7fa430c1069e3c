package state

import (
	"cmp"
	"strings"
)

// Notices prove to collectors and readers which aggregators' certificates have ended. See identity.Proven.
type Notices struct {
	OfAggregators string `json:"of_aggregators,omitempty"`
	// OfRoot is for a cluster that is left with one aggregator. Without the root key's, it is the last leaver's.
	OfRoot string `json:"of_root,omitempty"`
}

// Proof returns them as identity.Proven reads them.
func (n Notices) Proof() string { return strings.TrimSpace(n.OfRoot + " " + n.OfAggregators) }

// With replaces those that newer has.
func (n Notices) With(newer Notices) Notices {
	return Notices{cmp.Or(newer.OfAggregators, n.OfAggregators), cmp.Or(newer.OfRoot, n.OfRoot)}
}

// ProveDistrust replaces those of the Notices that it has.
type ProveDistrust struct{ Notices }

// Kind implements Command.
func (*ProveDistrust) Kind() Kind { return 2440 }

func (s *ProveDistrust) apply(c *change) ([]byte, error) {
	h := c.head
	h.Notices = h.Notices.With(s.Notices)
	h.reviseAll() // Assignments carry the proof.
	return c.saveSetup()
}
