package aggregator

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/aggregator/admin"
	"github.com/quorvet/quorvet/internal/aggregator/ingest"
	"github.com/quorvet/quorvet/internal/aggregator/listener"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/reason"
	"github.com/quorvet/quorvet/internal/aggregator/relaying"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/aggregator/window"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// node is what every aggregator does: it keeps collectors' links, merges their reports, and answers for those.
// A Server adds the log to it, and a merger a feed from a voter. So a node must not read the inventory or the history.
type node struct {
	Config
	id uint64
	// source keeps store up to date.
	source        source
	store         *state.Store
	clock         *clock.Clock
	sockets       *listener.Sockets
	mesh          *peer.Mesh
	reports       *reports.Store
	ingest        *ingest.Server
	scorers       suspects.Scorers
	warmupReports admin.WarmupReports
	reasons       *reason.Asker
	windows       *window.Node
	uptime        window.QuorumUptime
	metrics       *metrics
	contact       contact
	// disk stays Ample on a merger.
	disk diskWatch
	// revoked and renewed may have more than the state, until this aggregator serves.
	revoked *revocationFile
	renewed *renewalFile
	// pin returns once an application's key is pinned, or with the reason why not. A merger has none.
	pin func(context.Context, application) error
	// outdated and ended pace the complaints about others' certificates.
	outdated, ended rate.Sometimes
	relayDirectory  relaying.Directory
	// chores run for as long as the node.
	chores []func(context.Context)
}

// source is a replica's log, or a merger's feed.
type source interface {
	// Status lists only the replicas as members.
	Status() raftlog.Status
	// Barrier returns once this aggregator has been in touch with a leader that has a majority.
	Barrier(context.Context) error
}

// openFolder comes before the source is opened.
func (s *node) openFolder(config Config, store *state.Store) (err error) {
	s.Config, s.id, s.store = config, uint64(config.Folder.Index)+1, store
	s.clock, s.sockets, s.mesh = clock.New(config.Host.Wall), listener.NewSockets(), peer.NewMesh(s.id, s.dialPeer)
	s.outdated.Interval, s.ended.Interval = complainEvery, complainEvery
	s.clock.Logged, s.contact.aloneFile, s.Folder.Credentials.Ended = s.logged, s.Folder.AlonePath, s.isEnded
	s.Folder.Credentials.Pinned = s.pinned
	if s.revoked, err = openRevocations(s.Folder); err != nil {
		return err
	}
	s.renewed, err = openRenewals(s.Folder)
	return err
}

// wireOwner joins the parts of a node. voter is nil on a replica.
func (s *node) wireOwner(from source, voter ingest.Voter, windows window.Config) {
	s.source, s.reports, s.metrics = from, reports.New(s.store.Head, s.clock.Now), newMetrics(s)
	s.ingest = ingest.New(ingest.Config{
		Self: s.id, Reports: s.reports, Head: s.store.Head, Now: s.clock.Now, Lead: s.clock.Lead, Ready: s.ready, Answered: s.metrics.report, WarmupReports: &s.warmupReports, Voter: voter,
		Polling: func(collector uint32, windows int) {
			s.scorers.SetPolling(collector, windows)
			s.warmupReports.SetPolling(collector, windows)
		},
	})
	s.windows, s.reasons = s.newWindows(windows), reason.New(s.mesh, s.ingest.AskWhy)
	s.ingest.Isolated, s.ingest.Strands, s.ingest.Uptime, s.ingest.Reasons = s.windows.Isolated, s.strands, s.quorumUptime, s.reasons
	s.ingest.Complete, s.ingest.AllHeard, s.ingest.OthersOut = s.windows.Complete, s.windows.HearsAll, s.othersOut
	takesReportsCall.Serve(s.mesh, s.takesReports)
	reports.VerdictsCall.Serve(s.mesh, s.reports.Verdicts)
	healthCall.Serve(s.mesh, s.health)
	turnoutCall.Serve(s.mesh, atOnce(s.turnout))
	readinessCall.Serve(s.mesh, s.readiness)
	noticeCall.Serve(s.mesh, s.signNotice)
	consentCall.Serve(s.mesh, s.signConsent)
	s.wireScorers()
	s.wireCensus()
	s.chores = append(s.chores, s.windows.Run, s.sweep, s.askIfRemoved, s.watchCredentials, func(ctx context.Context) { s.contact.keep(ctx, s.Barrier) })
	s.chores = append(s.chores, func(ctx context.Context) { s.ingest.PushFacts(ctx, s.store) })
	s.chores = append(s.chores, func(ctx context.Context) { s.ingest.PushStalls(ctx, s.windows.Stalled) }, s.ingest.NoteComplete)
}

