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
	if h.ranked == nil {
		return h.rankOwners(committee)
	}
	owners, known := h.ranked.owners.Load(committee)
	if !known {
		owners, _ = h.ranked.owners.LoadOrStore(committee, h.rankOwners(committee))
	}
	return owners.([]uint64)
}

func (h *Head) rankOwners(committee int) []uint64 {
	sharing, others := h.sharing()
	return h.Sites.Spread(slices.Concat(placement.Owners(committee, sharing), placement.Owners(committee, others)))
}

func (h *Head) sharing() (sharing, others []uint64) {
	return placement.Sharing(IDs(h.Replicas()), IDs(h.Mergers()))
}

// OwnerCount returns how many aggregators share the committees. It is at least 1.
func (h *Head) OwnerCount() int {
	if h.ranked != nil {
		return h.ranked.count
	}
	sharing, _ := h.sharing()
	return max(1, len(sharing))
}

// rankedOwners remembers each committee's owners for as long as the aggregators and their sites stay the same.
// Every aggregator needs all of them in every window.
type rankedOwners struct {
	aggregators []Aggregator
	sites       placement.Sites
	count       int
	owners      sync.Map // by committee
}

// forHead returns r, which may be nil, or a new one if r does not hold for a head.
func (r *rankedOwners) forHead(h *Head) *rankedOwners {
	if r != nil && slices.Equal(r.aggregators, h.Aggregators) && maps.Equal(r.sites, h.Sites) {
		return r
	}
	return &rankedOwners{aggregators: h.Aggregators, sites: h.Sites, count: h.OwnerCount()}
}
