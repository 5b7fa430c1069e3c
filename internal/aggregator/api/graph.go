package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// graphsPerSecond is how many graphs one aggregator fetches. Each takes some hundred kilobytes from its collectors.
	graphsPerSecond = 5
	// graphPatience is how long one may queue. Its reader would soon take the aggregator for dead.
	graphPatience = 4 * time.Second
)

var errTooManyGraphs = refuse(http.StatusTooManyRequests, "too many graphs are being read")

// A graphQueue has one place for each token's holder, so a program that asks for thousands of graphs delays nobody else.
type graphQueue struct {
	rate  *rate.Limiter
	turns sync.Map // of a channel for each identity
}

func newGraphQueue() *graphQueue {
	return &graphQueue{rate: rate.NewLimiter(graphsPerSecond, graphsPerSecond)}
}

func (q *graphQueue) admits(ctx context.Context, who principal.Identity) bool {
	ctx, cancel := context.WithTimeout(ctx, graphPatience)
	defer cancel()
	turn, _ := q.turns.LoadOrStore(who, make(chan struct{}, 1))
	_, err := inTurn(ctx, turn.(chan struct{}), func() (any, error) { return nil, q.rate.Wait(ctx) })
	return err == nil
}

func (s *server) graph(c *call) (any, error) {
	metric, minutes := c.query.Get("metric"), min(c.number("minutes", wire.GraphMinutes), wire.GraphMinutes)
	if len(metric) > wire.MaxMetricName {
		c.reject("metric must be at most %d bytes", wire.MaxMetricName)
	}
	head := s.Store.Head()
	// Collectors write a minute early in the window after it, so all have by the time that window is decided.
	query := wire.GraphQuery{End: wire.MinuteOf(head.Schedule.Start(head.Last)), Metric: metric}
	place := incident.Place{Region: c.query.Get("region"), Node: c.query.Get("node"), Port: c.query.Get("port")}
	var graph client.Graph
	var err error
	switch {
	case c.invalid != nil:
		err = c.invalid
	case c.query.Get("line") == "" && place.Node+place.Port != "":
		graph, err = s.placeGraph(c, place, query)
	default:
		graph, err = s.lineGraph(c, query)
	}
	if err != nil {
		return nil, err
	}
	return graph.Last(time.Duration(minutes) * time.Minute), nil
}

func (s *server) lineGraph(c *call, query wire.GraphQuery) (client.Graph, error) {
	line, err := s.line(c)
	if err != nil {
		return client.Graph{}, err
	}
	if !s.graphs.admits(c.Context(), c.who) {
		return client.Graph{}, errTooManyGraphs
	}
	head := s.Store.Head()
	name, ids := head.Current.Inventory.Name(line), head.Current.Inventory.Namesakes(line)
	from, oldest, spells := head.Schedule.At(query.Spans()[0].From.Start()), head.Last+1, []client.Spell{}
	watchers, err := readingHistory(c.Context(), s, func() ([][]uint32, error) {
		if err := s.Store.Sightings(ids, from, head.Last+1, func(seen state.Sighting) bool {
			spells, oldest = extendSpells(spells, seen, head.Schedule), seen.Window
			return c.Context().Err() == nil
		}); err != nil {
			return nil, err
		}
		return s.Store.WatchersSince(ids, from)
	})
	if err != nil {
		return client.Graph{}, err
	}
	graph, err := s.Cluster.Graph(c.Context(), name, query, watchers)
	if err != nil {
		return client.Graph{}, unavailable("the line's collectors could not be asked in time")
	}
	graph.Line, graph.Spells = name, addUnrecorded(spells, head, from, head.Last+1, oldest)
	return graph, nil
}
