package state

import (
	"cmp"
	"slices"
)

var mergerCommands = []func() Command{func() Command { return new(SetMergers) }}

// Mergers lists the aggregators that have no log.
func (h *Head) Mergers() []Aggregator {
	return slices.DeleteFunc(slices.Clone(h.Aggregators), func(a Aggregator) bool { return !a.Merger })
}

// Replicas lists those that have one.
func (h *Head) Replicas() []Aggregator {
	return slices.DeleteFunc(slices.Clone(h.Aggregators), func(a Aggregator) bool { return a.Merger })
}

// IsMerger reports whether an aggregator is listed as a merger.
func (h *Head) IsMerger(id uint64) bool {
	return slices.ContainsFunc(h.Aggregators, func(a Aggregator) bool { return a.ID == id && a.Merger })
}

// IDs returns those of some aggregators.
func IDs(aggregators []Aggregator) []uint64 {
	ids := make([]uint64, len(aggregators))
	for i, a := range aggregators {
		ids[i] = a.ID
	}
	return ids
}

// NewMerger returns a merger's entry.
func NewMerger(id uint64, address string) Aggregator {
	return Aggregator{ID: id, Address: address, Level: KnownCommandLevel, NonVoter: true, Merger: true}
}

// SetMergers lists all the mergers. Unlike the replicas, they are members by this command alone.
type SetMergers struct {
	Mergers []Aggregator `json:"mergers"`
	// Replicas, if set, does the work of a SetAggregators in the same step.
	Replicas []Aggregator `json:"replicas,omitempty"`
	// Turn is the latest BeginMemberChange's. The command is refused once a later one has begun.
	Turn uint64 `json:"turn"`
}

// Kind implements Command.
func (*SetMergers) Kind() Kind { return 1900 }

func (s *SetMergers) apply(c *change) ([]byte, error) {
	if s.Turn != c.head.MemberTurn {
		return nil, ErrOvertaken
	}
	if s.Replicas != nil {
		return c.setAggregators(s.Replicas, s.Mergers)
	}
	return c.setAggregators(c.head.Replicas(), s.Mergers)
}

// setAggregators gives a replica's id to no merger. A restore onto other machines can bring in such a replica.
func (c *change) setAggregators(replicas, mergers []Aggregator) ([]byte, error) {
	all := slices.Concat(replicas, mergers)
	slices.SortStableFunc(all, func(a, b Aggregator) int { return cmp.Compare(a.ID, b.ID) })
	all = slices.CompactFunc(all, func(a, b Aggregator) bool { return a.ID == b.ID })
	if !slices.EqualFunc(c.head.Aggregators, all, Aggregator.SamePlace) {
		c.head.reviseAll()
	}
	c.head.Aggregators = all
	return c.saveSetup()
}
