package aggregator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
)

// A report that its owner lacks may be at any aggregator, and every owner lacks a few in every window.
// So that not all need ask all, each tells the leader which reports it holds, and the leader says whom to ask.

const (
	holdingCall peer.Method[holding, keeping] = "holding"
	// lackersCall returns the aggregators that are known to have none of the wanted reports.
	lackersCall peer.Method[wantedReports, []uint64] = "lackers"
)

// holding has, by committee, the seats whose reports on a window one aggregator has.
type holding struct {
	reports.Key
	Holder uint64
	Seats  []uint64
}

// holdingsKept is for how many windows the leader keeps them.
const holdingsKept = 8

func (s *Server) wireHoldings() {
	var mu sync.Mutex
	holdings := map[reports.Key][]holding{}
	holdingCall.Serve(s.mesh, atOnce(func(h holding) (keeping, error) {
		mu.Lock()
		defer mu.Unlock()
		maps.DeleteFunc(holdings, func(key reports.Key, _ []holding) bool { return key.Window <= h.Window-holdingsKept })
		holdings[h.Key] = append(holdings[h.Key], h)
		return keeping{}, nil
	}))
	lackersCall.Serve(s.mesh, atOnce(func(wanted wantedReports) (lackers []uint64, _ error) {
		mu.Lock()
		defer mu.Unlock()
		for _, h := range holdings[wanted.Key] {
			if !slices.ContainsFunc(wanted.Picks, func(p reports.Pick) bool { return p.Committee < len(h.Seats) && h.Seats[p.Committee]&p.Seats != 0 }) {
				lackers = append(lackers, h.Holder)
			}
		}
		return lackers, nil
	}))
}

// viaLeader calls the leader, unless the aggregators are so few that asking them all costs no more.
func (s *node) viaLeader(ctx context.Context, call func(ctx context.Context, leader uint64)) {
	if leader := s.source.Status().Leader; leader != 0 && len(s.store.Head().Aggregators) > nearest {
		ctx, cancel := context.WithTimeout(ctx, s.reviewPatience())
		defer cancel()
		call(ctx, leader)
	}
}

func (s *node) reviewPatience() time.Duration { return min(s.Folder.Schedule.Window/5, time.Second) }

// listHoldings tells the leader what is here of a window that takes no more reports.
func (s *node) listHoldings(ctx context.Context, key reports.Key) {
	s.viaLeader(ctx, func(ctx context.Context, leader uint64) {
		if active := s.store.Head().EpochFor(key.Window); active.Number == key.Epoch {
			_, _ = holdingCall.Call(ctx, s.mesh, leader, holding{key, s.id, s.reports.Held(key, active)}) // If it fails, the others ask here.
		}
	})
}

// mayHold returns the aggregators to ask for some reports.
func (s *node) mayHold(ctx context.Context, wanted wantedReports) []uint64 {
	var lackers []uint64
	s.viaLeader(ctx, func(ctx context.Context, leader uint64) {
		lackers, _ = lackersCall.Call(ctx, s.mesh, leader, wanted) // If it fails, all are asked.
	})
	return slices.DeleteFunc(idsOf(s.everyone()), func(id uint64) bool { return slices.Contains(lackers, id) })
}
