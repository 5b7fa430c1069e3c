// Package aggregator is the server: it joins the listener, the ingest server, the report store,
// the log and the API, and runs the leader's duties while it leads.
package aggregator

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/aggregator/ingest"
	"github.com/quorvet/quorvet/internal/aggregator/listener"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/reason"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/aggregator/window"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Config describes one aggregator.
type Config struct {
	Folder *folder.Aggregator
	// Data is the folder of the log and the state.
	Data string
	// Listener is the one socket for collectors, readers and peers. Run closes it.
	Listener net.Listener
	// Alertmanagers lists every Alertmanager peer.
	Alertmanagers []notify.Target
	// PageLines is the size at which an incident is critical, or 0 for the default.
	PageLines int
	// PaceGarbage lets the aggregator set the garbage collector, for the whole process.
	PaceGarbage bool
	// Version names this build in the cluster's status.
	Version string
	Logger  *slog.Logger
	Host    Host
}

// Server is a running aggregator.
type Server struct {
	Config
	id      uint64
	raftLog *raftlog.Log
	store   *state.Store
	clock   *clock.Clock
	sockets *listener.Sockets
	mesh    *peer.Mesh
	reports *reports.Store
	ingest  *ingest.Server
	scorers suspects.Scorers
	windows *window.Node
	uptime  window.QuorumUptime
	metrics *metrics
	admin   administration
	contact contact
	// revoked and renewed may have more than the state, until this aggregator serves.
	revoked *revocationFile
	renewed *renewalFile
	// questions counts the calls for evidence.
	questions *semaphore.Weighted
	reasons   *reason.Asker
	// readerWhys paces the questions to collectors that readers cause.
	readerWhys *rate.Limiter
	// unrecorded has the operators' acts that wait for a majority.
	unrecorded chan state.Act
	// outdated and ended pace the complaints about others' certificates.
	outdated, ended rate.Sometimes

	// chores run for as long as the server, and duties while it leads and has an
	// epoch. A duty that returns an error is run again.
	chores []func(context.Context)
	duties []duty
}

type duty struct {
	name string
	run  func(leading context.Context) error
}

// Run serves until ctx ends, or until the log cannot go on.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	s, err := open(config)
	if err != nil {
		return err
	}
	defer s.mesh.Close()
	s.Logger.Info("aggregator started", "index", s.Folder.Index, "cluster", s.Folder.ID, "listen", s.Listener.Addr().String())

	// The rest outlives ctx, since the log needs its peers to hand over leadership.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	var chores sync.WaitGroup
	for _, chore := range s.chores {
		chores.Go(func() { chore(running) })
	}
	err = s.raftLog.Run(ctx)
	stop()
	chores.Wait()
	return err
}

func open(config Config) (*Server, error) {
	s := &Server{Config: config, id: uint64(config.Folder.Index) + 1, clock: clock.New(config.Host.Wall), sockets: listener.NewSockets(), questions: semaphore.NewWeighted(mostQuestions)}
	s.store = state.NewStore(func(read func(raftlog.Reader) error) error { return s.raftLog.Read(read) })
	s.outdated.Interval, s.ended.Interval = complainEvery, complainEvery
	s.unrecorded = make(chan state.Act, maxUnrecorded)
	var err error
	if s.revoked, err = openRevocations(s.Folder); err != nil {
		return nil, err
	}
	if s.renewed, err = openRenewals(s.Folder); err != nil {
		return nil, err
	}
	s.Folder.Credentials.Ended = s.isEnded
	s.raftLog, err = raftlog.Open(raftlog.Config{
		Dir: s.Data, Cluster: s.Folder.ID, ID: s.id, Members: logMembers(s.Folder), TokenPath: s.Folder.TokenPath,
		MembersPath: s.Folder.MembersPath, Removed: s.isRemoved,
		Machine: s.store, Busy: s.deciding, Logger: s.Logger, FS: s.Host.FS, Pipe: s.Host.Pipe,
		Dial: func(ctx context.Context, m raftlog.Member) (net.Conn, error) { return s.dial(ctx, m, logProtocol) },
	})
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", s.Data, err)
	}
	s.mesh = peer.NewMesh(s.id, s.dialPeer)
	s.reports = reports.New(s.store.Head, s.clock.Now)
	s.metrics = newMetrics(s)
	polling := func(collector uint32, windows int) {
		s.scorers.SetPolling(collector, windows)
		s.admin.warmupReports.SetPolling(collector, windows)
	}
	s.ingest = ingest.New(ingest.Config{Reports: s.reports, Head: s.store.Head, Now: s.clock.Now, Ready: s.ready, Answered: s.metrics.report, Polling: polling, WarmupReports: &s.admin.warmupReports})

	s.windows = s.newWindows()
	s.ingest.Isolated, s.ingest.Strands, s.ingest.Uptime = s.windows.Isolated, s.strands, s.quorumUptime
	reports.VerdictsCall.Serve(s.mesh, s.reports.Verdicts)
	healthCall.Serve(s.mesh, s.health)
	submitCall.Serve(s.mesh, s.submitted)
	s.chores = []func(context.Context){s.listen, s.keepTime, s.windows.Run, s.sweep, s.lead, s.recordLater}
	if s.PaceGarbage {
		s.chores = append(s.chores, s.paceGarbage)
	}
	s.duties = []duty{{"mirroring the members", s.mirrorMembers}}
	s.contact.aloneFile = s.Folder.AlonePath
	s.chores = append(s.chores, func(ctx context.Context) { s.contact.keep(ctx, s.Barrier) })
	s.chores = append(s.chores, s.decideWindows, func(ctx context.Context) { s.ingest.PushFacts(ctx, s.store) })
	s.clock.Logged = s.logged
	s.wireKeeping()
	s.wireRevocations()
	s.wireReasons()
	s.wireSpells()
	s.wireIncidents()
	s.wireAdmin()
	s.wireAnchors()
	return s, nil
}

// Serving implements api.Cluster.
func (s *Server) Serving() bool { return s.raftLog.Status().Serving && !s.store.Head().Restored }

// Barrier implements api.Cluster.
func (s *Server) Barrier(ctx context.Context) error { return s.raftLog.Barrier(ctx) }

// Now implements api.Cluster.
func (s *Server) Now() time.Time { return s.clock.Now() }

// Vouch implements api.Cluster.
func (s *Server) Vouch() error { return s.raftLog.Vouch() }

// ready reports whether this aggregator can take reports.
func (s *Server) ready() bool {
	return s.clock.Known() && s.store.Head().Current != nil && s.Serving() && !s.windows.CutOff()
}

// sweep tidies the report store, a few times a second so that it is not done at the moment of a decision.
func (s *Server) sweep(ctx context.Context) {
	for clock.Tick(ctx, 500*time.Millisecond) == nil {
		decided := s.reports.Sweep()
		// A storm's review takes a core, which readers and incidents need first.
		if len(decided) > 0 && clock.Sleep(ctx, min(s.Folder.Schedule.Window/5, 2*time.Second)) != nil {
			return
		}
		for _, key := range decided {
			s.review(ctx, key)
		}
	}
}

// memberIDs returns the ids of all members.
func memberIDs(status raftlog.Status) []uint64 {
	var ids []uint64
	for _, m := range status.Members {
		ids = append(ids, m.ID)
	}
	return ids
}
