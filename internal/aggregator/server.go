// Package aggregator is the server: it joins the door, the intake, the shard,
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

	"github.com/quorvet/quorvet/internal/clock"
	"github.com/quorvet/quorvet/internal/door"
	"github.com/quorvet/quorvet/internal/folder"
	"github.com/quorvet/quorvet/internal/intake"
	"github.com/quorvet/quorvet/internal/ledger"
	"github.com/quorvet/quorvet/internal/notify"
	"github.com/quorvet/quorvet/internal/peer"
	"github.com/quorvet/quorvet/internal/reason"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/suspect"
	"github.com/quorvet/quorvet/internal/window"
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
	pauses
	id      uint64
	ledger  *ledger.Ledger
	store   *state.Store
	clock   *clock.Clock
	sockets *door.Sockets
	mesh    *peer.Mesh
	shard   *shard.Shard
	intake  *intake.Intake
	docket  suspect.Docket
	windows *window.Node
	uptime  window.QuorumUptime
	metrics *metrics
	admin   administration
	contact contact
	// questions counts the calls for evidence.
	questions *semaphore.Weighted
	reasons   *reason.Asker
	// readerWhys paces the questions to collectors that readers cause.
	readerWhys *rate.Limiter
	// levels has the state.KnownLevel that each member last told, by id.
	levels sync.Map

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
	err = s.ledger.Run(ctx)
	stop()
	chores.Wait()
	return err
}

func open(config Config) (*Server, error) {
	s := &Server{Config: config, id: uint64(config.Folder.Index) + 1, clock: clock.On(config.Host.Wall), sockets: door.NewSockets(), questions: semaphore.NewWeighted(mostQuestions)}
	s.store = state.NewStore(func(read func(ledger.Reader) error) error { return s.ledger.Read(read) })
	var err error
	s.ledger, err = ledger.Open(ledger.Config{
		Dir: s.Data, Cluster: s.Folder.ID, ID: s.id, Members: ledgerMembers(s.Folder), TokenPath: s.Folder.TokenPath,
		Machine: s.store, Busy: s.deciding, Logger: s.Logger, FS: s.Host.FS, Pipe: s.Host.Pipe,
		Dial: func(ctx context.Context, m ledger.Member) (net.Conn, error) { return s.dial(ctx, m, logProtocol) },
	})
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", s.Data, err)
	}
	s.mesh = peer.NewMesh(s.id, s.dialPeer)
	s.shard = shard.New(s.store.Head, s.clock.Now)
	s.metrics = newMetrics(s)
	s.intake = intake.New(intake.Config{Shard: s.shard, Head: s.store.Head, Now: s.clock.Now, Ready: s.ready, Answered: s.metrics.report, Polling: s.docket.SetPolling, Rehearsals: &s.admin.rehearsals})

	s.windows = s.newWindows()
	shard.TestifyCall.Serve(s.mesh, s.shard.Testify)
	healthCall.Serve(s.mesh, s.health)
	submitCall.Serve(s.mesh, s.submitted)
	s.chores = []func(context.Context){s.listen, s.keepTime, s.windows.Run, s.sweep, s.lead}
	if s.PaceGarbage {
		s.chores = append(s.chores, s.paceGarbage)
	}
	s.duties = []duty{{"mirroring the members", s.mirrorMembers}}
	s.contact.aloneFile = s.Folder.AlonePath
	s.chores = append(s.chores, func(ctx context.Context) { s.contact.keep(ctx, s.Barrier) })
	s.chores = append(s.chores, s.decideWindows, s.watchPauses, s.keepRevocations)
	s.clock.Logged = s.logged
	s.wireReasons()
	s.wireIncidents()
	s.wireAdmin()
	s.wireHandovers()
	return s, nil
}

// Serving implements api.Cluster.
func (s *Server) Serving() bool { return s.ledger.Status().Serving && !s.store.Head().Restored }

// Barrier implements api.Cluster.
func (s *Server) Barrier(ctx context.Context) error { return s.ledger.Barrier(ctx) }

// Now implements api.Cluster.
func (s *Server) Now() time.Time { return s.clock.Now() }

// Vouch implements api.Cluster.
func (s *Server) Vouch() error { return s.ledger.Vouch() }

// ready reports whether this aggregator can take reports.
func (s *Server) ready() bool {
	return s.clock.Known() && s.store.Head().Current != nil && s.Serving() && !s.windows.CutOff()
}

// sweep tidies the shard, a few times a second so that it is not done at the moment of a decision.
func (s *Server) sweep(ctx context.Context) {
	for clock.Tick(ctx, 500*time.Millisecond) == nil {
		decided := s.shard.Sweep()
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
func memberIDs(status ledger.Status) []uint64 {
	var ids []uint64
	for _, m := range status.Members {
		ids = append(ids, m.ID)
	}
	return ids
}
