package aggregator

import (
	"cmp"
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/clock"
	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/incident"
	"github.com/quorvet/quorvet/internal/notify"
	"github.com/quorvet/quorvet/internal/peer"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/suspect"
	"github.com/quorvet/quorvet/internal/triage"
	"github.com/quorvet/quorvet/internal/wire"
)

// opinionsCall takes the caller's last decided window.
const opinionsCall peer.Method[int64, []suspect.Opinion] = "suspects"

func (s *Server) wireIncidents() {
	policy := incident.DefaultPolicy()
	policy.PageLines = cmp.Or(s.PageLines, policy.PageLines)
	runner := &triage.Runner{Store: s.store, Commit: s.commit, Evidence: s.Evidence, Yield: s.yield, Policy: policy, Logger: s.Logger}
	s.duties = append(s.duties, duty{"tracking incidents", runner.Run})
	s.wireSuspects()
	if len(s.Alertmanagers) > 0 {
		s.wireAlertmanagers()
	}
}

// yield waits while a window is being gathered, for at most its lull.
func (s *Server) yield(ctx context.Context) error {
	for s.intake.Gathering() && clock.Sleep(ctx, 10*time.Millisecond) == nil {
	}
	return ctx.Err()
}

func (s *Server) wireAlertmanagers() {
	notifier := &notify.Notifier{
		Targets: s.Alertmanagers, Cluster: s.Folder.ID, Console: "https://" + s.Folder.Address(),
		Schedule: s.Folder.Schedule, Store: s.store, Barrier: s.Barrier, Now: s.Now, Transport: s.Host.transport(), Logger: s.Logger,
	}
	s.duties = append(s.duties, duty{"notifying", func(leading context.Context) error {
		notifier.Lead(leading)
		return nil
	}})
	s.chores = append(s.chores, func(ctx context.Context) { notifier.Watch(ctx, s.latestAnywhere) })
}

// latestAnywhere returns the newest decided window. It asks the peers when its
// own is old, so that an aggregator that is only catching up raises no outage.
func (s *Server) latestAnywhere(ctx context.Context) int64 {
	latest := s.store.Head().Latest
	if s.Now().Sub(s.Folder.Schedule.Close(latest+1)) < wire.Deadline/3 {
		return latest
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for _, answer := range healthCall.CallAll(ctx, s.mesh, memberIDs(s.ledger.Status()), checkup{}) {
		latest = max(latest, answer.Reply.LastWindow)
	}
	return latest
}

func (s *Server) wireSuspects() {
	s.reviews = append(s.reviews, func(key shard.Key) {
		err := s.shard.Review(key, func(term *state.Term, committee int, reports []*evidence.Report) {
			s.docket.Observe(key.Window, term.Epoch, committee, reports, term.Merger)
		})
		if err != nil {
			s.Logger.Warn("cannot review a window for suspects", "window", key.Window, "error", err)
		}
	})
	opinionsCall.Serve(s.mesh, func(_ context.Context, last int64) ([]suspect.Opinion, error) {
		return s.docket.Opinions(last), nil
	})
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
