package aggregator

import (
	"cmp"
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

func (s *Server) wireIncidents() {
	policy := incident.DefaultPolicy()
	policy.PageLines = cmp.Or(s.PageLines, policy.PageLines)
	runner := &incidents.Runner{
		Store: s.store, Commit: s.commit, Evidence: s.Evidence, Why: s.why, Holds: incidents.NewHolds(), Yield: s.yield, Policy: policy, Logger: s.Logger,
	}
	s.duties = append(s.duties, duty{"tracking incidents", runner.Run})
	s.wireSuspects()
	if len(s.Alertmanagers) > 0 {
		s.wireAlertmanagers(runner.Holds)
	}
}

// yield waits while a window is being gathered, for at most its lull.
func (s *Server) yield(ctx context.Context) error {
	for s.ingest.Gathering() && clock.Sleep(ctx, 10*time.Millisecond) == nil {
	}
	return ctx.Err()
}

func (s *Server) wireAlertmanagers(holds *incidents.Holds) {
	notifier := &notify.Notifier{
		Targets: s.Alertmanagers, Cluster: s.Folder.ID, Console: "https://" + s.Folder.Address(),
		Schedule: s.Folder.Schedule, Store: s.store, Holds: holds, Barrier: s.Barrier, Now: s.Now, Transport: s.Host.transport(), Logger: s.Logger,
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
	for _, answer := range healthCall.CallAll(ctx, s.mesh, memberIDs(s.raftLog.Status()), checkup{}) {
		latest = max(latest, answer.Reply.LastWindow)
	}
	return latest
}
