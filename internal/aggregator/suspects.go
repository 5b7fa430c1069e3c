package aggregator

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
)

const (
	// opinionsCall takes the last window that the caller could have scored.
	opinionsCall peer.Method[int64, []suspects.Opinion] = "suspects"
	// reportsCall returns those of the wanted reports that an aggregator holds.
	reportsCall peer.Method[wantedReports, []reports.Batch] = "reports for review"
)

type wantedReports struct {
	reports.Key
	Picks []reports.Pick
}

func (s *Server) wireSuspects() {
	s.scorers.Alerted = s.alertedBefore
	s.wireHoldings()
}

func (s *node) wireScorers() {
	opinionsCall.Serve(s.mesh, func(_ context.Context, last int64) ([]suspects.Opinion, error) {
		return s.scorers.Opinions(last), nil
	})
	reportsCall.Serve(s.mesh, func(_ context.Context, wanted wantedReports) (held []reports.Batch, _ error) {
		for _, pick := range wanted.Picks {
			if reports := s.reports.Fetch(wanted.Key, pick); reports.Seats != 0 {
				held = append(held, reports)
			}
		}
		return held, nil
	})
}

// alertedBefore implements suspects.Scorers' Alerted.
func (s *Server) alertedBefore(window int64) lineset.Bitmap {
	alerted := lineset.NewBitmap(s.store.Head().Current.Inventory.Len())
	err := s.store.AlertedLines(window-suspects.Span, window, func(alerts int) bool { return alerts > 0 }, func(_ int64, lines lineset.Set) bool {
		alerted.Include(lines)
		return true
	})
	if err != nil {
		s.Logger.Warn("cannot read the recent alerts for suspects", "window", window, "error", err)
	}
	return alerted
}

// review scores a window's reports for suspects. Windows come in order, once they take no more.
func (s *node) review(ctx context.Context, key reports.Key) {
	// Just after an outage, collectors report to whichever aggregator took them, and the backlog needs the memory.
	head := s.store.Head()
	if slices.ContainsFunc(head.Missed, func(m state.MissedWindow) bool {
		return m.Unranked && time.Duration(key.Window-m.Window)*head.Schedule.Window < 2*time.Minute
	}) {
		return
	}
	s.fetchStrayReports(ctx, key)
	s.reports.Review(key, func(active *state.ActiveEpoch, committee int, reports []*fdr.Report) {
		s.scorers.Observe(key.Window, active.Epoch, committee, reports, active.Merger)
	})
}

// fetchStrayReports completes the committees of which most reports are here. Otherwise a
// collector that reports to another aggregator would look silent, and could lie unseen.
func (s *node) fetchStrayReports(ctx context.Context, key reports.Key) {
	head := s.store.Head()
	active, wanted := head.EpochFor(key.Window), wantedReports{Key: key}
	if active.Number != key.Epoch { // Its epoch has just ended, and one window names nobody.
		return
	}
	for committee, held := range s.reports.Held(key, active) {
		if count := bits.OnesCount64(held); count >= active.Merger.Need() && count < active.Rule.PerLine {
			wanted.Picks = append(wanted.Picks, reports.Pick{Committee: committee, Seats: ^held})
		}
	}
	if len(wanted.Picks) == 0 {
		return
	}
	holders := s.mayHold(ctx, wanted)
	ctx, cancel := context.WithTimeout(ctx, s.reviewPatience())
	defer cancel()
	for _, answer := range reportsCall.CallAll(ctx, s.mesh, holders, wanted) {
		s.reports.Adopt(key, active, answer.Reply)
	}
}

// Suspects implements api.Cluster. Each committee has several owners, so an
// aggregator that does not answer is left out.
func (s *Server) Suspects(ctx context.Context) ([]suspects.Finding, error) {
	ctx, cancel := context.WithTimeout(ctx, pulse)
	defer cancel()
	var opinions []suspects.Opinion
	for _, answer := range opinionsCall.CallAll(ctx, s.mesh, idsOf(s.everyone()), s.reports.Over()) {
		opinions = append(opinions, answer.Reply...)
	}
	return suspects.Combine(opinions), nil
}
