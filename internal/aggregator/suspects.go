package aggregator

import (
	"context"
	"math/bits"
	"time"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/peer"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/suspect"
)

const (
	// opinionsCall takes the caller's last decided window.
	opinionsCall peer.Method[int64, []suspect.Opinion] = "suspects"
	// reportsCall returns those of the wanted reports that an aggregator holds.
	reportsCall peer.Method[wantedReports, []shard.Reports] = "reports for review"
)

type wantedReports struct {
	shard.Key
	Picks []shard.Pick
}

func (s *Server) wireSuspects() {
	opinionsCall.Serve(s.mesh, func(_ context.Context, last int64) ([]suspect.Opinion, error) {
		return s.docket.Opinions(last), nil
	})
	reportsCall.Serve(s.mesh, func(_ context.Context, wanted wantedReports) (held []shard.Reports, _ error) {
		for _, pick := range wanted.Picks {
			if reports := s.shard.Fetch(wanted.Key, pick); reports.Seats != 0 {
				held = append(held, reports)
			}
		}
		return held, nil
	})
}

// review scores a window's reports for suspects. Windows come in order, once they take no more.
func (s *Server) review(ctx context.Context, key shard.Key) {
	s.fetchStrayReports(ctx, key)
	err := s.shard.Review(key, func(term *state.Term, committee int, reports []*evidence.Report) {
		s.docket.Observe(key.Window, term.Epoch, committee, reports, term.Merger)
	})
	if err != nil {
		s.Logger.Warn("cannot review a window for suspects", "window", key.Window, "error", err)
	}
}

// fetchStrayReports completes the committees of which most reports are here. Otherwise a
// collector that reports to another aggregator would look silent, and could lie unseen.
func (s *Server) fetchStrayReports(ctx context.Context, key shard.Key) {
	head := s.store.Head()
	term, wanted := head.TermFor(key.Window), wantedReports{Key: key}
	if term.Number != key.Epoch { // Its epoch has just ended, and one window names nobody.
		return
	}
	for committee, held := range s.shard.Held(key, term) {
		if count := bits.OnesCount64(held); count >= term.Merger.Need() && count < term.Rule.PerLine {
			wanted.Picks = append(wanted.Picks, shard.Pick{Committee: committee, Seats: ^held})
		}
	}
	if len(wanted.Picks) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, min(head.Schedule.Window/5, time.Second))
	defer cancel()
	for _, answer := range reportsCall.CallAll(ctx, s.mesh, memberIDs(s.ledger.Status()), wanted) {
		s.shard.Adopt(key, term, answer.Reply)
	}
}

// Suspects implements api.Cluster. Each committee has several owners, so an
// aggregator that does not answer is left out.
func (s *Server) Suspects(ctx context.Context) ([]suspect.Finding, error) {
	ctx, cancel := context.WithTimeout(ctx, pulse)
	defer cancel()
	var opinions []suspect.Opinion
	for _, answer := range opinionsCall.CallAll(ctx, s.mesh, memberIDs(s.ledger.Status()), s.store.Head().Last) {
		opinions = append(opinions, answer.Reply...)
	}
	return suspect.Combine(opinions), nil
}