// newWindows completes a config that has only what a leader needs.
func (s *node) newWindows(c window.Config) *window.Node {
	c.Mesh, c.Reports, c.Store, c.Clock, c.Uptime, c.Logger = s.mesh, s.reports, s.store, s.clock, &s.uptime, s.Logger
	c.Ask, c.SendAway, c.Published = s.ingest.Request, s.ingest.SendAway, s.metrics.published
	c.Leader = func() (id, term uint64) {
		status := s.source.Status()
		return status.Leader, status.Term
	}
	c.Voters = func() (ids []uint64) {
		for _, m := range s.source.Status().Members {
			if m.Voter {
				ids = append(ids, m.ID)
			}
		}
		return ids
	}
	c.Vote = func() uint64 { return s.source.Status().Vote }
	return window.New(c)
}

// run does the chores until the source has ended.
func (s *node) run(ctx context.Context, runSource func(context.Context) error) error {
	defer s.mesh.Close()
	s.Logger.Info("aggregator started", "index", s.Folder.Index, "cluster", s.Folder.ID, "listen", s.Listener.Addr().String())

	// The rest outlives ctx, since the log needs its peers to hand over leadership.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	var chores sync.WaitGroup
	for _, chore := range s.chores {
		chores.Go(func() { chore(running) })
	}
	err := runSource(ctx)
	stop()
	s.awaitChores(&chores)
	return err
}

// awaitChores comes after the log is closed. Work on every line can take seconds to notice its end, and an upgrade should not wait for that.
func (s *node) awaitChores(chores *sync.WaitGroup) {
	const grace = 200 * time.Millisecond
	if !s.EndsWithProcess {
		chores.Wait()
		return
	}
	done := make(chan struct{})
	go func() {
		chores.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(grace):
	}
}

// Serving implements api.Cluster.
func (s *node) Serving() bool { return s.source.Status().Serving && !s.store.Head().Restored }

// Barrier implements api.Cluster.
func (s *node) Barrier(ctx context.Context) error { return s.source.Barrier(ctx) }

// Now implements api.Cluster.
func (s *node) Now() time.Time { return s.clock.Now() }

// ready reports whether this aggregator can take reports.
func (s *node) ready() bool {
	return s.clock.Known() && s.store.Head().Current != nil && s.Serving() && !s.windows.CutOff()
}

// sweep tidies the report store, a few times a second so that it is not done at the moment of a decision.
func (s *node) sweep(ctx context.Context) {
	for clock.Tick(ctx, 500*time.Millisecond) == nil {
		decided := s.reports.Sweep()
		for _, key := range decided {
			go s.listHoldings(ctx, key)
		}
		// A storm's review takes a core, which readers and incidents need first.
		if len(decided) > 0 && clock.Sleep(ctx, min(s.Folder.Schedule.Window/5, 2*time.Second)) != nil {
			return
		}
		for _, key := range decided {
			s.review(ctx, key)
		}
	}
}

// everyone lists the log's members, and then the mergers.
func (s *node) everyone() []raftlog.Member {
	return slices.Concat(s.source.Status().Members, asMembers(s.store.Head().Mergers()))
}

func asMembers(aggregators []state.Aggregator) (members []raftlog.Member) {
	for _, a := range aggregators {
		members = append(members, raftlog.Member{ID: a.ID, Address: a.Address, Voter: !a.NonVoter})
	}
	return members
}

// memberIDs returns the ids of the log's members.
func memberIDs(status raftlog.Status) []uint64 { return idsOf(status.Members) }

func idsOf(members []raftlog.Member) (ids []uint64) {
	for _, m := range members {
		ids = append(ids, m.ID)
	}
	return ids
}
