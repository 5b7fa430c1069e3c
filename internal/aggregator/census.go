package aggregator

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorvet/quorvet/internal/aggregator/census"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
)

// censusCall has no use for its request.
const censusCall peer.Method[bool, census.Page] = "census"

const (
	censusTimeout = 2 * time.Second
	// A list is served again for so long for each collector in it: 6 s for 120,000. That bounds its share of the processor.
	censusKeptEach = 50 * time.Microsecond
)

// lastCensus is used by one flight at a time.
type lastCensus struct {
	flights singleflight.Group
	list    *census.List
	until   time.Time
}

func (s *node) wireCensus() {
	censusCall.Serve(s.mesh, func(context.Context, bool) (census.Page, error) { return s.ingest.Census.Page(), nil })
}

// Census implements api.Cluster. It waits for a window that is being gathered.
func (s *Server) Census(ctx context.Context) (*census.List, error) {
	if err := s.yield(ctx); err != nil {
		return nil, err
	}
	last := &s.lastCensus
	list, _, _ := last.flights.Do("", func() (any, error) {
		if !time.Now().Before(last.until) {
			last.list = s.takeCensus(context.WithoutCancel(ctx)) // Others may be waiting for it.
			last.until = time.Now().Add(time.Duration(len(s.store.Head().Current.Collectors)) * censusKeptEach)
		}
		return last.list, nil
	})
	return list.(*census.List), nil
}

func (s *Server) takeCensus(ctx context.Context) *census.List {
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	// The time is read first, or the wait for a dead aggregator would count as the collectors' silence.
	head, now, pages := s.store.Head(), s.Now(), map[uint64]census.Page{}
	for _, answer := range censusCall.CallAll(ctx, s.mesh, idsOf(s.everyone()), true) {
		if answer.Err == nil {
			pages[answer.ID] = answer.Reply
		}
	}
	return census.NewList(head, now, pages)
}
