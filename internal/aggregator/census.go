package aggregator

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorvet/quorvet/internal/aggregator/census"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// censusCall has no use for its request.
const censusCall peer.Method[bool, census.Page] = "census"

const (
	censusTimeout = 2 * time.Second
	// censusWorkEach is about the time that listing one collector takes.
	censusWorkEach = 10 * time.Microsecond
	// A list is served again for censusKept times its work, which is 6 s for 120,000 collectors. That bounds its share of the processor.
	censusKept = 5
)

// lastCensus is used by one flight at a time.
type lastCensus struct {
	flights singleflight.Group
	list    *census.List
	until   time.Time
}

func (s *node) wireCensus() {
	censusCall.Serve(s.mesh, func(context.Context, bool) (census.Page, error) { return s.ingest.Census.Page(), nil })
	s.wireKafkaReaders()
}

// Census implements api.Cluster. It waits for a window that is being gathered, or would be before the work is done.
func (s *Server) Census(ctx context.Context) (*census.List, error) {
	work := time.Duration(len(s.store.Head().Current.Collectors)) * censusWorkEach
	for ahead := min(work, s.Folder.Schedule.Lull()); s.ingest.Gathering() || s.store.Head().Gathering(s.Now().Add(ahead)); {
		if err := clock.Sleep(ctx, 10*time.Millisecond); err != nil {
			return nil, err
		}
	}
	last := &s.lastCensus
	list, _, _ := last.flights.Do("", func() (any, error) {
		if !time.Now().Before(last.until) {
			last.list = s.takeCensus(context.WithoutCancel(ctx)) // Others may be waiting for it.
			last.until = time.Now().Add(censusKept * work)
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
