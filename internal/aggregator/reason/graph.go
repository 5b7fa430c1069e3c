package reason

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// graphPatience is how long an owner waits for graphs, which come from a disk. Every answer narrows the
	// result, so it waits for all: quick liars must not be able to crowd out the honest.
	graphPatience = 1500 * time.Millisecond
	// askOthersAfter is how long the first owner has to itself. It can usually reach every member, and each that is asked twice reads twice.
	askOthersAfter = 500 * time.Millisecond
)

const graphCall peer.Method[GraphQuestion, Graphs] = "graph"

// GraphQuestion asks some collectors what they measured on a line.
type GraphQuestion struct {
	wire.GraphQuery
	Line       string
	Collectors []uint32
}

// Graphs has collectors' answers as they sent them, for [wire.DecodeGraph]. That of one which keeps no graphs is empty.
type Graphs map[uint32][]byte

// AskGraphs puts a question through some aggregators, the likeliest first, and returns the answers that come in time.
func (a *Asker) AskGraphs(ctx context.Context, aggregators []uint64, q GraphQuestion) Graphs {
	graphs, replies, awaited := Graphs{}, make(chan Graphs, len(aggregators)), 0
	ask := func(n int) {
		for _, id := range aggregators[:n] {
			go func(q GraphQuestion) {
				limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), graphPatience+patience)
				defer cancel()
				reply, _ := graphCall.Call(limited, a.mesh, id, q) // Its collectors count as silent.
				replies <- reply
			}(q)
		}
		aggregators, awaited = aggregators[n:], awaited+n
	}
	ask(min(1, len(aggregators)))
	for slow := time.After(askOthersAfter); awaited > 0; ask(len(aggregators)) {
		select {
		case reply := <-replies:
			maps.Copy(graphs, reply)
			awaited--
		case <-slow:
		case <-ctx.Done():
			return graphs
		}
		q.Collectors = slices.DeleteFunc(slices.Clone(q.Collectors), func(id uint32) bool { _, answered := graphs[id]; return answered })
		if len(q.Collectors) == 0 {
			break
		}
	}
	return graphs
}

func (a *Asker) askForGraphs(ctx context.Context, q GraphQuestion) (Graphs, error) {
	replies := make(chan reply, len(q.Collectors))
	asked, done := a.inquire(wire.Why{Line: q.Line, Graph: &q.GraphQuery}, q.Collectors, func(r reply) { replies <- r })
	defer done()
	ctx, cancel := context.WithTimeout(ctx, graphPatience)
	defer cancel()
	graphs := Graphs{}
	for range asked {
		select {
		case r := <-replies:
			graphs[r.collector] = r.graph
		case <-ctx.Done():
			return graphs, nil
		}
	}
	return graphs, nil
}

// AnswerGraph takes a collector's graph.
func (a *Asker) AnswerGraph(collector uint32, question uint64, graph []byte) {
	a.take(question, reply{collector: collector, graph: graph})
}
