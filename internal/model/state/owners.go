package state

import (
	"maps"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/placement"
)

// Owners returns all aggregators, in a committee's order of preference. The first are at different sites.
// The caller must not change the list.
func (h *Head) Owners(committee int) []uint64 {
	ranked := h.rankedOwners()
	owners, known := ranked.owners.Load(committee)
	if !known {
		byClaim := slices.Concat(placement.Owners(committee, ranked.sharing), placement.Owners(committee, ranked.others))
		owners, _ = ranked.owners.LoadOrStore(committee, ranked.sites.Spread(byClaim))
	}
	return owners.([]uint64)
}

// rankedOwners also serves a head that was never published.
func (h *Head) rankedOwners() *rankedOwners {
	if h.ranked == nil {
		return h.ranked.forHead(h)
	}
	return h.ranked
}

// OwnerCount returns how many aggregators share the committees. It is at least 1.
func (h *Head) OwnerCount() int { return max(1, len(h.rankedOwners().sharing)) }

// rankedOwners remembers each committee's owners for as long as the aggregators and their sites stay the same.
// Every aggregator needs all of them in every window.
type rankedOwners struct {
	aggregators []Aggregator
	sites       placement.Sites
	// sharing and others are as placement.Sharing gives them.
	sharing, others []uint64
	owners          sync.Map // by committee
}

// forHead returns r, which may be nil, or a new one if r does not hold for a head.
func (r *rankedOwners) forHead(h *Head) *rankedOwners {
	if r != nil && slices.Equal(r.aggregators, h.Aggregators) && maps.Equal(r.sites, h.Sites) {
		return r
	}
	sharing, others := placement.Sharing(IDs(h.Replicas()), IDs(h.Mergers()))
	return &rankedOwners{aggregators: h.Aggregators, sites: h.Sites, sharing: sharing, others: others}
}
