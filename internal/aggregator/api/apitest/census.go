package apitest

import (
	"context"

	"github.com/quorvet/quorvet/internal/aggregator/census"
)

// Census implements api.Cluster. Every aggregator has seen what the cluster's Book holds, but the one that is Unasked.
func (r *Replica) Census(context.Context) (*census.List, error) {
	head, pages := r.store.Head(), map[uint64]census.Page{}
	for _, a := range head.Aggregators {
		if a.ID != r.cluster.Unasked.Load() {
			pages[a.ID] = r.cluster.Book.Page()
		}
	}
	return census.NewList(head, r.Now(), pages), nil
}
