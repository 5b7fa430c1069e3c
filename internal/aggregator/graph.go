package aggregator

import (
	"context"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/reason"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Graph implements api.Cluster. It waits for a window that is being gathered. A collector whose reports do not count is not asked.
func (s *Server) Graph(ctx context.Context, line string, query wire.GraphQuery, committees [][]uint32) (client.Graph, error) {
	if err := s.yield(ctx); err != nil {
		return client.Graph{}, err
	}
	head, replies := s.store.Head(), make(chan reason.Graphs, len(committees))
	for _, members := range committees {
		trusted := slices.DeleteFunc(slices.Clone(members), func(id uint32) bool { return head.Excludes(head.Current, id) })
		go func() {
			replies <- s.reasons.AskGraphs(ctx, linkedTo(head, trusted), reason.GraphQuestion{GraphQuery: query, Line: line, Collectors: trusted})
		}()
	}
	answers := reason.Graphs{}
	for range committees {
		maps.Copy(answers, <-replies)
	}
	return reason.Draw(query, committees, answers), ctx.Err()
}

// linkedTo returns the aggregators that some collectors are likely to have links to, in the seats that they have now. The first is the likeliest.
func linkedTo(head *state.Head, collectors []uint32) (aggregators []uint64) {
	for _, id := range collectors {
		committee, _, _ := head.Current.Seat(id)
		owners := head.Owners(committee)
		for _, owner := range owners[:min(nearest, len(owners))] {
			if !slices.Contains(aggregators, owner) {
				aggregators = append(aggregators, owner)
			}
		}
	}
	return aggregators
}
